# Three store nodes that each hold 50M rows: those of a source and a view of 25M entities.
extends: backfill.yaml
entities:
  customer: {key_count: 25000000}
rollouts: {interval_seconds: 0}
cluster: {store_node_count: 3}
measurement: {duration_seconds: 60, window_seconds: 2}
