# The reference workload for one 32-core machine: 32 busy clients, one vector per call.
# A file that starts with `extends: dense.yaml` is merged with this one, and null removes an entry.
# Commented-out parameters are optional. docs/internals/benchmarking.md describes the method.
seed: 1  # Determines the definitions, manifests and values.
# key_type: int64  # Or string, or composite (a string and an int64).

entities:
  customer:
    key_count: 950000
    zipf_exponent: 0.7  # The skew of the keys in reads and writes.
    views_per_manifest: 3
    write_weight: 30  # The entity's relative share of the streamed rows.
    embedding_view_fraction: 0  # The views that also have a list of embedding_length floats.
    view_groups:  # coverage is the share of keys with a row. Manifests pick by manifest_weight.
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
  transformed_fraction: 0.3  # The features that have an expression.
  max_staleness_seconds: 86400  # 0 means never.
  # unused_column_count: 0  # Further columns of each source, which its view does not read.

deployments:
  count: 1200
  zipf_exponent: 1.0  # The skew of their traffic.
  # unused_feature_fraction: 0  # The features of each view that manifests omit.

reads:
  vectors_per_second: 250000  # Of all clients together.
  client_count: 32
  vectors_per_call: 1
  candidate_entity: restaurant  # The one entity whose key varies within a call.
  # single_call_fraction: 0  # The calls that read one vector instead of vectors_per_call.
  # burst_fraction: 0  # The calls that arrive together with the previous one.
  unknown_key_fraction: 0.01
  drift_keys_per_second: 1  # How fast the set of hot keys moves.
  timeout_seconds: 1

writes:
  rows_per_second: 100000
  rows_per_call: 100
  generation_count: 1  # The view generations of each streamed source before any rollout.
  client_count: 2
  streaming_source_fraction: 0.2
  late_fraction: 0.02  # The rows with an earlier event time.
  max_lateness_seconds: 60
  max_lag_seconds: 3600

# events:  # One event source, as in aggregates.yaml. Peers cannot run it.
#   entities: []  # Its groupings. Each adds a view of 10 aggregates to every manifest.
#   events_per_second: 0
#   initial_events_per_key: 0

rollouts:
  interval_seconds: 15  # 0 means no rollouts.
  deployments_per_change: 10
  mass_promotion: true
  measure_mass_preparation: false  # If false, its generations are made before the first run.

cluster:
  registry_node_count: 3
  store_node_count: 6
  server_core_fraction: 0.375
  # link_megabits_per_second: 0  # Caps each store node's link; 0 for no cap. Needs tc with tbf.
  # link_queue_millis: 2000  # The length of a capped link's queue.

measurement:
  warmup_seconds: 15
  duration_seconds: 60
  window_seconds: 10
  max_p99_millis: 10
  min_success_fraction: 0.9999
