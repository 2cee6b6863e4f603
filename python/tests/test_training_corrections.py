"""Training sets from histories that have corrections."""

import json
import random
from datetime import UTC, datetime, timedelta

import pandas as pd
import pytest

import genlock
from local_cluster import COMMAND, define_source, define_view

COLUMNS = {"x": "float64"}


@pytest.fixture(scope="module")
def manifest(cluster):
    cluster.apply(
        entities=[{"name": "meter", "key": "meter_id", "type": "int64"}],
        sources=[define_source("meters", ["meter"], COLUMNS)],
        views=[define_view("meters", "meters", COLUMNS, max_staleness="never")],
    )
    return cluster.promote("meter_model", "meters@1:*")


@pytest.fixture
def join_values(manifest, tmp_path, monkeypatch):
    monkeypatch.setenv("GENLOCK_COMMAND", str(COMMAND))

    def write_file(name, rows):
        path = tmp_path / f"{name}.jsonl"
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        return path

    def run_join(lookups, rows, corrections, snapshots=()):
        labels = pd.DataFrame([create_row(seconds, 0, 0, key) for key, seconds in lookups])
        frame = genlock.build_training_set(
            manifest,
            labels,
            {"meters@1": write_file("rows", rows)},
            corrections={"meters@1": write_file("corrections", corrections)},
            snapshots={
                f"meters@1@{format_time(as_of)}": write_file(as_of, [row])
                for as_of, row in snapshots
            },
        )
        return frame["meters:x"].tolist()

    return run_join


def format_time(seconds):
    return (datetime(2020, 1, 7, tzinfo=UTC) + timedelta(seconds=seconds)).isoformat()


def create_row(event_seconds, created_seconds, x, key=1):
    return {
        "meter_id": key,
        "event_time": format_time(event_seconds),
        "_created_time": format_time(created_seconds),
        "x": x,
    }


def test_training_set_equals_serving_after_corrections(client, manifest, join_values):
    generator = random.Random(1)
    reader = client.open_reader("meter_model", manifest)
    rows, corrections, lookups, served = [], [], [], []
    for seconds in range(120):
        key = generator.randrange(4)
        row = create_row(seconds - generator.randrange(30), seconds, float(seconds), key)
        overwrite = generator.random() < 0.3
        client.write_rows("meters@1", pd.DataFrame([row]), overwrite=overwrite)
        (corrections if overwrite else rows).append(row)
        if generator.random() < 0.6:
            lookups.append((key, seconds))
            served += reader.get_vectors({"meter_id": [key]}).to_pandas()["meters:x"].tolist()
    generator.shuffle(rows)
    generator.shuffle(corrections)

    assert join_values(lookups, rows, corrections) == served
    assert join_values(lookups, rows + corrections, corrections) == served


def test_correction_revokes_a_future_row_and_its_replay(join_values):
    rows = [create_row(200, 10, -1), create_row(200, 30, -2), create_row(100, 100, 2)]

    assert join_values([(1, 50), (1, 300)], rows, [create_row(5, 20, 1)]) == [1, 2]


def test_correction_that_waited_for_a_future_row_hides_the_rows_before_it(join_values):
    rows = [create_row(200, 10, -1), create_row(100, 100, -2), create_row(202, 202, 2)]

    assert join_values([(1, 201), (1, 202)], rows, [create_row(5, 200, 1)]) == [1, 2]


def test_correction_revokes_the_replay_of_a_future_correction(join_values):
    rows = [create_row(200, 30, -2), create_row(25, 50, 3)]
    corrections = [create_row(200, 10, -1), create_row(5, 20, 1)]

    assert join_values([(1, 300)], rows[:1], corrections) == [1]
    assert join_values([(1, 300)], rows, [*corrections, create_row(6, 40, 2)]) == [3]


@pytest.mark.parametrize("revokes_correction", [False, True])
def test_correction_of_a_future_row_ranks_at_its_created_time(join_values, revokes_correction):
    rows = [create_row(15, 30, -2), create_row(21, 40, 2)]
    corrections = [create_row(5, 20, 1)]
    (corrections if revokes_correction else rows).append(create_row(200, 10, -1))
    lookups = [(1, 35), (1, 45), (1, 300)]

    assert join_values(lookups, rows, corrections) == [1, 2, 2]
    assert join_values(lookups, rows, corrections, [(18, create_row(18, 32, -3))]) == [1, 2, 2]


def test_second_correction_keeps_the_rank_of_the_revoking_correction(join_values):
    future_row_and_replay = [create_row(200, 10, -1), create_row(200, 30, -1)]
    rows = [*future_row_and_replay, create_row(15, 50, -2), create_row(25, 60, 3)]
    corrections = [create_row(5, 20, 1), create_row(6, 40, 2)]

    assert join_values([(1, 55), (1, 65)], rows, corrections) == [2, 3]
    assert join_values([(1, 55), (1, 65)], rows + corrections, corrections) == [2, 3]


def test_correction_replaces_a_loaded_row_until_the_next_snapshot(join_values):
    snapshots = [(100, create_row(90, 100, -1)), (200, create_row(80, 200, 2))]
    lookups = [(1, 110), (1, 150), (1, 200)]

    assert join_values(lookups, [create_row(95, 130, -2)], [create_row(5, 120, 1)], snapshots) == [
        -1,
        1,
        2,
    ]


def test_correction_without_a_created_time_is_refused(join_values):
    row = create_row(0, 0, 1)

    with pytest.raises(genlock.GenlockError, match="no created time"):
        join_values([(1, 0)], [row], [row | {"_created_time": None}])
