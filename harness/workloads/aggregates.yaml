# The dense workload in which 3 of each vector's 8 views are aggregates of one event stream, with
# one request view. The other 5 views keep their share of the streamed rows.
extends: dense.yaml

entities:
  customer: {views_per_manifest: 2}
  restaurant: {views_per_manifest: 1}
  zone: {views_per_manifest: 0}

writes:
  rows_per_second: 62500

events:
  entities: [customer, restaurant, zone]
  events_per_second: 100000
  initial_events_per_key: 10
