import random
from collections import defaultdict, deque
from datetime import UTC, datetime, timedelta

import pandas as pd
import pyarrow as pa
import pytest

import genlock
from genlock import _command
from local_cluster import COMMAND, TYPES_BY_COLUMN, convert_to_bits, define_source, define_view

KEY_COUNT = 60
ROUND_COUNT = 6
ROWS_PER_ROUND = 50
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


@pytest.fixture(scope="module")
def manifest(cluster):
    cluster.apply(
        entities=[
            {"name": "zone", "key": "zone_id", "type": "int64"},
            {"name": "tenant", "key": "tenant_id", "type": "string"},
        ],
        sources=[define_source("zone_rows", ["tenant", "zone"], TYPES_BY_COLUMN)],
        views=[
            define_view("zone_copies", "zone_rows", TYPES_BY_COLUMN),
            define_view(
                "zone_results",
                "zone_rows",
                {},
                ("minutes", "float64", "c_float64 / 60.0"),
                ("quotient", "float32", "c_float32 / c_float64"),
                ("logarithm", "float64", "math.log1p(c_float64)"),
                ("ratio", "int64", "c_int64 / c_int32"),
                ("defaulted", "string", "c_string == null ? 'none' : c_string.upperAscii()"),
                ("doubled", "list<float64>", "l_float64.map(x, x * 2.0)"),
                max_staleness="never",
            ),
        ],
    )
    return cluster.promote(
        "zone_model",
        "zone_copies@1:*",
        "zone_results@1:*",
        "dropoff(tenant_id,dropoff_id)=zone_results@1:minutes",
    )


def generate_value(generator, type_name):
    if type_name.startswith("list<"):
        return [generate_value(generator, type_name[5:-1]) for _ in range(generator.randrange(3))]
    reals = [0.0, -0.0, float("inf"), 1e-42, generator.gauss(0, 1e3)]
    candidates = {
        "bool": [False, True],
        "int32": [0, -(2**31), generator.randint(-99, 99)],
        "int64": [0, 2**63 - 1, generator.getrandbits(62)],
        "float32": reals,
        "float64": [*reals, 5e-324, 1.7e308],
        "string": ["", "007", " \u00e9\0\U0001f600 ", "x" * generator.randrange(40)],
        "bytes": [b"", generator.randbytes(20)],
        "timestamp": [EPOCH + timedelta(microseconds=generator.randint(-(2**50), 2**52))],
    }
    return generator.choice(candidates[type_name])


def generate_rows(generator, tenant, start_time, created_time):
    """Few distinct times make ties. No age is near the staleness bound of 2 h."""
    rows = [
        {
            "tenant_id": tenant,
            "zone_id": generator.randrange(KEY_COUNT),
            "event_time": start_time - timedelta(minutes=generator.choice([0, 30, 180, 240])),
            "_created_time": created_time + timedelta(microseconds=generator.randrange(2)),
            "_delete": generator.random() < 0.1,
        }
        | {
            name: None if generator.random() < 0.15 else generate_value(generator, type_name)
            for name, type_name in TYPES_BY_COLUMN.items()
        }
        for _ in range(ROWS_PER_ROUND)
    ]
    return pd.DataFrame(rows, dtype=object)


def shuffle_rows(generator, rows):
    """Keeps only the order of rows that tie, since the later one wins."""
    identities = list(zip(rows["zone_id"], rows["event_time"], rows["_created_time"], strict=True))
    indexes = defaultdict(deque)
    for index, identity in enumerate(identities):
        indexes[identity].append(index)
    generator.shuffle(identities)
    return rows.iloc[[indexes[identity].popleft() for identity in identities]]


def list_bits(column):
    return convert_to_bits(pa.array(column, from_pandas=column.dtype.kind != "f").to_pylist())


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_training_set_equals_what_serving_returned_bit_for_bit(client, manifest, seed):
    generator = random.Random(seed)
    reader = client.open_reader("zone_model", manifest)
    start_time = datetime.now(UTC) - timedelta(minutes=1)
    history, labels, batches = [], [], []
    for round_index in range(ROUND_COUNT):
        created_time = start_time + timedelta(seconds=round_index)
        history.append(generate_rows(generator, f"tenant-{seed}", start_time, created_time))
        client.write_rows("zone_rows@1", history[-1])
        entities = {
            "tenant_id": f"tenant-{seed}",
            "zone_id": range(KEY_COUNT),
            "dropoff_id": generator.choices(range(KEY_COUNT), k=KEY_COUNT),
            "event_time": created_time + timedelta(microseconds=1),
        }
        labels.append(pd.DataFrame(entities))
        batches.append(reader.get_vectors(labels[-1]))

    shuffled_history = shuffle_rows(generator, pd.concat(history))
    offline = genlock.build_training_set(
        manifest, pd.concat(labels), {"zone_rows@1": shuffled_history}
    )

    online = pd.concat([batch.to_pandas() for batch in batches])
    statuses = [row for batch in batches for row in batch.statuses.tolist()]
    row_statuses = set(genlock.FeatureStatus) - {genlock.FeatureStatus.INCOMPLETE}
    assert {status for row in statuses for status in row} == row_statuses
    assert offline.filter(like=":status").to_numpy().tolist() == statuses
    for name in manifest.feature_names:
        assert offline[name].dtype == online[name].dtype, name
        assert list_bits(offline[name]) == list_bits(online[name]), name


def test_history_of_another_source_generation_is_refused(manifest):
    entities = pd.DataFrame({name: [1] for name in manifest.key_names} | {"event_time": [EPOCH]})

    with pytest.raises(genlock.GenlockError, match=r"INVALID_ARGUMENT.*source zone_rows@1"):
        genlock.build_training_set(manifest, entities, {"zone_rows@2": entities})


def test_missing_command_is_explained(manifest, monkeypatch, tmp_path):
    monkeypatch.setenv("GENLOCK_COMMAND", str(tmp_path / "absent"))
    entities = pd.DataFrame({name: [1] for name in manifest.key_names} | {"event_time": [EPOCH]})

    with pytest.raises(genlock.GenlockError, match="set GENLOCK_COMMAND"):
        genlock.build_training_set(manifest, entities, {})


def test_string_is_one_null_value(manifest, monkeypatch, tmp_path):
    command = tmp_path / "print-arguments"
    command.write_text('#!/bin/sh\necho "$@" >&2\nexit 1\n')
    command.chmod(0o700)
    monkeypatch.setenv("GENLOCK_COMMAND", str(command))
    entities = pd.DataFrame({name: [1] for name in manifest.key_names} | {"event_time": [EPOCH]})

    with pytest.raises(genlock.GenlockError, match="--null-value=-999"):
        genlock.build_training_set(manifest, entities, {}, null_values="-999")


def test_command_of_the_checkout_is_the_default(monkeypatch, tmp_path):
    monkeypatch.delenv("GENLOCK_COMMAND")
    monkeypatch.setenv("PATH", str(tmp_path))

    assert COMMAND.samefile(_command._find_command())
