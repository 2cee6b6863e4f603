# A few keys and views, all streaming, so that reads and writes of one row often overlap.
extends: small.yaml
entities:
  customer:
    key_count: 24
    views_per_manifest: 2
    view_groups:
      common: {view_count: 1}
      rare: {view_count: 1, coverage: 0.5}
  courier: null
  restaurant:
    key_count: 8
    views_per_manifest: 1
    embedding_view_fraction: 0.5
    view_groups:
      common: {view_count: 2}
  zone: null
views: {min_feature_count: 2, mean_feature_count: 4, max_feature_count: 8, embedding_length: 4}
deployments: {count: 3}
reads: {vectors_per_second: 200, client_count: 2, unknown_key_fraction: 0.05}
writes: {rows_per_second: 100, rows_per_call: 2, streaming_source_fraction: 1}
rollouts: {interval_seconds: 2}
measurement: {warmup_seconds: 1, duration_seconds: 4, window_seconds: 2}
