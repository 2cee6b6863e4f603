"""Times the backfill of string expressions over 10M rows, and checks the values of every row.

It needs a new cluster at GENLOCK_URL, and the command `genlock` in GENLOCK_COMMAND or PATH.
"""

import argparse
import time

import numpy as np
import pandas as pd
from gateway_cpu import read_cpu_seconds

import genlock

CUISINES = np.array(["thai", "pizza", "sushi", "smørrebrød"], object)
CITIES = np.array([f"city{index}" for index in range(1009)], object)
CHECKED_BATCH_SIZE = 10_000
COLUMNS = [
    {"name": "cuisine", "type": "string"},
    {"name": "city", "type": "string"},
    {"name": "seconds", "type": "float64"},
    {"name": "orders", "type": "int64"},
]


def create_definitions(expression):
    source = {"name": "shops", "entities": ["shop"], "timestamp_field": "time", "columns": COLUMNS}
    feature = {"name": "label", "type": "string", "expression": expression}
    return {
        "entities": [{"name": "shop", "key": "shop_id", "type": "int64"}],
        "sources": [source | {"max_lag": "never"}],
        "views": [
            {"name": "shops", "source": "shops", "max_staleness": "never", "features": [feature]}
        ],
    }


def check_values(client, view, separator, row_count):
    manifest = client.create_manifest([view + ":*"])
    deployment = "backfill_" + view.partition("@")[2]
    client.promote_manifest(deployment, manifest)
    reader = client.open_reader(deployment, manifest)
    for first_key in range(0, row_count, CHECKED_BATCH_SIZE):
        keys = np.arange(first_key, min(row_count, first_key + CHECKED_BATCH_SIZE))
        expected = CUISINES[keys % len(CUISINES)] + separator + CITIES[keys % len(CITIES)]
        assert np.array_equal(reader.get_vectors({"shop_id": keys}).to_numpy()[:, 0], expected)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store_pids", type=int, nargs="*", help="whose CPU time is reported")
    parser.add_argument("--row-count", type=int, default=10_000_000)
    parser.add_argument("--rounds", type=int, default=1)
    options = parser.parse_args()
    keys = np.arange(options.row_count)
    rows = pd.DataFrame(
        {
            "shop_id": keys,
            "time": pd.Timestamp.now("UTC"),
            "cuisine": pd.Categorical.from_codes(keys % len(CUISINES), CUISINES),
            "city": pd.Categorical.from_codes(keys % len(CITIES), CITIES),
            "seconds": keys / 7,
            "orders": keys % 100,
        }
    )
    with genlock.connect() as client:
        client.load(client.apply_definitions(create_definitions("city")).sources["shops"], rows)
        for round_index in range(options.rounds):
            separator = f"/{round_index}/"
            definitions = create_definitions(f"cuisine + '{separator}' + city")
            start_cpu_seconds = sum(map(read_cpu_seconds, options.store_pids))
            start_time = time.monotonic()
            view = client.apply_definitions(definitions, wait=True).views["shops"]
            seconds = time.monotonic() - start_time
            cpu_seconds = sum(map(read_cpu_seconds, options.store_pids)) - start_cpu_seconds
            print(f"backfill {seconds:.1f} s, store CPU {cpu_seconds:.1f} s", flush=True)
            check_values(client, view, separator, options.row_count)


if __name__ == "__main__":
    main()
