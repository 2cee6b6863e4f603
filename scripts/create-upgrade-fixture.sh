#!/usr/bin/env bash
# Writes the archive that UpgradeEndToEndTest opens: the data directory of a killed cluster, a
# backup of it, its history, its Kafka topics, and the answers that the cluster gave. It needs release
# 0.4.0 or later. KAFKA_CLASSPATH names the jars of a Kafka release, such as 'kafka/libs/*', and
# JAVA_HOME a JDK.
set -euo pipefail

if (($# != 2)); then
  echo "usage: scripts/create-upgrade-fixture.sh RELEASED_GENLOCK OUTPUT.tar.gz" >&2
  exit 2
fi
genlock=$(readlink -f "$1")
archive=$(readlink -f "$2")
work_directory=$(mktemp -d)
cd "$work_directory"
base_port=${BASE_PORT:-7700}
kafka_address=127.0.0.1:$((base_port + 100))
java=("$JAVA_HOME/bin/java" -Xmx512m -cp "$KAFKA_CLASSPATH")
trap 'jobs -p | xargs -r kill -9; "$genlock" cluster down --data-dir cluster; rm -rf "$work_directory"' EXIT

start_cluster() {
  "$genlock" cluster up --data-dir cluster --base-port "$base_port"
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

# Prints rows of keys $1 to $2 with the event time $3 and the amount $4.
generate_amounts() {
  jq -nc --argjson from "$1" --argjson to "$2" --arg time "$3" --argjson amount "$4" \
    'range($from; $to + 1) | {shop_id: ., event_time: $time, amount: $amount}'
}

# Defines the source $1_stats with the settings $2 and further columns $3, and its view $1.
apply_amounts() {
  cat >"$1.yaml" <<END
sources:
  - {name: $1_stats, entities: [shop], timestamp_field: event_time, max_lag: never, $2,
     columns: [{name: amount, type: int64}${3:-}]}
views:
  - {name: $1, source: $1_stats, max_staleness: never, features: [{name: amount, type: int64}${3:-}]}
END
  "$genlock" apply "$1.yaml"
}

# Loads stdin as the snapshot of the source generation $1 at the time $2.
load_snapshot() {
  cat >snapshot.jsonl
  "$genlock" load "$1" snapshot.jsonl --mode replace --as-of "$2"
}

# Sends the body $2 to the route $1.
post_json() {
  curl --fail-with-body -sS "$GENLOCK_URL/v1/$1" -d "$2"
}

start_broker() {
  cat >broker.properties <<END
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://$kafka_address,CONTROLLER://127.0.0.1:$((base_port + 101))
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:$((base_port + 101))
log.dirs=$PWD/kafka
END
  "${java[@]}" kafka.tools.StorageTool format --cluster-id Z2VubG9jay1maXh0dXJlcw --config broker.properties
  "${java[@]}" kafka.Kafka broker.properties &
  broker_pid=$!
}

# Sends the rows on stdin to the topic $1 under their keys. A row without an amount is a tombstone.
produce_rows() {
  jq -r '"\({shop_id})|\(if .amount then . else "TOMBSTONE" end)"' |
    "${java[@]}" org.apache.kafka.tools.ConsoleProducer --bootstrap-server "$kafka_address" --topic "$1" \
      --reader-property parse.key=true --reader-property 'key.separator=|' --reader-property null.marker=TOMBSTONE
}

# Waits until the writers of the source $1 have checkpointed $2 records.
wait_for_checkpoint() {
  until [[ $("$genlock" status --source "$1" --json | jq '[.sources[].writers[].positions[]] | add') == "$2" ]]; do
    sleep 1
  done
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

export GENLOCK_URL=http://127.0.0.1:$base_port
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

# Data version 1 is archived. Keys 11 to 15 have rows that are newer than both snapshots.
apply_amounts price 'initial_load: required'
generate_amounts 1 60 2023-01-01T00:00:00Z 1 | load_snapshot price_stats@1 2023-01-02T00:00:00Z
generate_amounts 11 15 2023-06-01T00:00:00Z 3 | "$genlock" push price_stats@1 -
generate_amounts 1 55 2023-02-01T00:00:00Z 2 | load_snapshot price_stats@1 2023-02-02T00:00:00Z

# Corrects keys $1 to $1 + 3: backwards in time, at the same time, by a delete, and a future row.
correct_prices() {
  generate_amounts "$1" $(($1 + 2)) 2023-07-01T00:00:00Z 99 >"replaced-$1.jsonl"
  generate_amounts $(($1 + 3)) $(($1 + 3)) "$(date -u -d '+15 seconds' +%FT%TZ)" 99 >>"replaced-$1.jsonl"
  "$genlock" push price_stats@1 "replaced-$1.jsonl"
  {
    generate_amounts "$1" "$1" 2023-06-01T00:00:00Z 4
    generate_amounts $(($1 + 1)) $(($1 + 1)) 2023-07-01T00:00:00Z 4
    generate_amounts $(($1 + 2)) $(($1 + 2)) 2023-06-01T00:00:00Z 4 | jq -c 'del(.amount) | ._delete = true'
    generate_amounts $(($1 + 3)) $(($1 + 3)) 2023-06-01T00:00:00Z 4
  } | "$genlock" push price_stats@1 --overwrite -
}
"$genlock" erase shop=50 --wait
correct_prices 21

# Generation 2 adds a column and feeds generation 1, which is the rollback target of "ranking".
apply_amounts score 'initial_load: required'
generate_amounts 1 20 2023-01-01T00:00:00Z 1 | load_snapshot score_stats@1 2023-01-02T00:00:00Z
apply_amounts score 'initial_load: required' ', {name: rank, type: int64}'
generate_amounts 1 20 2023-02-01T00:00:00Z 2 | jq -c '.rank = 7' | load_snapshot score_stats@2 2023-02-02T00:00:00Z
"$genlock" apply score.yaml --wait
for generation in 1 2; do
  "$genlock" manifest create "score@$generation:*" -o "manifest-score-$generation.json"
  "$genlock" promote "ranking=manifest-score-$generation.json"
done

# A writer has skipped records, so this source has a gap.
apply_amounts click 'initial_load: none'
writer=sources/click_stats/generations/1/writers/stream
token=$(post_json $writer/open '{}' | jq .token)
post_json $writer/rows "$(generate_amounts 1 5 2023-01-01T00:00:00Z 1 | jq -s "{token: $token, rows: .}")"
post_json $writer/checkpoint \
  "{\"token\": $token, \"positions\": {\"p0\": 9}, \"skipped\": [{\"partition\": \"p0\", \"from\": 5, \"to\": 9}]}"
"$genlock" manifest create 'click@1:*' -o manifest-click.json

# Prints the orders $1 to $2. Shop 1 gets every second one, and each belongs to one of three cities.
generate_orders() {
  jq -nc --argjson from "$1" --argjson to "$2" 'range($from; $to + 1) | {
    order_id: ., shop_id: (if . % 2 == 0 then 1 else . % 60 end), city_name: "city \(. % 3)",
    event_time: (1700000000 + . * 3600 | todate), amount: (. / 4)}'
}

"$genlock" apply - <<'END'
sources:
  - name: orders
    timestamp_field: event_time
    event_id: order_id
    groupings: [{entities: [shop], retention: 36500d}, {entities: [city], retention: 36500d}]
    max_lag: never
    max_idle: 36500d
    columns: [{name: order_id, type: int64}, {name: amount, type: float64}]
views:
  - name: shop_orders
    source: orders
    group_by: [shop]
    max_staleness: never
    features:
      - {name: count, type: int64, function: count, window: 30000d, step: 100d}
      - {name: spent, type: float64, function: sum, expression: amount, window: 30000d, step: 100d}
      - {name: recent, type: list<float64>, function: last_n, limit: 3, expression: amount, window: 30000d, step: 100d}
  - name: city_orders
    source: orders
    group_by: [city]
    max_staleness: never
    features:
      - {name: shops, type: int64, function: distinct_count, expression: shop_id, window: 30000d, step: 100d}
      - {name: largest, type: float64, function: max, expression: amount, window: 30000d, step: 100d}
request_views:
  - name: quote
    request: [{name: item_count, type: int64}]
    inputs: {price: price@1}
    features: [{name: total, type: int64, expression: "price.amount * request.item_count"}]
END
generate_orders 1 400 >orders.jsonl
"$genlock" load orders@1 orders.jsonl --complete-since beginning
generate_orders 3 4 | jq -c 'del(.amount) | ._delete = true' | "$genlock" push orders@1 -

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

# Each checkpoint adds a log entry, until every registry node has a snapshot.
until (($(find cluster/registry-* -name 'snapshot.*.md5' | wc -l) >= 3)); do
  for _ in {1..200}; do echo "url = $GENLOCK_URL/v1/$writer/checkpoint"; done |
    curl -fsS --parallel --config - -d "{\"token\": $token, \"positions\": {\"p0\": 9}}" >/dev/null
done

# Waits until the history covers the present, and appends a label of this time for each of 82 keys.
append_labels() {
  local time
  time=$(date -u +%FT%T.%6NZ)
  printf 'shop_id,city_name,event_time\n1,Zürich,%s\n' "$time" >probe.csv
  until "$genlock" training-set --manifest manifest-2.json --history history --entities probe.csv -o probe-result.csv &&
    ! grep -q INCOMPLETE probe-result.csv; do
    sleep 1
    [[ -s labels.csv ]] || { time=$(date -u +%FT%T.%6NZ) && sed -i "2s/[^,]*$/$time/" probe.csv; }
  done
  [[ -s labels.csv ]] || echo shop_id,city_name,event_time >labels.csv
  seq 0 81 | sed "s/$/,city 1,$time/" >>labels.csv
}

"$genlock" server --role history --stores "127.0.0.1:$((base_port + 50))" --output history \
  --port $((base_port + 40)) --memory 1g &
history_pid=$!
append_labels

# These changes follow the checkpoints and the snapshot.
generate_orders 401 420 | "$genlock" push orders@1 -
generate_orders 5 6 | jq -c 'del(.amount) | ._delete = true' | "$genlock" push orders@1 -
generate_orders 7 8 | jq -c '.amount = 1000' | "$genlock" push orders@1 -
generate_rows 41 80 1 | "$genlock" push shop_stats@1 -
"$genlock" push shop_stats@1 '{"shop_id": 3, "event_time": "2024-01-01T00:00:00Z", "_delete": true}'
"$genlock" promote canary=manifest-2.json
writer_url=$GENLOCK_URL/v1/sources/visit_stats/generations/1/writers/stream
token=$(curl -fsS "$writer_url/open" -d '{"revision": "job-1"}' | jq .token)
jq -n --argjson token "$token" '{token: $token, revision: "job-1", rows: [range(1; 31) |
  {shop_id: ., city_name: "Zürich", event_time: "2024-01-01T00:00:00Z", visits: (. * 3)}]}' |
  curl -fsS "$writer_url/rows" -d @-
curl -fsS "$writer_url/checkpoint" -d "{\"token\": $token, \"positions\": {\"p0\": 30}}"
correct_prices 31
"$genlock" erase shop=51

# Both ingest nodes are killed. Their topics then get records that no checkpoint covers.
start_broker
ingest_pids=()
for policy in delete compact; do
  apply_amounts "$policy" 'initial_load: none'
  "${java[@]}" org.apache.kafka.tools.TopicCommand --bootstrap-server "$kafka_address" --create --topic "$policy" \
    --partitions 2 --config "cleanup.policy=$policy" --config retention.ms=-1 --config min.compaction.lag.ms=3000000000000
  {
    generate_amounts 1 20 2023-01-01T00:00:00Z 1
    generate_amounts 1 10 2023-01-01T00:00:00Z 2
    generate_amounts 20 20 2023-01-01T00:00:00Z null
  } | produce_rows "$policy"
  "$genlock" server --role ingest --stores "127.0.0.1:$((base_port + 50))" --source "${policy}_stats@1" --topic "$policy" \
    --kafka-servers "$kafka_address" --metrics-port $((base_port + 102 + ${#ingest_pids[@]})) --memory 512m &
  ingest_pids+=($!)
  wait_for_checkpoint "${policy}_stats" 31
  generate_amounts 11 11 2023-01-01T00:00:00Z 5 | "$genlock" push "${policy}_stats@1" -
done
kill -9 "${ingest_pids[@]}"
for policy in delete compact; do
  { generate_amounts 1 2 2023-01-01T00:00:00Z 3; generate_amounts 21 21 2023-01-01T00:00:00Z 3; } | produce_rows "$policy"
done
kill "$broker_pid"
wait "$broker_pid" || true

# An initial load and a replace load stay open.
apply_amounts draft 'initial_load: required'
apply_amounts stock 'initial_load: required'
generate_amounts 1 10 2023-01-01T00:00:00Z 1 | load_snapshot stock_stats@1 2023-01-02T00:00:00Z
rows=$(generate_amounts 1 15 2023-02-01T00:00:00Z 2 | jq -s '{rows: .}')
post_json sources/draft_stats/generations/1/load/begin '{"row_count": 15}'
post_json sources/draft_stats/generations/1/load/rows "$rows"
post_json sources/stock_stats/generations/1/replace '{"as_of": "2023-02-02T00:00:00Z", "row_count": 15}' >open-load.json
post_json "sources/stock_stats/generations/1/data-changes/$(jq .change_id open-load.json)/rows" "$rows"

# The deployment "checkout" logs its reads, and the watch of its second model is still running.
"$genlock" manifest create 'shop_orders@1:*' 'city_orders@1:*' 'quote@1:*' 'profile@1:*' -o manifest-checkout.json
"$genlock" promote checkout=manifest-checkout.json --model v1
"$genlock" deployment log checkout --sample 1
jq '{deployment: "checkout", manifest: .id, request_id: "order-1", requests: [{item_count: 3}],
     entities: [range(0; 82) | {shop_id: ., city_name: "city \(. % 4)"}]}' manifest-checkout.json >request-checkout.json
until "$genlock" log get checkout --request-id order-1 --json >/dev/null; do
  post_json vectors @request-checkout.json >reply-checkout.json
  sleep 5
done
"$genlock" promote checkout=manifest-checkout.json --model v2 --watch 7d --max-missing-fraction 0.5
append_labels
"$genlock" manifest create 'shop_orders@1:*' 'city_orders@1:*' 'price@1:*' 'profile@1:*' -o manifest-training.json
"$genlock" training-set --manifest manifest-training.json --history history --entities labels.csv -o trained.csv
jq -r '"request_id,shop_id,city_name", (.request_id as $id | .entities[] | "\($id),\(.shop_id),\(.city_name)")' \
  request-checkout.json >requests.csv
"$genlock" training-set --from-log checkout --entities requests.csv -o logged.csv

for view in price@1 score@1 score@2 click@1 delete@1 compact@1 stock@1; do
  post_json "views/${view/@//generations/}/vectors" "$(jq -n '{entities: [range(0; 82) | {shop_id: .}]}')" >"reply-$view.json"
done
curl -fsS "$GENLOCK_URL/v1/sources/price_stats/generations/1/versions" -o versions.json
"$genlock" erasures list --json >erasures.json
for generation in 1 2; do
  jq '{deployment: "eta", manifest: .id, entities: [range(0; 82) | {shop_id: ., city_name: "Zürich"}]}' \
    "manifest-$generation.json" >"request-$generation.json"
  curl -fsS "$GENLOCK_URL/v1/vectors" -d "@request-$generation.json" -o "reply-$generation.json"
done
"$genlock" status --json >status.json
"$genlock" history --limit 1000 --json >history.json
"$genlock" backup --output backup
kill -9 "$history_pid"
kill_nodes ""
tar -czf "$archive" --owner=0 --group=0 backup history kafka ./*.json replaced-*.jsonl features.yaml \
  {labels,trained,requests,logged}.csv \
  cluster/cluster.json cluster/registry-[123] cluster/store-[123]
