# One source of 40M entities, for `--fault replace`. Two data versions of it fit a machine of 128 GiB.
extends: backfill.yaml
views: {min_feature_count: 4, mean_feature_count: 4, max_feature_count: 4}
rollouts: {interval_seconds: 0}
cluster: {registry_node_count: 1}
measurement: {duration_seconds: 10}
