"""Request views give the same values and statuses through every interface and in training."""

import math
import struct
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import genlock
import interfaces
from local_cluster import LocalCluster, convert_to_bits, define_source, define_view

NOW = datetime.now(UTC)
STORES = ["near", "nowhere", "stale", "absent", "zero"]
ROWS = pd.DataFrame(
    {
        "store_id": ["near", "nowhere", "stale", "zero"],
        "event_time": [NOW, NOW, NOW - timedelta(days=1), NOW],
        "lat": [40.75, None, 40.75, 40.5],
        "lon": [-73.99, None, -73.99, -74.0],
        "taste": [[0.1, 0.7, -0.3], [1.0, 0.0, 0.0], [1.0, 0.0, 0.0], [0.0, 0.0, 0.0]],
    }
)
COLUMNS = {"lat": "float64", "lon": "float64", "taste": "list<float32>"}
REQUEST = {"lat": 40.7128, "lon": -74.006, "query": [0.25, 0.5, 0.1]}
EXPRESSIONS = {
    "meters": "geo.distance(request.lat, request.lon, store.lat, store.lon)",
    "cosine": "vector.cosine(request.query, store.taste)",
    "defaulted": "store.lat == null ? -1.0 : store.lat - request.lat",
    "north": "math.sin(math.radians(request.lat))",
}
TYPES = dict.fromkeys(EXPRESSIONS, "float64")
EXPECTED_STATUSES = [
    ["PRESENT", "PRESENT", "PRESENT", "PRESENT"],
    ["NULL", "PRESENT", "PRESENT", "PRESENT"],
    ["STALE", "STALE", "STALE", "PRESENT"],
    ["NOT_FOUND", "NOT_FOUND", "PRESENT", "PRESENT"],
    ["PRESENT", "TRANSFORM_ERROR", "PRESENT", "PRESENT"],
]


@pytest.fixture(scope="module")
def manifest(cluster, client):
    source = define_source("stores", ["store"], COLUMNS)
    source["columns"][2]["length"] = 3
    context = {
        "name": "context",
        "request": [
            {"name": "lat", "type": "float64"},
            {"name": "lon", "type": "float64"},
            {"name": "query", "type": "list<float32>", "length": 3},
        ],
        "inputs": {"store": "store_profile"},
        "features": [
            {"name": name, "type": "float64", "expression": expression}
            for name, expression in EXPRESSIONS.items()
        ],
    }
    hour = {"name": "hour", "type": "int64", "expression": "request.time.getHours('Asia/Tokyo')"}
    cluster.apply(
        entities=[{"name": "store", "key": "store_id", "type": "string"}],
        sources=[source],
        views=[define_view("store_profile", "stores", COLUMNS)],
        request_views=[context, {"name": "clock", "features": [hour]}],
    )
    client.write_rows("stores@1", ROWS)
    return cluster.promote("ranking", "context@1:*")


@pytest.fixture(scope="module")
def reader(client, manifest):
    return client.open_reader("ranking", manifest)


@pytest.fixture(scope="module")
def served(reader):
    """The values of ``REQUEST`` for ``STORES``, by feature."""
    table = reader.get_vectors({"store_id": STORES}, request=REQUEST).to_arrow()
    return {name: convert_to_bits(table[f"context:{name}"].to_pylist()) for name in TYPES}


def convert_columns_to_bits(columns):
    return {name: convert_to_bits(values) for name, values in columns.items()}


def test_values_and_statuses(reader):
    batch = reader.get_vectors({"store_id": STORES}, request=REQUEST, explain=True)

    assert reader.request_field_names == ("lat", "lon", "query")
    assert batch.statuses.tolist() == EXPECTED_STATUSES
    assert batch.generations == [1] * 4
    taste, query = np.float32(ROWS.taste[0]).tolist(), np.float32(REQUEST["query"]).tolist()
    cosine = np.dot(taste, query) / math.hypot(*taste) / math.hypot(*query)
    north = math.sin(math.radians(40.7128))
    assert batch.to_numpy()[0] == pytest.approx([4350.6, cosine, 0.0372, north], rel=1e-4)
    assert batch.to_numpy()[[1, 3], 2].tolist() == [-1.0, -1.0]
    assert [entry.reason for entry in batch.explanations] == [
        "NULL",
        *["TOO_OLD"] * 3,
        *["NO_ROW"] * 2,
        "EXPRESSION_FAILED",
    ]
    assert "input store.lat of store_profile@1: the row of" in batch.explanations[1].message
    assert "store.taste = [0.0,0.0,0.0]" in batch.explanations[-1].message


@pytest.mark.parametrize(
    "entities",
    [
        {"store_id": STORES} | REQUEST,
        {"store_id": STORES} | REQUEST | {"query": np.float32(REQUEST["query"])},
        {"store_id": STORES} | REQUEST | {"query": np.float32([REQUEST["query"]] * 5)},
        {"store_id": STORES} | REQUEST | {"query": pa.array(REQUEST["query"])},
        {"store_id": STORES} | {name: [value] * 5 for name, value in REQUEST.items()},
        pd.DataFrame([{"store_id": store} | REQUEST for store in STORES]),
    ],
)
def test_python_takes_single_values_and_columns(reader, served, entities):
    table = reader.get_vectors(entities).to_arrow().rename_columns(list(TYPES))

    assert convert_columns_to_bits(table.to_pydict()) == served


def test_python_broadcasts_a_key(reader):
    batch = reader.get_vectors(REQUEST | {"store_id": "near", "lat": [40.75, 41.75, math.nan]})

    assert batch.to_arrow()["context:defaulted"].to_pylist() == [0.0, -1.0, None]
    assert len(reader.get_vectors(REQUEST | {"store_id": "near"})) == 1


def test_python_takes_a_series_as_a_column_or_in_the_request(reader, served):
    query = pd.Series(REQUEST["query"])
    shared = reader.get_vectors({"store_id": STORES}, request=REQUEST | {"query": query})
    nulls = reader.get_vectors(REQUEST | {"store_id": "near", "query": query * math.nan})

    assert convert_to_bits(shared.to_arrow()["context:cosine"].to_pylist()) == served["cosine"]
    assert nulls.statuses[:, 1].tolist() == ["NULL"] * 3


@pytest.mark.parametrize("convert", [list, np.array, pa.array])
def test_python_refuses_nans_that_may_be_one_list_or_missing_lists(reader, convert):
    nans = convert([math.nan] * 3)

    for store_ids in ("near", STORES[:3]):
        with pytest.raises(genlock.GenlockError, match="query has only NaNs"):
            reader.get_vectors(REQUEST | {"store_id": store_ids, "query": nans})

    assert len(reader.get_vectors(REQUEST | {"store_id": STORES[:2], "query": nans})) == 2
    assert len(reader.get_vectors({"store_id": STORES[:3]}, request=REQUEST | {"query": nans})) == 3


def test_python_reads_no_candidates(reader):
    assert len(reader.get_vectors({"store_id": [], "lat": [], "lon": [], "query": []})) == 0


def test_request_field_with_two_values_is_refused(cluster, manifest, reader):
    """A candidate's own ``lat`` must not replace that of the request."""
    entities = [{"store_id": "near", "lat": 40.75}] * 2
    columns = pd.DataFrame(entities).to_dict("list")
    body = {"deployment": "ranking", "manifest": manifest.id, "entities": entities}
    context = {name: [value] for name, value in REQUEST.items()}

    for read in (
        lambda: reader.get_vectors(pd.DataFrame(entities), request=REQUEST),
        lambda: interfaces.post_json(cluster, "/v1/vectors", body | {"requests": [REQUEST]}),
        lambda: interfaces.post_json(cluster, "/v1/vectors", body | {"requests": [REQUEST] * 2}),
        lambda: interfaces.read_feast_http(
            cluster, f"ranking/{manifest.id}", columns, TYPES, request_context=context
        ),
    ):
        with pytest.raises(genlock.GenlockError, match=r"^INVALID_ARGUMENT: .*lat is in both"):
            read()


def test_command_line_passes_null(cluster, manifest):
    options = ["--request=lat", "--request=lon=1", "--request=query"]

    reply = cluster.run("get", *options, "ranking", manifest.id, "store_id=near")

    assert reply["vectors"][0]["statuses"] == ["NULL"] * 4


@pytest.mark.parametrize("requests", [REQUEST, [REQUEST], [REQUEST] * 5])
def test_http(cluster, manifest, served, requests):
    body = {
        "deployment": "ranking",
        "manifest": manifest.id,
        "entities": [{"store_id": store} for store in STORES],
        "requests": requests,
    }
    reply = interfaces.post_json(cluster, "/v1/vectors", body)

    assert convert_columns_to_bits(interfaces.decode_vectors(reply, TYPES)) == served
    assert [vector["statuses"] for vector in reply["vectors"]] == EXPECTED_STATUSES
    with pytest.raises(genlock.GenlockError, match="requests has 2 objects"):
        interfaces.post_json(cluster, "/v1/vectors", body | {"requests": [REQUEST] * 2})
    with pytest.raises(genlock.GenlockError, match="request field lat of vector 0 is missing"):
        interfaces.post_json(cluster, "/v1/vectors", body | {"requests": None})


def test_java_and_the_command_line(cluster, manifest, served):
    entities = [{"store_id": store} | REQUEST for store in STORES]
    options = [f"--request={name}={value}" for name, value in REQUEST.items()]
    replies = [
        interfaces.read_java(cluster, "ranking", manifest.id, entities),
        cluster.run("get", *options, "ranking", manifest.id, *(f"store_id={s}" for s in STORES)),
    ]

    for reply in replies:
        assert convert_columns_to_bits(interfaces.decode_vectors(reply, TYPES)) == served


def test_feast(cluster, manifest, served):
    route, keys = f"ranking/{manifest.id}", {"store_id": STORES}
    columns = {name: [value] * 5 for name, value in REQUEST.items()}
    encode = interfaces.encode_field
    values = {name: b"\x29" + struct.pack("<d", REQUEST[name]) for name in ("lat", "lon")}
    values["query"] = b"\x82\x01\x0e" + encode(1, struct.pack("<3f", *REQUEST["query"]))
    context = b"".join(
        encode(5, encode(1, name.encode()) + encode(2, encode(1, value)))
        for name, value in values.items()
    )

    for result in (
        interfaces.read_feast_http(cluster, route, keys | columns, TYPES),
        interfaces.read_feast_http(cluster, route, keys, TYPES, request_context=columns),
        interfaces.read_feast_grpc(cluster, route, keys, TYPES, context),
    ):
        assert convert_columns_to_bits(result) == served
    with pytest.raises(genlock.GenlockError, match="request field lat is missing"):
        interfaces.read_feast_http(cluster, route, keys, TYPES)


def test_restored_cluster_serves_the_same_values(cluster, manifest, served, tmp_path):
    cluster.run("backup", "--output", tmp_path / "backup")
    restored = LocalCluster(tmp_path, "--registry-nodes=1", "--store-nodes=1")
    restored.start()
    try:
        restored.run("restore", tmp_path / "backup", "--erasures", tmp_path / "backup")
        with genlock.connect(restored.url) as client:
            reader = client.open_reader("ranking", manifest)
            table = reader.get_vectors({"store_id": STORES}, request=REQUEST).to_arrow()
    finally:
        restored.stop()

    assert convert_columns_to_bits(table.rename_columns(list(TYPES)).to_pydict()) == served


def test_training_set_equals_serving(manifest, reader):
    labels = pd.DataFrame([{"store_id": store, "event_time": NOW} | REQUEST for store in STORES])

    frame = genlock.build_training_set(manifest, labels, {"stores@1": ROWS})

    names = list(manifest.feature_names)
    pd.testing.assert_frame_equal(
        frame[names], reader.get_vectors(labels).to_pandas(), check_exact=True
    )
    assert frame[[f"{name}:status" for name in names]].to_numpy().tolist() == EXPECTED_STATUSES
    with pytest.raises(genlock.GenlockError, match="column lat is missing"):
        genlock.build_training_set(manifest, labels.drop(columns="lat"), {"stores@1": ROWS})


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"query": [1.0]}, "request field query: the list has 1 elements"),
        ({"query": [1.0, 1e300, 1.0]}, "request field query: element 1: .* outside the range"),
        ({"lat": "north"}, "request field lat: .*north"),
        ({"lat": [1.0, 2.0]}, "differ in length"),
    ],
)
def test_invalid_request_fields_are_named(reader, changes, expected_message):
    with pytest.raises(genlock.GenlockError, match=f"^INVALID_ARGUMENT: .*{expected_message}"):
        reader.get_vectors({"store_id": STORES} | REQUEST | changes)


def test_written_list_of_another_length_is_refused(client, manifest):
    with pytest.raises(genlock.GenlockError, match="taste declares length 3"):
        client.write_rows("stores@1", ROWS.assign(taste=[[1.0]] * 4))


def test_selection_without_a_stored_feature_has_the_cluster_time(cluster, client, manifest):
    both = cluster.promote("clocked", "clock@1:hour", "store_profile@1:lat")
    reader = client.open_reader("clocked", both, features=["clock@1:hour"])

    batch = reader.get_vectors({})

    read_time = batch.event_times[0, 0].item().replace(tzinfo=UTC)
    assert NOW - timedelta(seconds=1) < read_time < datetime.now(UTC) + timedelta(seconds=1)
    assert batch.to_numpy().tolist() == [[read_time.astimezone(ZoneInfo("Asia/Tokyo")).hour]]
    cluster.run("manifest", "revoke", both.id, "--force")
    with pytest.raises(genlock.GenlockError, match="MANIFEST_NOT_ADMITTED"):
        reader.get_vectors({})
