# hot-key.yaml for eight cores. The zone row gets about as many write calls.
extends: small.yaml
entities:
  zone:
    key_count: 1
    write_weight: 30
    view_groups:
      common: {view_count: 1, coverage: 1}
reads: {vectors_per_second: 10000}
writes: {rows_per_second: 5000, rows_per_call: 5}
cluster: {store_node_count: 4, server_core_fraction: 0.625}
measurement: {warmup_seconds: 15, duration_seconds: 10}
