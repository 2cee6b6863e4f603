# The reference workload with 40M entities and 1.06 billion rows. Three copies take 300 GB.
extends: dense.yaml
entities:
  customer: {key_count: 38000000}
  courier: {key_count: 1400000}
  restaurant: {key_count: 600000}
