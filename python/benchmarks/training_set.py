"""Times `genlock training-set` on 10M history rows and 1M labels, and checks it against pandas.

It needs a cluster, at GENLOCK_URL, only to create the manifest. With --duckdb, each run is followed
by DuckDB's ASOF JOIN of the same files, which needs the package duckdb.
"""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

HISTORY_ROW_COUNT = 10_000_000
LABEL_COUNT = 1_000_000
KEY_COUNT = 500_000
DEFINITIONS = """
entities: [{name: item, key: item_id, type: int64}]
sources:
  - name: item_history
    entities: [item]
    timestamp_field: event_time
    initial_load: none
    max_lag: never
    columns:
      - {name: seconds, type: float64}
      - {name: rating, type: float32}
      - {name: orders, type: int64}
      - {name: cuisine, type: string}
views:
  - name: items
    source: item_history
    max_staleness: 2d
    features:
      - {name: minutes, type: float64, expression: "seconds / 60.0"}
      - {name: busy, type: bool, expression: "orders > 50"}
      - {name: rating, type: float32}
      - {name: orders, type: int64}
      - {name: cuisine, type: string}
"""
FEATURE_EXPRESSIONS = {
    "items:minutes": "seconds / 60.0",
    "items:busy": "orders > 50",
    "items:rating": "rating",
    "items:orders": "orders",
    "items:cuisine": "cuisine",
}


def run_duckdb(directory):
    import duckdb

    columns = "".join(
        f''', if(status = 'PRESENT', {expression}, NULL) "{name}", status "{name}:status"'''
        for name, expression in FEATURE_EXPRESSIONS.items()
    )
    joined = f"""
        SELECT labels.*, history.* EXCLUDE (item_id, event_time), CASE
          WHEN history.item_id IS NULL THEN 'NOT_FOUND'
          WHEN history.event_time < labels.event_time - INTERVAL 2 DAYS THEN 'STALE'
          ELSE 'PRESENT' END status
        FROM '{directory}/labels.parquet' labels
        ASOF LEFT JOIN '{directory}/history.parquet' history USING (item_id, event_time)"""
    query = f"SELECT item_id, event_time, label{columns} FROM ({joined}) ORDER BY label"
    with duckdb.connect(config={"threads": len(os.sched_getaffinity(0))}) as connection:
        connection.execute(f"COPY ({query}) TO '{directory}/duckdb.parquet'")


def print_duration(name, function, *arguments):
    start_times = os.times()
    function(*arguments)
    *cpu_seconds, seconds = np.subtract(os.times(), start_times)
    print(f"{name} {seconds:.2f} s, CPU {sum(cpu_seconds):.1f} s", flush=True)


def run_genlock(*arguments):
    command = os.environ.get("GENLOCK_COMMAND", "genlock")
    subprocess.run([command, *arguments], check=True, stdout=subprocess.DEVNULL)


def generate_rows(generator, row_count):
    """Returns skewed keys at unordered times within 30 days."""
    micros = 1_700_000_000_000_000 + generator.integers(0, 30 * 86_400_000_000, row_count)
    keys = (generator.random(row_count) ** 2 * KEY_COUNT).astype(np.int64)
    return pd.DataFrame({"item_id": keys, "event_time": micros.astype("M8[us]")})


def measure_runs(directory, run_count, compares_duckdb):
    generator = np.random.default_rng()
    history = generate_rows(generator, HISTORY_ROW_COUNT).assign(
        seconds=generator.uniform(60, 3600, HISTORY_ROW_COUNT),
        rating=generator.random(HISTORY_ROW_COUNT, np.float32),
        orders=generator.integers(0, 100, HISTORY_ROW_COUNT),
        cuisine=pd.Categorical.from_codes(
            generator.integers(0, 3, HISTORY_ROW_COUNT), ["thai", "pizza", "sushi"]
        ),
    )
    labels = generate_rows(generator, LABEL_COUNT).assign(label=np.arange(LABEL_COUNT))
    history.to_parquet(directory / "history.parquet")
    labels.to_parquet(directory / "labels.parquet")
    expected = pd.merge_asof(
        labels.sort_values("event_time"),
        history.sort_values("event_time"),
        on="event_time",
        by="item_id",
        tolerance=pd.Timedelta(days=2),
    ).sort_values("label")
    (directory / "features.yaml").write_text(DEFINITIONS)
    run_genlock("apply", directory / "features.yaml")
    run_genlock("manifest", "create", "items@1:*", "-o", directory / "manifest.json")
    for _ in range(run_count):
        print_duration(
            "genlock",
            run_genlock,
            "training-set",
            f"--manifest={directory / 'manifest.json'}",
            f"--entities={directory / 'labels.parquet'}",
            f"--source=item_history@1={directory / 'history.parquet'}",
            f"--output={directory / 'train.parquet'}",
        )
        actual = pd.read_parquet(directory / "train.parquet")
        assert np.array_equal(actual["label"], labels["label"])
        assert np.array_equal(actual["items:minutes"], expected["seconds"] / 60, equal_nan=True)
        if compares_duckdb:
            print_duration("duckdb", run_duckdb, directory)
            for name, values in pd.read_parquet(directory / "duckdb.parquet").items():
                assert name == "event_time" or values.equals(actual[name]), name


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duckdb", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_runs(Path(directory), options.runs, options.duckdb)
