# The reference workload with one zone row that every vector reads and that is written continuously.
# A fault hits the primary of that row.
extends: dense.yaml
entities:
  zone:
    key_count: 1
    write_weight: 30
    view_groups:
      common: {view_count: 1, coverage: 1}
