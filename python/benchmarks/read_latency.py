"""Times reads of several sizes through the gateway at GENLOCK_URL, and checks each answer."""

import argparse
import http.client
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pandas as pd

import genlock

KEY_COUNT = 20_000
VIEW_COUNT = 8
TYPES = ["float32"] * 6 + ["float64"] * 2 + ["int64"] * 2
FEATURE_COUNTS = (8, 80, 800)
ENTITY_COUNTS = (1, 50, 500)


def run_genlock(*arguments):
    command = os.environ.get("GENLOCK_COMMAND", "genlock")
    subprocess.run([command, *arguments], check=True, stdout=subprocess.DEVNULL)


def create_deployment(client, name, column_count):
    """Returns the manifest. Feature i of every view of key k is k + i."""
    columns = [{"name": f"f{i}", "type": TYPES[i % len(TYPES)]} for i in range(column_count)]
    source = {"name": name, "entities": ["item"], "timestamp_field": "event_time"}
    view = {"source": name, "max_staleness": "never", "features": columns}
    definitions = {
        "entities": [{"name": "item", "key": "item_id", "type": "int64"}],
        "sources": [source | {"initial_load": "none", "max_lag": "never", "columns": columns}],
        "views": [view | {"name": f"{name}_{index}"} for index in range(VIEW_COUNT)],
    }
    keys = np.arange(KEY_COUNT)
    rows = {f"f{index}": keys + index for index in range(column_count)}
    rows |= {"item_id": keys, "event_time": pd.Timestamp.now("UTC")}
    features = [f"{name}_{index}@1:*" for index in range(VIEW_COUNT)]
    with tempfile.TemporaryDirectory() as directory:
        definition_file, manifest_file = Path(directory, "f.json"), Path(directory, "m.json")
        definition_file.write_text(json.dumps(definitions))
        run_genlock("apply", definition_file, "--wait")
        client.write_rows(f"{name}@1", pd.DataFrame(rows))
        run_genlock("manifest", "create", *features, "-o", manifest_file)
        run_genlock("promote", f"{name}={manifest_file}")
        return genlock.Manifest.read(manifest_file)


class Reads:
    """The ways to read one deployment. Each returns the matrix, and the seconds of its steps."""

    def __init__(self, client, url, feature_count):
        self.deployment = f"timing{feature_count}"
        self.manifest = create_deployment(client, self.deployment, feature_count // VIEW_COUNT)
        self.reader = client.open_reader(self.deployment, self.manifest)
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc)

    def read_python(self, keys):
        times = [time.perf_counter()]
        batch = self.reader.get_vectors({"item_id": keys})
        times.append(time.perf_counter())
        matrix = batch.to_numpy()
        times.append(time.perf_counter())
        batch.to_pandas()
        times.append(time.perf_counter())
        return matrix, np.diff(times)

    def read_http(self, keys):
        """The time ends with the reply's last byte, before the caller parses it."""
        entities = [{"item_id": key} for key in keys.tolist()]
        body = {"deployment": self.deployment, "manifest": self.manifest.id, "entities": entities}
        text = json.dumps(body).encode()
        start_time = time.perf_counter()
        self.connection.request("POST", "/v1/vectors", text)
        reply = self.connection.getresponse().read()
        seconds = time.perf_counter() - start_time
        return np.array([row["values"] for row in json.loads(reply)["vectors"]], float), [seconds]


def measure_reads(read, feature_count, entity_count, duration_seconds):
    """Returns the median milliseconds of each step. One key in 11 has no row."""
    generator = np.random.default_rng()
    offsets = np.tile(np.arange(feature_count // VIEW_COUNT), VIEW_COUNT)
    samples = []
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        keys = generator.integers(0, KEY_COUNT * 11 // 10, entity_count)
        matrix, seconds = read(keys)
        samples.append(seconds)
        expected = np.where(keys < KEY_COUNT, keys, np.nan)[:, None] + offsets
        assert np.array_equal(matrix, expected, equal_nan=True)
    return np.median(samples, axis=0) * 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=1, help="for each size and protocol")
    parser.add_argument("--rounds", type=int, default=3, help="the first warms up the servers")
    options = parser.parse_args()
    url = os.environ.get("GENLOCK_URL", "http://127.0.0.1:7700")
    with genlock.connect(url) as client:
        deployments = {count: Reads(client, url, count) for count in FEATURE_COUNTS}
        for _ in range(options.rounds):
            print("features entities  get_vectors   to_numpy  to_pandas       HTTP  (median ms)")
            for feature_count, reads in deployments.items():
                for entity_count in ENTITY_COUNTS:
                    size = (feature_count, entity_count, options.seconds)
                    medians = [
                        *measure_reads(reads.read_python, *size),
                        *measure_reads(reads.read_http, *size),
                    ]
                    cells = "".join(f"{median:11.2f}" for median in medians)
                    print(f"{feature_count:8} {entity_count:8}  {cells}", flush=True)


if __name__ == "__main__":
    main()
