"""The same values go through every write interface, every read interface and training sets."""

import random
import struct
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from fractions import Fraction

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import genlock
import interfaces
import local_cluster
from interfaces import EPOCH
from local_cluster import convert_to_bits, define_source, define_view

SOURCE = "sample_rows"
KEY_COUNT = 48
KEY_SUFFIX = "\u00e9\u5e97\U0001f600"
EVENT_TIME = datetime(2020, 1, 1, tzinfo=UTC)
UTC_MICROS = pa.timestamp("us", "UTC")
UTC_NANOS = pa.timestamp("ns", "UTC")
NAN, INFINITY = float("nan"), float("inf")

# Columns whose names also mean something in expressions or in SQL. Expressions read them.
KEYWORD_COLUMNS = {
    "type": "string",
    "int": "int64",
    "bool": "bool",
    "math": "int32",
    "map": "timestamp",
    "list": "list<string>",
    "select": "string",
    "order": "int64",
}
TYPES_BY_COLUMN = local_cluster.TYPES_BY_COLUMN | KEYWORD_COLUMNS

REQUEST_WRITERS = [
    interfaces.write_http,
    interfaces.write_feast_push,
    interfaces.write_feast_view,
    interfaces.write_arrow,
    interfaces.write_objects,
]
FILE_WRITERS = {
    "csv": interfaces.save_csv,
    "jsonl": interfaces.save_json,
    "parquet": interfaces.save_parquet,
}


@pytest.fixture(scope="module")
def manifest(cluster):
    cluster.apply(
        entities=[{"name": "sample", "key": "sample_id", "type": "string"}],
        sources=[define_source(SOURCE, ["sample"], TYPES_BY_COLUMN)],
        views=[
            define_view(
                "samples",
                SOURCE,
                local_cluster.TYPES_BY_COLUMN,
                *(
                    (name, type_name, f"true ? {name} : {name}")
                    for name, type_name in KEYWORD_COLUMNS.items()
                ),
                max_staleness="never",
            )
        ],
    )
    return cluster.promote("sample_model", "samples@1:*")


def generate_float(generator, layout):
    return struct.unpack(layout, generator.randbytes(struct.calcsize(layout)))[0]


def list_own_values(generator):
    """Returns, by declared type, the same Arrow type with boundary and random values."""
    reals = [0.0, -0.0, INFINITY, -INFINITY, NAN, 2.0**53, 2.0**63]
    return {
        "bool": (pa.bool_(), [False, True]),
        "int32": (pa.int32(), [0, -(2**31), 2**31 - 1, generator.getrandbits(31)]),
        "int64": (pa.int64(), [0, -(2**63), 2**63 - 1, 2**53 + 1, generator.getrandbits(63)]),
        "float32": (
            pa.float32(),
            [*reals, 0.1, 1e-45, 3.4028235e38, *(generate_float(generator, "f") for _ in range(8))],
        ),
        "float64": (
            pa.float64(),
            [*reals, 5e-324, 1.7976931348623157e308, 1e23, 19.99]
            + [generate_float(generator, "d") for _ in range(8)],
        ),
        "string": (
            pa.string(),
            ["", " a ", "007", "NaN", "null", "1e5", 'a"b\\,;\t|\r\n\n.', "\u00e9\0\U0001f600"],
        ),
        "bytes": (pa.binary(), [b"", b"abcd", b"\0\xff", generator.randbytes(20)]),
        "timestamp": (
            UTC_MICROS,
            [datetime.min.replace(tzinfo=UTC), datetime.max.replace(tzinfo=UTC), EPOCH]
            + [EPOCH + timedelta(microseconds=n) for n in (-1, generator.randint(-(2**55), 2**57))],
        ),
    }


def list_other_values(generator):
    """Returns, by declared type, another Arrow type with values that convert to it."""
    decimals = [Decimal(generator.getrandbits(80)).scaleb(-12) for _ in range(8)]
    return {
        "bool": (pa.int8(), [0, 1]),
        "int32": (pa.float64(), [-0.0, 7.0, -(2.0**31), 2.0**31 - 1]),
        "int64": (
            pa.decimal128(38, 9),
            [Decimal(n) for n in (0, 1001, 1234567890123456789, 2**63 - 1, 1 - 2**63)],
        ),
        "float32": (pa.float64(), [0.1, 1e-50, 1 + 2**-24, 2.0**24 + 1, generator.gauss(0, 1e9)]),
        "float64": (pa.decimal256(76, 38), [Decimal("19.99"), Decimal(2**53 + 1), *decimals]),
        "string": (pa.large_string(), ["7", "true", "\ufeffa"]),
        "bytes": (pa.binary(2), [b"ab", b"\xff\xfe"]),
        "timestamp": (UTC_NANOS, [-1500, -1, 1999, generator.randint(-(2**62), 2**62)]),
    }


def convert_exactly(type_name, value):
    """The specification, in Python's exact arithmetic."""
    if value is None:
        return None
    if type_name.startswith("list<"):
        return [convert_exactly(type_name[5:-1], element) for element in value]
    if isinstance(value, pd.Timestamp):
        return EPOCH + timedelta(microseconds=value.value // 1000)
    if type_name.startswith("float"):
        real = float(Fraction(value)) if isinstance(value, Decimal) else value
        return float(np.float32(real)) if type_name == "float32" else real
    return {"bool": bool, "int32": int, "int64": int}.get(type_name, lambda same: same)(value)


def generate_table(generator, list_values):
    """Each key has two rows that tie. The second half has every value, and must win."""
    columns = {}
    for name, type_name in TYPES_BY_COLUMN.items():
        element_type = type_name.removeprefix("list<").removesuffix(">")
        arrow_type, values = list_values(generator)[element_type]
        if element_type != type_name:
            arrow_type = pa.list_(arrow_type)
            values = [[], values, *(generator.choices(values, k=2) for _ in range(4))]
        values = [*values, None]
        values = generator.choices(values, k=2 * KEY_COUNT - len(values)) + values
        columns[name] = pa.array(values, arrow_type)
    created_times = generator.choices([None, EVENT_TIME], k=KEY_COUNT) * 2
    return pa.table(
        columns
        | {
            "event_time": pa.array([EVENT_TIME] * 2 * KEY_COUNT),
            "_created_time": pa.array(created_times, UTC_MICROS),
        }
    )


def list_expected_values(table, writer_name):
    """Applies the two documented limits of an interface: CSV's spaces and pandas's NaN."""
    columns = {}
    for name, type_name in TYPES_BY_COLUMN.items():
        values = [convert_exactly(type_name, v) for v in table[name][KEY_COUNT:].to_pylist()]
        if writer_name == "csv" and type_name in ("string", "bytes"):
            values = [(v.strip() if isinstance(v, str) else v) or None for v in values]
        if writer_name in ("write_objects", "frame"):
            values = [None if value != value else value for value in values]
        columns[name] = values
    return columns


def truncate_to_seconds(value):
    if isinstance(value, list):
        return [truncate_to_seconds(element) for element in value]
    return value.replace(microsecond=0) if isinstance(value, datetime) else value


def assert_same_bits(actual, expected, keys, description):
    for name, values in expected.items():
        for key, left, right in zip(keys, actual[name], values, strict=True):
            assert convert_to_bits(left) == convert_to_bits(right), (description, key, name)


def build_features(cluster, manifest, keys, history_files):
    directory = cluster.directory
    manifest.write(directory / "samples.json")
    labels = pa.table({"sample_id": keys, "event_time": [EVENT_TIME] * len(keys)})
    cluster.run(
        "training-set",
        f"--manifest={directory / 'samples.json'}",
        f"--entities={interfaces.save_parquet(labels, directory / 'labels.parquet')}",
        f"--output={directory / 'features.parquet'}",
        *(f"--source={SOURCE}@1={file}" for file in history_files),
    )
    return list_features(pq.read_table(directory / "features.parquet"))


def list_features(table):
    return {name: table[f"samples:{name}"].to_pylist() for name in TYPES_BY_COLUMN}


@pytest.mark.parametrize(("seed", "list_values"), [(1, list_own_values), (2, list_other_values)])
def test_every_interface_writes_and_reads_the_same_bits(
    cluster, client, manifest, tmp_path, seed, list_values
):
    table = generate_table(random.Random(seed), list_values)
    keys, expected = [], {name: [] for name in TYPES_BY_COLUMN}

    def add_keys(writer_name):
        new_keys = [f"{seed}-{writer_name}-{index}{KEY_SUFFIX}" for index in range(KEY_COUNT)]
        keys.extend(new_keys)
        for name, values in list_expected_values(table, writer_name).items():
            expected[name] += values
        return table.append_column("sample_id", pa.array(new_keys * 2))

    files = [save(add_keys(name), tmp_path / f"a.{name}") for name, save in FILE_WRITERS.items()]
    assert_same_bits(build_features(cluster, manifest, keys, files), expected, keys, "training-set")
    cluster.run("load", f"{SOURCE}@1", *files)
    for write in [*REQUEST_WRITERS, interfaces.write_split_requests, interfaces.write_push_command]:
        write(cluster, client, SOURCE, add_keys(write.__name__))
    types = TYPES_BY_COLUMN | {
        "sample_id": "string",
        "event_time": "timestamp",
        "_created_time": "timestamp",
    }
    java_rows = [
        {name: convert_exactly(types[name], value) for name, value in row.items()}
        for row in add_keys("java").to_pylist()
    ]
    interfaces.write_java(cluster, SOURCE, java_rows, types)

    columns = {"sample_id": keys}
    body = {"deployment": "sample_model", "manifest": manifest.id}
    replies = {
        "HTTP": interfaces.post_json(
            cluster, "/v1/vectors", body | {"entities": [{"sample_id": key} for key in keys]}
        ),
        "Java": interfaces.read_java(
            cluster, **body, entities=[{"sample_id": key} for key in keys]
        ),
        "get": cluster.run("get", "samples@1", *(f"sample_id={key}" for key in keys)),
    }
    for name, reply in replies.items():
        assert_same_bits(interfaces.decode_vectors(reply, TYPES_BY_COLUMN), expected, keys, name)
    batch = client.open_reader("sample_model", manifest).get_vectors(columns)
    assert_same_bits(list_features(batch.to_arrow()), expected, keys, "gRPC")
    arguments = (cluster, f"sample_model/{manifest.id}", columns, TYPES_BY_COLUMN)
    feast_results = {
        "Feast HTTP": interfaces.read_feast_http(*arguments),
        "Feast Python": interfaces.read_feast_http(*arguments, {"User-Agent": "python-requests/2"}),
        "Feast gRPC": interfaces.read_feast_grpc(*arguments),
    }
    in_seconds = {name: truncate_to_seconds(values) for name, values in expected.items()}
    for name, result in feast_results.items():
        assert_same_bits(result, in_seconds, keys, name)

    labels = pd.DataFrame({"sample_id": keys[-KEY_COUNT:], "event_time": EVENT_TIME})
    history = interfaces.create_object_frame(table).assign(sample_id=keys[-KEY_COUNT:] * 2)
    online = client.open_reader("sample_model", manifest).get_vectors(
        {"sample_id": [f"{seed}-write_objects-{index}{KEY_SUFFIX}" for index in range(KEY_COUNT)]}
    )
    offline = genlock.build_training_set(manifest, labels, {f"{SOURCE}@1": history})
    pd.testing.assert_frame_equal(
        offline[list(manifest.feature_names)], online.to_pandas(), check_exact=True
    )


def create_row(key, **values):
    row = dict.fromkeys(TYPES_BY_COLUMN) | {"sample_id": key, "event_time": EVENT_TIME} | values
    return {name: [value] for name, value in row.items()}


def read_value(client, manifest, key, name):
    batch = client.open_reader("sample_model", manifest).get_vectors({"sample_id": [key]})
    return list_features(batch.to_arrow())[name][0]


@pytest.mark.parametrize("write", REQUEST_WRITERS)
@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("c_bool", 2),
        ("c_bool", Decimal("1.00000000000000000001")),
        ("c_int32", 2**31),
        ("c_int64", 1.5),
        ("c_int64", 2.0**53),
        ("c_int64", Decimal(2**63)),
        ("c_int64", Decimal("1.00000000000000000001")),
        ("c_float32", 3.5e38),
        ("c_float64", True),
        ("c_string", 1.5),
        ("c_bytes", "not Base64"),
        ("c_timestamp", "01/02/2020"),
        ("l_int32", [1, None]),
    ],
)
def test_value_that_would_change_is_refused(cluster, client, manifest, write, name, value):
    with pytest.raises(genlock.GenlockError, match=f"^INVALID_ARGUMENT: .*{name}"):
        write(cluster, client, SOURCE, pa.table(create_row("refused", **{name: value})))


def test_feast_timestamps_are_seconds_and_old_python_clients_read_bytes_as_text(
    cluster, client, manifest
):
    def read_bytes(key):
        return interfaces.post_json(
            cluster,
            f"/feast/sample_model/{manifest.id}/get-online-features",
            {"features": ["samples:c_bytes"], "entities": {"sample_id": [key]}},
            {"User-Agent": "python-requests/2"},
        )["results"][1]["values"]

    rows = [
        create_row("text", c_bytes=b"abcd", c_timestamp=-(2**63), l_timestamp=[60]),
        create_row("binary", c_bytes=b"\xff", c_timestamp=-1),
    ]
    for row in rows:
        interfaces.write_feast_view(cluster, client, SOURCE, pa.table(row))

    assert read_value(client, manifest, "text", "c_timestamp") is None
    assert read_value(client, manifest, "text", "l_timestamp") == [EPOCH + timedelta(seconds=60)]
    assert read_value(client, manifest, "binary", "c_timestamp") == EPOCH - timedelta(seconds=1)
    assert read_bytes("text") == ["abcd"]
    with pytest.raises(genlock.GenlockError, match="reads bytes as UTF-8"):
        read_bytes("binary")


@pytest.mark.parametrize(
    ("name", "values", "expected"),
    [
        (
            "c_timestamp",
            [date(2020, 1, 1), datetime.fromisoformat("1970-01-01 18:00")],
            EPOCH + timedelta(hours=18),
        ),
        ("c_timestamp", [pd.Timestamp(0, tz="Asia/Tokyo"), EPOCH.replace(tzinfo=None)], EPOCH),
        ("c_timestamp", [np.datetime64("2020-01-01"), np.datetime64(999, "ns")], EPOCH),
        ("l_timestamp", [[date(1970, 1, 1)], [EVENT_TIME]], [EVENT_TIME]),
        ("c_float64", [np.float32(1), 0.1], 0.1),
        ("c_int64", [np.int8(1), 2**53 + 1], 2**53 + 1),
        ("l_string", [np.array(["a"], object), np.array([])], []),
        ("c_string", [b"a", b"thai"], "thai"),
    ],
)
def test_python_value_does_not_depend_on_earlier_rows(client, manifest, name, values, expected):
    rows = {column: cells * 2 for column, cells in create_row("mixed").items()} | {name: values}
    client.write_rows(f"{SOURCE}@1", rows)

    assert read_value(client, manifest, "mixed", name) == expected


@pytest.mark.parametrize(
    ("name", "values", "expected_message"),
    [
        ("c_timestamp", [EVENT_TIME, 5], "datetime and int"),
        ("c_bytes", [b"a", "abcd"], "bytes and str"),
        ("c_float64", [1.5, True], "bool and float"),
        ("c_float64", [timedelta(1), None], "timedelta"),
        ("l_string", [["a"], ["b", None]], r"rows\[1\]"),
    ],
)
def test_python_column_of_incompatible_values_is_refused(
    client, manifest, name, values, expected_message
):
    rows = {column: cells * 2 for column, cells in create_row("refused").items()} | {name: values}
    with pytest.raises(genlock.GenlockError, match=f"column {name}: .*{expected_message}"):
        client.write_rows(f"{SOURCE}@1", rows)


def test_later_row_wins_a_tie_across_requests(client, manifest):
    row_count = 12_000
    rows = {name: cells * row_count for name, cells in create_row(None).items()} | {
        "sample_id": ["tie", *map(str, range(row_count - 2)), "tie"],
        "c_string": ["z"] * (row_count - 1) + ["a"],
        "_created_time": [EVENT_TIME] * row_count,
    }

    assert client.write_rows(f"{SOURCE}@1", rows) == row_count
    assert read_value(client, manifest, "tie", "c_string") == "a"
    assert read_value(client, manifest, "0", "c_string") == "z"


@pytest.mark.filterwarnings("ignore:.* has no value in any row")
def test_duration_is_refused_only_if_the_source_declares_its_column(manifest, tmp_path):
    labels = pd.DataFrame({"sample_id": ["a"], "event_time": EVENT_TIME})
    history = pd.DataFrame(create_row("a", c_int64=5, wait=pd.Timedelta(9, "min")))
    features = genlock.build_training_set(manifest, labels, {f"{SOURCE}@1": history})
    assert features["samples:c_int64"].tolist() == [5]

    history["c_int64"] = history["wait"]
    history.to_parquet(tmp_path / "a.parquet")
    for source in (history, tmp_path / "a.parquet"):
        with pytest.raises(genlock.GenlockError, match=r"c_int64.* duration"):
            genlock.build_training_set(manifest, labels, {f"{SOURCE}@1": source})


@pytest.mark.parametrize(
    "label", [pa.array([timedelta(1)]), pa.array([Decimal(1)], pa.decimal256(76, 38))]
)
def test_parquet_label_that_a_copy_would_change_is_refused(cluster, manifest, tmp_path, label):
    rows = pa.table(create_row("a")).append_column("label", label)
    file = interfaces.save_parquet(rows, tmp_path / "a.parquet")
    manifest.write(tmp_path / "manifest.json")
    options = [f"--manifest={tmp_path / 'manifest.json'}", f"--output={tmp_path / 'b.parquet'}"]

    with pytest.raises(AssertionError, match='column "label" is a d'):
        cluster.run("training-set", f"--entities={file}", f"--source={SOURCE}@1={file}", *options)


def test_file_name_is_utf8_in_the_c_locale(cluster, client, manifest, tmp_path, monkeypatch):
    monkeypatch.setenv("LC_ALL", "C")
    rows = pa.table(create_row("locale", c_int32=1))
    cluster.run("load", f"{SOURCE}@1", interfaces.save_parquet(rows, tmp_path / "caf\u00e9"))

    assert read_value(client, manifest, "locale", "c_int32") == 1
