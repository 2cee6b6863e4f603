"""Times reads of 80 features from 8 views, on the cluster at GENLOCK_URL, checking each answer."""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd

import genlock

KEY_COUNT = 20_000
VIEW_COUNT = 8
TYPES = ["float32"] * 6 + ["float64"] * 2 + ["int64"] * 2
DURATION_SECONDS = 4


def run_genlock(*arguments):
    command = os.environ.get("GENLOCK_COMMAND", "genlock")
    subprocess.run([command, *arguments], check=True, stdout=subprocess.DEVNULL)


def prepare_reader(client, directory):
    """Feature i of every view of key k is k + i."""
    columns = [{"name": f"f{index}", "type": name} for index, name in enumerate(TYPES)]
    source = {"name": "timing", "entities": ["item"], "timestamp_field": "event_time"}
    view = {"source": "timing", "max_staleness": "never", "features": columns}
    definitions = {
        "entities": [{"name": "item", "key": "item_id", "type": "int64"}],
        "sources": [source | {"initial_load": "none", "max_lag": "never", "columns": columns}],
        "views": [view | {"name": f"timing{index}"} for index in range(VIEW_COUNT)],
    }
    (directory / "features.json").write_text(json.dumps(definitions))
    run_genlock("apply", directory / "features.json", "--wait")
    keys = np.arange(KEY_COUNT)
    rows = {f"f{index}": keys + index for index in range(len(TYPES))}
    rows |= {"item_id": keys, "event_time": pd.Timestamp.now("UTC")}
    client.write_rows("timing@1", pd.DataFrame(rows))
    features = [f"timing{index}@1:*" for index in range(VIEW_COUNT)]
    run_genlock("manifest", "create", *features, "-o", directory / "manifest.json")
    run_genlock("promote", f"timing={directory / 'manifest.json'}")
    return client.open_reader("timing", genlock.Manifest.read(directory / "manifest.json"))


def measure_reads(reader, entity_count):
    """Returns the milliseconds of each step of each call. One key in 11 has no row."""
    generator = np.random.default_rng()
    offsets = np.tile(np.arange(len(TYPES)), VIEW_COUNT)
    samples = []
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        keys = generator.integers(0, KEY_COUNT * 11 // 10, entity_count)
        times = [time.perf_counter()]
        batch = reader.get_vectors({"item_id": keys})
        times.append(time.perf_counter())
        matrix = batch.to_numpy()
        times.append(time.perf_counter())
        batch.to_pandas()
        times.append(time.perf_counter())
        samples.append(np.diff(times) * 1000)
        expected = np.where(keys < KEY_COUNT, keys, np.nan)[:, None] + offsets
        assert np.array_equal(matrix, expected, equal_nan=True)
    return np.array(samples)


if __name__ == "__main__":
    with genlock.connect() as client, tempfile.TemporaryDirectory() as directory:
        reader = prepare_reader(client, Path(directory))
        print("entities  get_vectors p50, p99  to_numpy p50  to_pandas p50  (ms)")
        for entity_count in (1, 100, 10_000):
            measure_reads(reader, entity_count)  # Warms up the servers' compilers.
            samples = measure_reads(reader, entity_count)
            read, to_numpy, to_pandas = np.median(samples, axis=0)
            tail = np.percentile(samples[:, 0], 99)
            print(f"{entity_count:8} {read:12.2f} {tail:8.2f} {to_numpy:13.2f} {to_pandas:14.2f}")
