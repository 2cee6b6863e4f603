#!/usr/bin/env bash
# Writes the archive that UpgradeEndToEndTest opens: the data directory of a killed cluster, a
# backup of it, and the answers that the cluster gave. It takes about 20 minutes, because it waits
# for the registry's first snapshot.
set -euo pipefail

if (($# != 2)); then
  echo "usage: scripts/create-upgrade-fixture.sh RELEASED_GENLOCK OUTPUT.tar.gz" >&2
  exit 2
fi
genlock=$(readlink -f "$1")
archive=$(readlink -f "$2")
work_directory=$(mktemp -d)
cd "$work_directory"
trap '"$genlock" cluster down --data-dir cluster; rm -rf "$work_directory"' EXIT

start_cluster() {
  "$genlock" cluster up --data-dir cluster --base-port "${BASE_PORT:-7700}" --registry-nodes 1
}

# Prints the pid of each node whose id starts with $1.
list_pids() {
  "$genlock" cluster status --data-dir cluster --json |
    jq --arg prefix "$1" '.nodes[] | select(.id | startswith($prefix)) | .pid'
}

kill_nodes() {
  list_pids "$1" | xargs kill -9
  until [[ $(list_pids "$1" | sort -u) == null ]]; do sleep 0.2; done
}

# Prints the rows of keys $1 to $2, with an event time of second $3.
generate_rows() {
  jq -nc --argjson from "$1" --argjson to "$2" --argjson second "$3" '
    range($from; $to + 1) | {
      shop_id: ., event_time: (1700000000 + $second | todate), seconds: (. * 60 + $second),
      is_open: (. % 2 == 0), orders: (. % 5), total: (. * 10000000000), rating: (. / 4),
      name: (if . % 7 == 0 then null else "café \(.)" end), logo: ("logo \(.)" | @base64),
      opened: (. * 86400 | todate), embedding: [range(. % 4) / 2], tags: ["a", "\(.)"]}'
}

cat >features.yaml <<'END'
entities:
  - {name: shop, key: shop_id, type: int64}
  - {name: city, key: city_name, type: string}
sources:
  - name: shop_stats
    entities: [shop]
    timestamp_field: event_time
    max_lag: never
    columns:
      - {name: seconds, type: float64, unit: s}
      - {name: is_open, type: bool}
      - {name: orders, type: int32}
      - {name: total, type: int64}
      - {name: rating, type: float32}
      - {name: name, type: string}
      - {name: logo, type: bytes}
      - {name: opened, type: timestamp}
      - {name: embedding, type: list<float32>}
      - {name: tags, type: list<string>}
  - name: visit_stats
    entities: [shop, city]
    timestamp_field: event_time
    initial_load: none
    max_lag: never
    revision: job-1
    columns:
      - {name: visits, type: int64}
views:
  - name: prep
    source: shop_stats
    max_staleness: never
    features:
      - {name: prep_time, type: float64, expression: "seconds / 1.0"}
  - name: profile
    source: shop_stats
    max_staleness: never
    features:
      - {name: is_open, type: bool}
      - {name: total_per_order, type: int64, expression: "total / orders"}
      - {name: orders, type: int32}
      - {name: rating, type: float32}
      - {name: name, type: string}
      - {name: logo, type: bytes}
      - {name: opened, type: timestamp}
      - {name: embedding, type: list<float32>}
      - {name: tags, type: list<string>}
  - name: visits
    source: visit_stats
    max_staleness: never
    features:
      - {name: visits, type: int64}
END

export GENLOCK_URL=http://127.0.0.1:${BASE_PORT:-7700}
start_cluster
"$genlock" apply features.yaml
generate_rows 1 60 0 >rows.jsonl
"$genlock" load shop_stats@1 rows.jsonl

# prep@1 is the rollback target, prep@2 is active, prep@3 is stopped and prep@4 is retired.
for divisor in 1 60 3600 86400; do
  sed "s|seconds / 1.0|seconds / $divisor.0|" features.yaml | "$genlock" apply - --wait
done
"$genlock" generation stop prep@3
"$genlock" generation retire prep@4
for generation in 1 2; do
  "$genlock" manifest create "prep@$generation:*" 'profile@1:*' 'visits@1:*' -o "manifest-$generation.json"
  "$genlock" promote "eta=manifest-$generation.json"
done

# 360 MB of writes truncate the logs, so a node with a new disk receives checkpoints instead.
"$genlock" apply - <<'END'
sources:
  - {name: filler, entities: [shop], timestamp_field: event_time, initial_load: none, max_lag: never,
     columns: [{name: text, type: string}]}
END
for _ in {1..36}; do
  jq -nc '{rows: [range(100) | {shop_id: ., event_time: "2024-01-01T00:00:00Z", text: ("x" * 100000)}]}' |
    curl -fsS "$GENLOCK_URL/v1/sources/filler/generations/1/rows" -d @-
done
"$genlock" generation retire --source filler@1 --force
for node in store-{1,2,3}; do
  kill_nodes "$node"
  rm -r "cluster/$node"
  start_cluster
done
until [[ $(find cluster/registry-1 -name 'snapshot.*') ]]; do sleep 5; done

# These changes follow the checkpoints and the snapshot.
generate_rows 41 80 1 | "$genlock" push shop_stats@1 -
"$genlock" push shop_stats@1 '{"shop_id": 3, "event_time": "2024-01-01T00:00:00Z", "_delete": true}'
"$genlock" promote canary=manifest-2.json
writer_url=$GENLOCK_URL/v1/sources/visit_stats/generations/1/writers/stream
token=$(curl -fsS "$writer_url/open" -d '{"revision": "job-1"}' | jq .token)
jq -n --argjson token "$token" '{token: $token, revision: "job-1", rows: [range(1; 31) |
  {shop_id: ., city_name: "Zürich", event_time: "2024-01-01T00:00:00Z", visits: (. * 3)}]}' |
  curl -fsS "$writer_url/rows" -d @-
curl -fsS "$writer_url/checkpoint" -d "{\"token\": $token, \"positions\": {\"p0\": 30}}"

for generation in 1 2; do
  jq '{deployment: "eta", manifest: .id, entities: [range(0; 82) | {shop_id: ., city_name: "Zürich"}]}' \
    "manifest-$generation.json" >"request-$generation.json"
  curl -fsS "$GENLOCK_URL/v1/vectors" -d "@request-$generation.json" -o "reply-$generation.json"
done
"$genlock" status --json >status.json
"$genlock" history --json >history.json
"$genlock" backup --output backup
kill_nodes ""
tar -czf "$archive" --owner=0 --group=0 backup ./*.json features.yaml cluster/cluster.json \
  cluster/registry-1 cluster/store-[123]
