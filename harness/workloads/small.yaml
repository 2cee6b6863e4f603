# The shape of the reference workload at a size that runs on two cores in under a minute.
extends: dense.yaml
entities:
  customer:
    key_count: 5000
    view_groups:
      common: {view_count: 3}
      rare: {view_count: 7}
  courier:
    key_count: 500
    view_groups:
      common: {view_count: 5}
  restaurant:
    key_count: 300
    embedding_view_fraction: 0.2
    view_groups:
      common: {view_count: 5}
  zone:
    key_count: 20
    view_groups:
      common: {view_count: 2}
deployments: {count: 20}
reads: {vectors_per_second: 1000, client_count: 4}
writes: {rows_per_second: 500, rows_per_call: 10, client_count: 1}
rollouts: {interval_seconds: 5}
cluster: {store_node_count: 3}
measurement: {warmup_seconds: 5, duration_seconds: 20}
