"""Times `genlock training-set` on 10M history rows and 1M labels, and checks it against pandas.

It needs a cluster, at GENLOCK_URL, only to create the manifest.
"""

import os
import subprocess
import tempfile
import time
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


def run_genlock(*arguments):
    command = os.environ.get("GENLOCK_COMMAND", "genlock")
    subprocess.run([command, *arguments], check=True, stdout=subprocess.DEVNULL)


def generate_rows(generator, row_count):
    """Returns skewed keys at unordered times within 30 days."""
    micros = 1_700_000_000_000_000 + generator.integers(0, 30 * 86_400_000_000, row_count)
    keys = (generator.random(row_count) ** 2 * KEY_COUNT).astype(np.int64)
    return pd.DataFrame({"item_id": keys, "event_time": micros.astype("M8[us]")})


def measure_runs(directory):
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
    for _ in range(3):
        start_time = time.monotonic()
        run_genlock(
            "training-set",
            f"--manifest={directory / 'manifest.json'}",
            f"--entities={directory / 'labels.parquet'}",
            f"--source=item_history@1={directory / 'history.parquet'}",
            f"--output={directory / 'train.parquet'}",
        )
        print(f"{time.monotonic() - start_time:.1f} s")
        actual = pd.read_parquet(directory / "train.parquet")
        assert np.array_equal(actual["label"], labels["label"])
        assert np.array_equal(actual["items:minutes"], expected["seconds"] / 60, equal_nan=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        measure_runs(Path(directory))
