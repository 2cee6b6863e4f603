# One source of 40M entities, for `--fault replace`.
extends: backfill.yaml
rollouts: {interval_seconds: 0}
measurement: {duration_seconds: 30}
