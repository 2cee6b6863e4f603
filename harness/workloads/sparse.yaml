# The reference workload spread over 600 clients, so that few calls can share a message.
extends: dense.yaml
reads:
  vectors_per_second: 50000
  client_count: 600
