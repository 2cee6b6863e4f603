import asyncio
import pickle
from datetime import UTC, datetime, timedelta

import grpc
import numpy as np
import pandas as pd
import pytest

import genlock
from genlock._proto import feature_service_pb2 as messages
from local_cluster import TYPES_BY_COLUMN, define_source, define_view

NOW = datetime.now(UTC)
NUMBER_COLUMNS = {"seconds": "float64", "count": "int64", "open": "bool"}
BIG_KEY = 2**62 + 1


@pytest.fixture(scope="module")
def manifest(cluster, client):
    cluster.apply(
        entities=[
            {"name": "shop", "key": "shop_id", "type": "int64"},
            {"name": "tag", "key": "tag_id", "type": "string"},
        ],
        sources=[
            define_source("shop_rows", ["shop"], NUMBER_COLUMNS),
            define_source("tag_rows", ["tag"], TYPES_BY_COLUMN, revision="v7"),
            define_source("global_rows", [], {"level": "int32"}),
        ],
        views=[
            define_view("shops", "shop_rows", NUMBER_COLUMNS, ("ratio", "int64", "12 / count")),
            define_view("tags", "tag_rows", TYPES_BY_COLUMN),
            define_view("totals", "global_rows", {"level": "int32"}),
        ],
    )
    rows = {
        "shop_id": [BIG_KEY, 0, 2, 3],
        "event_time": [NOW, NOW, NOW, NOW - timedelta(hours=3)],
        "seconds": [540.0, 0.0, np.nan, 1.0],
        "count": pd.array([4, 0, None, 1], "Int64"),
        "open": [True, False, None, True],
    }
    assert client.write_rows("shop_rows@1", pd.DataFrame(rows)) == 4
    return cluster.promote("shop_model", "shops@1:*")


@pytest.fixture(scope="module")
def reader(client, manifest):
    return client.open_reader("shop_model", manifest)


def create_rows(keys, **overrides):
    rows = {"shop_id": keys, "event_time": NOW, "seconds": 1.0, "count": 1, "open": True}
    return pd.DataFrame(rows | overrides)


def test_default_matrix_holds_a_large_integer_exactly_or_is_refused(client, reader):
    keys = [2**53, 2**54]
    client.write_rows("shop_rows@1", create_rows(keys, count=[2**53 + 1, 2**60]))
    rounded, exact = (reader.get_vectors({"shop_id": [key]}) for key in keys)

    with pytest.raises(genlock.GenlockError, match="would round the int64 value 9007199254740993"):
        rounded.to_numpy()
    assert int(rounded.to_numpy(np.float64)[0, 1]) == 2**53
    assert int(exact.to_numpy()[0, 1]) == 2**60


def test_missing_values_are_nan_with_a_status_and_zero_stays_zero(reader):
    batch = reader.get_vectors({"shop_id": [BIG_KEY, 0, 2, 3, 4]})

    missing = [np.nan] * 4
    expected = [[540, 4, 1, 3], [0, 0, 0, np.nan], missing, missing, missing]
    np.testing.assert_array_equal(batch.to_numpy(), expected)
    assert batch.to_numpy(np.float32).dtype == np.float32
    assert batch.statuses[:, 3].tolist() == [
        "PRESENT",
        "TRANSFORM_ERROR",
        "NULL",
        "STALE",
        "NOT_FOUND",
    ]
    assert (batch.statuses == genlock.FeatureStatus.STALE).sum() == 4
    np.testing.assert_array_equal(batch.is_present, ~np.isnan(expected))
    assert batch.generations == [1, 1, 1, 1]
    assert batch.event_times[0, 0] == np.datetime64(NOW.replace(tzinfo=None))
    assert np.isnat(batch.event_times[:, 0]).tolist() == [False] * 4 + [True]
    with pytest.raises(genlock.GenlockError, match="int64 has no NaN"):
        batch.to_numpy(np.int64)


def test_frame_has_nullable_types_and_the_index_of_the_entities(reader):
    entities = pd.DataFrame({"shop_id": [4, BIG_KEY], "label": [{}, {}]}, index=["b", "a"])

    expected = {
        "shops:seconds": [np.nan, 540.0],
        "shops:count": pd.array([None, 4], "Int64"),
        "shops:open": pd.array([None, True], "boolean"),
        "shops:ratio": pd.array([None, 3], "Int64"),
    }
    pd.testing.assert_frame_equal(
        reader.get_vectors(entities).to_pandas(), pd.DataFrame(expected, index=["b", "a"])
    )


def test_empty_read_has_no_rows(reader):
    batch = reader.get_vectors({"shop_id": []})

    assert batch.to_numpy().shape == batch.to_pandas().shape == batch.event_times.shape == (0, 4)


@pytest.mark.parametrize(
    "keys", [["0"], [0.0], np.zeros(1, np.uint8), pd.Series([9, 0], dtype="category")[1:], range(1)]
)
def test_equal_keys_of_other_types_find_the_row(reader, keys):
    assert reader.get_vectors({"shop_id": keys}).statuses[0, 0] == "PRESENT"


@pytest.mark.parametrize(
    ("entities", "expected_message"),
    [
        ({"shop_id": [1, 1.9]}, r"entities\[1\].*shop_id.*1\.9"),
        ({"shop_id": [None]}, r"entities\[0\].*shop_id"),
        ({"shop_id": [True]}, r"entities\[0\].*shop_id.*true"),
        ({"shop_id": [2**64]}, "column shop_id"),
        ({"shop_id": np.array([2**63], np.uint64)}, "column shop_id"),
        ({"shop_id": {12}}, "column shop_id: expected a sequence"),
        ({"shop": [1]}, "column shop_id is missing"),
        ([{"shop_id": 1}], "expected a DataFrame or a mapping"),
    ],
)
def test_invalid_keys_are_named(reader, entities, expected_message):
    with pytest.raises(genlock.GenlockError, match=f"^INVALID_ARGUMENT: .*{expected_message}"):
        reader.get_vectors(entities)


def test_read_above_the_vector_limit_is_refused(reader):
    with pytest.raises(genlock.GenlockError, match=r"LIMIT_EXCEEDED.*65536"):
        reader.get_vectors({"shop_id": np.arange(65_537)})


def test_every_type_survives_a_write_and_a_read(cluster, client, manifest):
    scalars = {
        "bool": True,
        "int32": -(2**31),
        "int64": 2**63 - 1,
        "float32": 0.5,
        "float64": 0.1,
        "string": "h\u00e9\0\U0001f600",
        "bytes": b"\0\xff",
        "timestamp": NOW,
    }
    rows = {"tag_id": ["\u00e9", "empty"], "event_time": [NOW, NOW]}
    for name, value in scalars.items():
        rows |= {f"c_{name}": [value, None], f"l_{name}": [[value, value], []]}
    with pytest.raises(genlock.GenlockError, match="SOURCE_REVISION_MISMATCH"):
        client.write_rows("tag_rows@1", rows)
    client.write_rows("tag_rows@1", rows, revision="v7")

    reader = client.open_reader("tag_model", cluster.promote("tag_model", "tags@1:*"))
    batch = reader.get_vectors({"tag_id": ["absent", "\u00e9", "empty"]})

    expected = {f"tags:{name}": [None, *rows[name]] for name in TYPES_BY_COLUMN}
    assert batch.to_arrow().to_pydict() == expected
    cells = dict(zip(expected, batch.to_numpy().T.tolist(), strict=True))
    for name in ("float32", "float64"):
        missing, *arrays = cells[f"tags:l_{name}"]
        assert [array.dtype for array in arrays] == [name, name]
        cells[f"tags:l_{name}"] = [missing, *(array.tolist() for array in arrays)]
    assert cells == expected


def test_global_view_needs_no_keys(cluster, client, manifest):
    client.write_rows("global_rows@1", {"event_time": [NOW], "level": [5]})
    reader = client.open_reader("total_model", cluster.promote("total_model", "totals@1:*"))

    assert reader.get_vectors({}).to_numpy().tolist() == [[5]]
    assert reader.get_vectors(pd.DataFrame(index=[1, 2])).to_numpy().tolist() == [[5], [5]]


def test_newest_row_wins_and_a_delete_removes_it(client, reader):
    local_time = pd.Timestamp(NOW).tz_convert("Asia/Tokyo").as_unit("ns")
    times = [local_time + pd.Timedelta(1, "ns"), local_time - pd.Timedelta(1, "s")]
    client.write_rows("shop_rows@1", create_rows([20, 20], event_time=times, seconds=[2.0, 1.0]))
    batch = reader.get_vectors({"shop_id": [20]})
    assert batch.to_numpy()[0, 0] == 2
    assert batch.event_times[0, 0] == np.datetime64(NOW.replace(tzinfo=None))

    client.write_rows("shop_rows@1", {"shop_id": [20], "event_time": [NOW], "_delete": [True]})
    assert reader.get_vectors({"shop_id": [20]}).statuses[0, 0] == "NOT_FOUND"


def test_frame_of_several_requests_is_validated_before_any_row_is_written(client, reader):
    rows = create_rows(np.arange(1000, 51_000), seconds=np.arange(50_000) / 4)
    invalid_rows = rows.copy()
    invalid_rows.loc[49_999, "event_time"] = NOW + timedelta(days=1)
    with pytest.raises(genlock.GenlockError, match=r"INVALID_ARGUMENT: rows\[49999\].*future"):
        client.write_rows("shop_rows@1", invalid_rows)
    assert not reader.get_vectors(rows).is_present.any()

    assert client.write_rows("shop_rows@1", rows) == 50_000
    np.testing.assert_array_equal(reader.get_vectors(rows).to_numpy()[:, 0], rows["seconds"])


@pytest.mark.parametrize(
    ("overrides", "expected_message"),
    [
        ({"count": [1, 1.5]}, r"rows\[1\]: field count: 1\.5"),
        ({"extra": 1}, 'unknown field "extra"'),
        ({"event_time": 1_700_000_000}, "field event_time"),
    ],
)
def test_invalid_row_writes_nothing(client, reader, overrides, expected_message):
    with pytest.raises(genlock.GenlockError, match=f"^INVALID_ARGUMENT: .*{expected_message}"):
        client.write_rows("shop_rows@1", create_rows([30, 31], **overrides))

    assert reader.get_vectors({"shop_id": [30]}).statuses[0, 0] == "NOT_FOUND"


def test_older_row_is_reported_as_superseded_unless_it_overwrites(client, reader):
    client.write_rows("shop_rows@1", create_rows([40]))
    older_rows = create_rows([40, 41], event_time=NOW - timedelta(seconds=5), seconds=2.0)

    result = client.write_rows("shop_rows@1", older_rows)
    assert (result, result.row_count, result.superseded_row_count) == (2, 2, 1)
    assert reader.get_vectors(older_rows).to_numpy()[:, 0].tolist() == [1, 2]

    assert client.write_rows("shop_rows@1", older_rows, overwrite=True).superseded_row_count == 0
    assert reader.get_vectors(older_rows).to_numpy()[:, 0].tolist() == [2, 2]


def test_split_correction_serves_the_newest_row_of_a_key(client, reader, monkeypatch):
    monkeypatch.setattr("genlock._writes._WRITE_VALUE_COUNT", 1)
    rows = create_rows([45, 45], event_time=[NOW, NOW - timedelta(seconds=5)], seconds=[1.0, 2.0])

    assert client.write_rows("shop_rows@1", rows, overwrite=True).superseded_row_count == 1
    assert reader.get_vectors({"shop_id": [45]}).to_numpy()[0, 0] == 1


def test_rollback_restores_the_rows_before_a_replace_load(cluster, client, tmp_path):
    cluster.apply(
        sources=[define_source("stock_rows", [], {"level": "int32"})],
        views=[define_view("stock", "stock_rows", {"level": "int32"})],
    )
    client.write_rows("stock_rows@1", {"event_time": [NOW], "level": [5]})
    reader = client.open_reader("stock_model", cluster.promote("stock_model", "stock@1:*"))
    snapshot = tmp_path / "snapshot.csv"
    snapshot.write_text(f"event_time,level\n{NOW.isoformat()},-1\n")
    cluster.run("load", "stock_rows@1", str(snapshot), "--mode=replace")

    served, archived = client.list_data_versions("stock_rows@1")
    assert (served.state, served.row_count, served.as_of) == ("SERVED", 1, NOW)
    assert (archived.version, archived.time) == (0, None)
    assert client.roll_back_source("stock_rows@1", dry_run=True).versions == {"stock_rows@1": 0}
    assert reader.get_vectors({}).to_numpy().tolist() == [[-1]]

    assert client.roll_back_source("stock_rows@1").versions == {"stock_rows@1": 0}
    assert reader.get_vectors({}).to_numpy().tolist() == [[5]]
    with pytest.raises(genlock.GenlockError, match=r"CONFLICT: .*no replace load to undo"):
        client.roll_back_source("stock_rows@1")


def test_declaration_of_completeness_is_recorded(cluster, client):
    cluster.apply(sources=[define_source("idle_rows", [], {"level": "int32"})], views=[])

    client.declare_source_complete("idle_rows@1", until=None, reason="the producer was idle")

    assert "the producer was idle" in str(cluster.run("history"))
    with pytest.raises(genlock.GenlockError, match="in the future"):
        client.declare_source_complete(["idle_rows@1"], until=NOW.replace(year=2999), reason="x")


def test_reader_is_confined_to_its_manifest(client, manifest):
    narrow = client.open_reader("shop_model", manifest, features=["shops:ratio", "shops:open"])
    assert narrow.get_vectors({"shop_id": [BIG_KEY]}).to_numpy().tolist() == [[3, 1]]
    assert narrow.get_active_manifest_id() == manifest.id

    with pytest.raises(genlock.GenlockError, match="GENERATION_NOT_IN_MANIFEST"):
        client.open_reader("shop_model", manifest, features=["shops@2:ratio"])
    with pytest.raises(genlock.GenlockError) as failure:
        client.open_reader("other_model", manifest)
    error = pickle.loads(pickle.dumps(failure.value))
    assert (error.code, error.is_retryable) == ("MANIFEST_NOT_ADMITTED", False)


def test_edited_manifest_is_refused(client, manifest):
    edited = genlock.Manifest.from_json(manifest.json_text.replace("12 / count", "13 / count"))

    with pytest.raises(genlock.GenlockError, match=r"INVALID_ARGUMENT: manifest.*fingerprint"):
        client.open_reader("shop_model", edited)


def test_concurrent_asyncio_calls_get_their_own_results(cluster, manifest):
    async def write_and_read():
        async with genlock.connect_async(cluster.url) as client:
            keys = list(range(100, 150))
            await client.write_rows("shop_rows@1", create_rows(keys, seconds=keys))
            reader = await client.open_reader("shop_model", manifest)
            batches = await asyncio.gather(*(reader.get_vectors({"shop_id": [k]}) for k in keys))
            assert [batch.to_numpy()[0, 0] for batch in batches] == keys
            with pytest.raises(genlock.GenlockError, match="INVALID_ARGUMENT"):
                await reader.get_vectors({"shop_id": [1.9]})

    asyncio.run(write_and_read())


@pytest.mark.parametrize(
    ("values", "expected_message"),
    [
        ({"type": "int64", "data": b"\1"}, "data has 1 bytes; expected 8"),
        ({"type": "uint8"}, "unknown type"),
        ({"type": "string", "data_offsets": b"\0\0\0\0\xff\xff\xff\xff"}, "must ascend"),
        ({"type": "string", "data": b"\xff", "data_offsets": b"\0\0\0\0\1\0\0\0"}, "UTF-8"),
    ],
)
def test_gateway_refuses_a_malformed_column(cluster, manifest, values, expected_message):
    request = messages.GetVectorsRequest(
        reader={"deployment": "shop_model", "manifest_id": manifest.id},
        vector_count=1,
        keys=[{"name": "shop_id", "values": values}],
    )
    with grpc.insecure_channel(cluster.url.removeprefix("http://")) as channel:
        get_vectors = channel.unary_unary("/genlock.v1.FeatureService/GetVectors")
        with pytest.raises(grpc.RpcError, match=expected_message) as failure:
            get_vectors(request.SerializeToString(), timeout=60)

    assert failure.value.code() == grpc.StatusCode.INVALID_ARGUMENT


def test_cancel_reshard_reaches_the_registry(client, manifest):
    with pytest.raises(genlock.GenlockError, match="keyspace 1 has no reshard to cancel"):
        client.cancel_reshard(1)
    with pytest.raises(genlock.GenlockError, match="keyspace_id is -1"):
        client.cancel_reshard(-1)


def test_missing_values_are_explained(client, manifest):
    reader = client.open_reader("shop_model", manifest, features=["shops:ratio"])

    explanations = reader.get_vectors({"shop_id": [BIG_KEY, 0, 2, 3, 4]}, explain=True).explanations

    assert [(entry.entity_index, entry.reason) for entry in explanations] == [
        (1, "EXPRESSION_FAILED"),
        (2, "NULL"),
        (3, "TOO_OLD"),
        (4, "NO_ROW"),
    ]
    assert explanations[0].message == "the expression `12 / count` failed with count = 0"


@pytest.mark.parametrize(
    "keys",
    [
        [BIG_KEY, 0],
        [str(BIG_KEY), "0"],
        np.array([BIG_KEY, 9, 0])[::2],
        list(np.array([BIG_KEY, 0])),
    ],
)
def test_plain_keys_read_what_a_frame_reads(reader, keys):
    expected = reader.get_vectors(pd.DataFrame({"shop_id": [BIG_KEY, 0]})).to_numpy()

    np.testing.assert_array_equal(reader.get_vectors({"shop_id": keys}).to_numpy(), expected)
