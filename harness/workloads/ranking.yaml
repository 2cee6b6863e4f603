# The reference workload with one customer and 100 candidate restaurants per call.
extends: dense.yaml
reads:
  vectors_per_second: 500000
  vectors_per_call: 100
