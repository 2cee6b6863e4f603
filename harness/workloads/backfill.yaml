# One view of 40M entities, whose next generation is backfilled 15 s into the measurement.
extends: dense.yaml
entities:
  customer:
    key_count: 40000000
    views_per_manifest: 1
    view_groups:
      common: {view_count: 1, coverage: 1}
      rare: null
  courier: null
  restaurant: null
  zone: null
views: {min_feature_count: 6, mean_feature_count: 6, max_feature_count: 6}
deployments: {count: 10}
reads: {candidate_entity: customer}
writes: {streaming_source_fraction: 1}
rollouts: {interval_seconds: 90, mass_promotion: false}
measurement: {duration_seconds: 80}
