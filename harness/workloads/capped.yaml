# Many quiet clients and slow store links: the network saturates long before the CPUs. Needs 5 cores.
extends: small.yaml
entities:
  customer: {key_count: 20000}
  courier: {key_count: 10000}
  restaurant: {key_count: 5000}
  zone: {key_count: 1000}
reads: {vectors_per_second: 1000, client_count: 900, timeout_seconds: 2}
writes: {rows_per_second: 500, client_count: 2}
rollouts: {interval_seconds: 0, mass_promotion: false}
cluster:
  store_node_count: 6
  server_core_fraction: 0.6
  link_megabits_per_second: 8
measurement: {warmup_seconds: 20, window_seconds: 2}
