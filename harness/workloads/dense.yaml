# The reference workload for one 32-core machine: 32 busy clients, one vector per call.
# docs/benchmarking.md describes every parameter.
seed: 1

entities:
  customer:
    key_count: 950000
    zipf_exponent: 0.7
    views_per_manifest: 3
    write_weight: 30
    embedding_view_fraction: 0
    view_groups:
      common: {view_count: 10, coverage: 0.9, manifest_weight: 100}
      rare: {view_count: 230, coverage: 0.05, manifest_weight: 1}
  courier:
    key_count: 35000
    zipf_exponent: 0.7
    views_per_manifest: 2
    write_weight: 40
    embedding_view_fraction: 0
    view_groups:
      common: {view_count: 140, coverage: 0.9, manifest_weight: 1}
  restaurant:
    key_count: 15000
    zipf_exponent: 1.0
    views_per_manifest: 2
    write_weight: 28
    embedding_view_fraction: 0.02
    view_groups:
      common: {view_count: 190, coverage: 0.9, manifest_weight: 1}
  zone:
    key_count: 1000
    zipf_exponent: 1.0
    views_per_manifest: 1
    write_weight: 2
    embedding_view_fraction: 0
    view_groups:
      common: {view_count: 30, coverage: 0.9, manifest_weight: 1}

views:
  min_feature_count: 5
  mean_feature_count: 10
  max_feature_count: 20
  type_weights: {float32: 60, float64: 15, int64: 15, bool: 5, string: 5}
  embedding_length: 64
  null_fraction: 0.03
  transformed_fraction: 0.3
  max_staleness_seconds: 86400

deployments:
  count: 1200
  zipf_exponent: 1.0

reads:
  vectors_per_second: 250000
  client_count: 32
  vectors_per_call: 1
  candidate_entity: restaurant
  unknown_key_fraction: 0.01
  drift_keys_per_second: 1
  timeout_seconds: 1

writes:
  rows_per_second: 100000
  rows_per_call: 100
  generation_count: 1
  client_count: 2
  streaming_source_fraction: 0.2
  late_fraction: 0.02
  max_lateness_seconds: 60
  max_lag_seconds: 3600

rollouts:
  interval_seconds: 15
  deployments_per_change: 10
  mass_promotion: true
  measure_mass_preparation: false

cluster:
  registry_node_count: 3
  store_node_count: 6
  server_core_fraction: 0.375

measurement:
  warmup_seconds: 15
  duration_seconds: 60
  window_seconds: 10
  max_p99_millis: 10
  min_success_fraction: 0.9999
