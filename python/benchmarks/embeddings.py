"""Times reads of 500 vectors with 10 numbers and two embeddings, and checks each answer.

Genlock is at GENLOCK_URL.
"""

import time

import numpy as np
import pandas as pd

import genlock

KEY_COUNT = 5000
VECTOR_COUNT = 500
ELEMENTS = np.arange(128, dtype=np.float32)
COLUMNS = [{"name": f"e{index}", "type": "list<float32>"} for index in range(2)] + [
    {"name": f"f{index}", "type": "float32"} for index in range(10)
]
DEFINITIONS = {
    "entities": [{"name": "item", "key": "item_id", "type": "int64"}],
    "sources": [
        {"name": "items", "entities": ["item"], "timestamp_field": "time", "columns": COLUMNS}
        | {"initial_load": "none", "max_lag": "never"}
    ],
    "views": [{"name": "items", "source": "items", "max_staleness": "never", "features": COLUMNS}],
}


def main():
    with genlock.connect() as client:
        applied = client.apply_definitions(DEFINITIONS, wait=True)
        keys = np.arange(KEY_COUNT)
        embeddings = list(keys.astype(np.float32)[:, None] + ELEMENTS)
        rows = {c["name"]: keys if c["type"] == "float32" else embeddings for c in COLUMNS}
        rows |= {"item_id": keys, "time": pd.Timestamp.now("UTC")}
        client.write_rows(applied.sources["items"], pd.DataFrame(rows))
        manifest = client.create_manifest([applied.views["items"] + ":*"])
        client.promote_manifest("embeddings", manifest)
        reader = client.open_reader("embeddings", manifest)
        generator = np.random.default_rng()
        for _ in range(4):
            samples = []
            for _ in range(100):
                keys = generator.integers(0, KEY_COUNT, VECTOR_COUNT)
                times = [time.perf_counter()]
                batch = reader.get_vectors({"item_id": keys})
                times.append(time.perf_counter())
                matrix = batch.to_numpy()
                samples.append(np.diff([*times, time.perf_counter()]))
                assert np.array_equal(np.stack(matrix[:, 1]), keys[:, None] + ELEMENTS)
                assert np.array_equal(matrix[:, -1], keys)
            read, conversion = np.median(samples, axis=0) * 1000
            print(f"get_vectors {read:.2f} ms, to_numpy {conversion:.2f} ms", flush=True)


if __name__ == "__main__":
    main()
