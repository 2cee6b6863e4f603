"""Windowed aggregates give the same values and statuses through every interface and in training."""

import itertools
import time
from datetime import UTC, datetime, timedelta

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import genlock
import interfaces
from genlock._writes import _assign_rows
from local_cluster import convert_to_bits

FEATURES = {
    "count_1h": {"type": "int64", "function": "count", "window": "1h"},
    "sum_1h": {"type": "float64", "function": "sum", "expression": "amount", "window": "1h"},
    "max_1h": {"type": "float64", "function": "max", "expression": "amount", "window": "1h"},
    "late_90d": {"type": "int64", "function": "count", "filter": "late", "window": "90d"},
}
TYPES = {name: feature["type"] for name, feature in FEATURES.items()}
COLUMN_TYPES = {"order_id": "int64", "amount": "float64", "late": "bool"}
BUYERS = (f"buyer{number}" for number in itertools.count())


def define_orders(name, max_idle="10m", max_staleness="2m"):
    source = {
        "name": name,
        "timestamp_field": "event_time",
        "event_id": "order_id",
        "groupings": [
            {"entities": ["buyer"], "retention": "92d"},
            {"entities": ["district"], "retention": "2h"},
        ],
        "max_lag": "never",
        "max_idle": max_idle,
        "columns": [{"name": key, "type": value} for key, value in COLUMN_TYPES.items()],
    }
    features = [{"name": key} | value for key, value in FEATURES.items()]
    view = {"source": name, "max_staleness": max_staleness}
    return {
        "entities": [
            {"name": "buyer", "key": "buyer_id", "type": "string"},
            {"name": "district", "key": "district_id", "type": "string"},
        ],
        "sources": [source],
        "views": [
            view | {"name": f"buyer_{name}", "group_by": ["buyer"], "features": features},
            view | {"name": f"district_{name}", "group_by": ["district"], "features": features[:1]},
        ],
    }


def create_order(buyer, order_id, event_time, amount, **fields):
    keys = {"buyer_id": buyer, "district_id": f"near {buyer}"}
    row = {"order_id": order_id, "event_time": event_time, "amount": amount, "late": False}
    return keys | row | {"_delete": False} | fields


@pytest.fixture(scope="module")
def manifest(cluster, client):
    """Serves a source that a replace load has since left complete for only 30 days."""
    twice = {"name": "twice", "type": "float64", "expression": "2.0 * orders.sum_1h"}
    risk = {"name": "risk", "type": "int64", "expression": "orders.late_90d + 1"}
    context = {"name": "buyer_context", "inputs": {"orders": "buyer_purchases"}}
    cluster.apply(
        **define_orders("purchases"), request_views=[context | {"features": [twice, risk]}]
    )
    with pytest.raises(genlock.GenlockError, match="late_90d is INCOMPLETE"):
        client.promote_manifest("fraud", client.create_manifest(["buyer_purchases@1:*"]))
    client.declare_source_complete("purchases@1", since="beginning", until=None, reason="new")
    cluster.promote("basket", "district_purchases@1:*", "buyer_context@1:*")
    promoted = cluster.promote("fraud", "buyer_purchases@1:*")
    now = datetime.now(UTC)
    old_order = pa.Table.from_pylist([create_order("old", 1, now - timedelta(hours=3), 1.0)])
    cluster.run(
        "load",
        "purchases@1",
        interfaces.save_csv(old_order, cluster.directory / "orders.csv"),
        "--mode=replace",
        f"--as-of={(now - timedelta(hours=2)).isoformat()}",
        f"--complete-since={(now - timedelta(days=30)).isoformat()}",
    )
    client.declare_source_complete("purchases@1", until=None, reason="no order since the export")
    client.write_rows("purchases@1", pd.DataFrame([create_order("first", 1, now, 1.0)]))
    reader = client.open_reader("fraud", promoted)
    wait_for_status(reader, "PRESENT")
    return promoted


def wait_for_status(reader, expected):
    deadline = time.monotonic() + 30
    while (status := reader.get_vectors({"buyer_id": ["first"]}).statuses[0][0]) != expected:
        assert time.monotonic() < deadline, f"status is {status}; expected {expected}"
        time.sleep(0.1)


def read_values(reader, keys):
    """Returns the values of one vector, with its status for each missing one."""
    batch = reader.get_vectors({name: [key] for name, key in keys.items()})
    values = batch.to_arrow().to_pylist()[0].values()
    statuses = batch.statuses[0]
    return [v if s == "PRESENT" else s for v, s in zip(values, statuses, strict=True)]


@pytest.mark.parametrize("moved_field", ["buyer_id", "district_id"])
def test_tied_move_across_requests_counts_once(cluster, client, manifest, monkeypatch, moved_field):
    monkeypatch.setattr("genlock._writes._WRITE_VALUE_COUNT", 8)
    now = datetime.now(UTC) - timedelta(seconds=5)
    order = create_order(next(BUYERS), 1, now - timedelta(minutes=5), 1.0)
    client.write_rows("purchases@1", pd.DataFrame([order | {"_created_time": order["event_time"]}]))
    moved = order | {moved_field: next(BUYERS)}
    rows = [order | {"_delete": True}, moved]

    client.write_rows("purchases@1", pd.DataFrame(rows).assign(_created_time=now))

    reader = client.open_reader("fraud", manifest)
    assert read_values(reader, {"buyer_id": moved["buyer_id"]})[0] == 1
    basket = client.open_reader("basket", genlock.Manifest.read(cluster.directory / "basket.json"))
    assert read_values(basket, {key: moved[key] for key in ("buyer_id", "district_id")})[0] == 1


def test_repeated_moves_keep_the_size_of_parts_and_the_count_of_saved_rows():
    events = [index % 12 for index in range(48)]
    table = pa.table({"index": range(48)})

    parts, saved_counts = _assign_rows(
        table, [0, 10, 20, 30, 40], np.full(48, True), [bytes([event]) for event in events]
    )

    indexes = [part["index"].to_pylist() for part in parts]
    assert [len(rows) for rows in indexes] == [8, 12, 8, 12, 8]
    assert sorted(index for rows in indexes for index in rows) == list(range(48))
    assert sum(len({events[index] for index in rows}) for rows in indexes) == 12
    assert saved_counts == [min(min(rows) for rows in indexes[start:]) for start in range(5)]


def write_parquet_load(cluster, client, source, table):
    cluster.run(
        "load", f"{source}@1", interfaces.save_parquet(table, cluster.directory / "a.parquet")
    )


@pytest.mark.parametrize(
    "write_table",
    [
        interfaces.write_arrow,
        interfaces.write_http,
        interfaces.write_feast_push,
        interfaces.write_push_command,
        write_parquet_load,
    ],
)
def test_replays_late_events_and_retractions(cluster, client, manifest, write_table):
    buyer, now = next(BUYERS), datetime.now(UTC)
    reader = client.open_reader("fraud", manifest)
    outside = create_order(buyer, 0, now - timedelta(minutes=62), 9.0)
    first = create_order(buyer, 1, now - timedelta(minutes=50), 0.1)
    second = create_order(buyer, 2, now - timedelta(minutes=5), 0.2)
    late = create_order(buyer, 3, now - timedelta(minutes=25), 30.0)
    steps = [
        ([outside], [0, 0.0, "NULL"]),
        ([first, second, second], [2, 0.3, 0.2]),
        ([second, late], [3, 30.3, 30.0]),
        ([late | {"_delete": True}], [2, 0.3, 0.2]),
    ]

    for rows, expected in steps:
        write_table(cluster, client, "purchases", pa.Table.from_pylist(rows))
        assert read_values(reader, {"buyer_id": buyer}) == [*expected, "INCOMPLETE"]
    other_reader = client.open_reader(
        "basket", genlock.Manifest.read(cluster.directory / "basket.json")
    )
    keys = {"buyer_id": buyer, "district_id": f"near {buyer}"}
    assert read_values(other_reader, keys) == [2, 0.6, "INCOMPLETE"]


def test_split_write_moves_an_event_to_another_key(cluster, client, manifest):
    buyer, now = next(BUYERS), datetime.now(UTC)
    order = create_order(buyer, 1, now, 1.0, _created_time=now)
    client.write_rows("purchases@1", pd.DataFrame([order]))
    later = {"_created_time": now + timedelta(seconds=1)}
    others = [create_order("other", index, now, 1.0) | later for index in range(20)]
    rows = [order | later | {"_delete": True}, *others, order | later | {"district_id": "far"}]

    interfaces.write_split_requests(cluster, client, "purchases", pa.Table.from_pylist(rows))

    reader = client.open_reader("basket", genlock.Manifest.read(cluster.directory / "basket.json"))
    assert read_values(reader, {"buyer_id": buyer, "district_id": f"near {buyer}"})[0] == 0
    assert read_values(reader, {"buyer_id": buyer, "district_id": "far"})[0] == 1


def test_every_reader_and_training_agree(cluster, client, manifest):
    buyers, now = [next(BUYERS), next(BUYERS)], datetime.now(UTC)
    orders = pd.DataFrame(
        create_order(buyers[0], index, now - timedelta(seconds=9 * index), 0.1 * index)
        for index in range(300)
    )
    client.write_rows("purchases@1", orders)
    keys = {"buyer_id": buyers}
    entities = [{"buyer_id": buyer} for buyer in buyers]

    batch = client.open_reader("fraud", manifest).get_vectors(keys, explain=True)
    body = {"deployment": "fraud", "manifest": manifest.id, "entities": entities}
    route = f"fraud/{manifest.id}"
    trained = genlock.build_training_set(
        manifest,
        pd.DataFrame(keys | {"event_time": now}),
        {"purchases@1": orders},
        complete_since={"purchases@1": now - timedelta(days=30)},
    )

    expected = {
        "count_1h": [300, 0],
        "sum_1h": [4485.0, 0.0],
        "max_1h": [0.1 * 299, None],
        "late_90d": [None, None],
    }
    for columns in [
        batch.to_arrow().rename_columns(list(TYPES)).to_pydict(),
        interfaces.decode_vectors(interfaces.post_json(cluster, "/v1/vectors", body), TYPES),
        interfaces.read_feast_http(cluster, route, keys, TYPES),
        interfaces.read_feast_grpc(cluster, route, keys, TYPES),
        pa.Table.from_pandas(trained[list(manifest.feature_names)])
        .rename_columns(list(TYPES))
        .to_pydict(),
    ]:
        assert convert_to_bits(list(columns.values())) == convert_to_bits(list(expected.values()))
    statuses = trained[[f"{name}:status" for name in manifest.feature_names]]
    assert statuses.to_numpy().tolist() == batch.statuses.tolist()
    assert [entry.reason for entry in batch.explanations] == ["INCOMPLETE", "NULL", "INCOMPLETE"]


def test_exceeded_distinct_limit_names_the_key_and_the_limit(cluster, client):
    definitions = define_orders("visits")
    feature = {"name": "ids", "type": "int64", "function": "distinct_count", "window": "1h"}
    definitions["views"][0]["features"] = [feature | {"expression": "order_id"}]
    cluster.apply(**definitions)
    client.declare_source_complete("visits@1", since="beginning", until=None, reason="new")
    reader = client.open_reader("spam", cluster.promote("spam", "buyer_visits@1:*"))
    now = datetime.now(UTC)
    orders = pd.DataFrame(create_order("first", index, now, 1.0) for index in range(4097))
    client.write_rows("visits@1", orders)
    wait_for_status(reader, "TRANSFORM_ERROR")

    [explanation] = reader.get_vectors({"buyer_id": ["first"]}, explain=True).explanations

    assert "distinct_count exceeds its limit of 4096 distinct values" in explanation.message
    assert "first" in explanation.message


def test_stalled_stream_is_stale(cluster, client):
    cluster.apply(**define_orders("clicks", max_idle="1s", max_staleness="1s"))
    client.declare_source_complete("clicks@1", since="beginning", until=None, reason="new")
    reader = client.open_reader("ads", cluster.promote("ads", "buyer_clicks@1:*"))
    client.write_rows("clicks@1", pd.DataFrame([create_order("first", 1, datetime.now(UTC), 1.0)]))

    wait_for_status(reader, "STALE")

    assert read_values(reader, {"buyer_id": "nobody"}) == ["STALE"] * 4


@pytest.mark.parametrize(
    ("source", "options", "message"),
    [
        ("purchases.district@1", {}, "names one grouping"),
        ("purchases@1", {"overwrite": True}, "event"),
    ],
)
def test_refused_writes(client, manifest, source, options, message):
    order = create_order("first", 1, datetime.now(UTC), 1.0)

    with pytest.raises(genlock.GenlockError, match=message):
        client.write_rows(source, pd.DataFrame([order]), **options)
