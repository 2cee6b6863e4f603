"""Times reads of vectors of 80 features into NumPy, and checks each answer.

Genlock is at GENLOCK_URL. Each --valkey-port names a Valkey server or cluster on loopback that
gets the same rows, and the systems alternate; that needs the packages redis and hiredis.
"""

import argparse
import struct
import time

import numpy as np
import pandas as pd

import genlock

KEY_COUNT = 20_000
ENTITIES = ["customer", "restaurant", "courier", "zone"] * 2
TYPES = ["float32"] * 6 + ["float64"] * 2 + ["int64"] * 2
KEY_NAMES = [f"{entity}_id" for entity in ENTITIES[:4]]
MAX_STALENESS_MICROS = 86_400_000_000
OFFSETS = np.arange(len(ENTITIES) * len(TYPES))


def create_deployment(client, deployment):
    """Returns the manifest. Feature i of the vector is i plus the key of its view."""
    columns = [{"name": f"f{index}", "type": name} for index, name in enumerate(TYPES)]
    names = [f"{deployment}_{index}" for index in range(len(ENTITIES))]
    source = {"timestamp_field": "time", "initial_load": "none", "max_lag": "never"}
    definitions = {
        "entities": [{"name": key[:-3], "key": key, "type": "int64"} for key in KEY_NAMES],
        "sources": [
            source | {"name": name, "entities": [entity], "columns": columns}
            for name, entity in zip(names, ENTITIES, strict=True)
        ],
        "views": [
            {"name": name, "source": name, "max_staleness": "1d", "features": columns}
            for name in names
        ],
    }
    applied = client.apply_definitions(definitions, wait=True)
    keys = np.arange(KEY_COUNT)
    for view_index, name in enumerate(names):
        rows = {f"f{index}": keys + view_index * len(TYPES) + index for index in range(len(TYPES))}
        rows |= {f"{ENTITIES[view_index]}_id": keys, "time": pd.Timestamp.now("UTC")}
        client.write_rows(applied.sources[name], pd.DataFrame(rows))
    manifest = client.create_manifest([f"{applied.views[name]}:*" for name in names])
    client.promote_manifest(deployment, manifest)
    return manifest


def open_genlock_read(client, deployment, manifest):
    reader = client.open_reader(deployment, manifest)

    def read_vectors(key_columns):
        return reader.get_vectors(dict(zip(KEY_NAMES, key_columns, strict=True))).to_numpy()

    return read_vectors


def create_valkey_read(port):
    """One MGET of packed rows, each with a generation tag and an event time, which it checks."""
    import redis

    client = redis.Redis("127.0.0.1", port)
    mget, mset = client.mget, client.mset
    if client.info("cluster")["cluster_enabled"]:
        # The hash tag puts an entity's rows in one slot, and the slots' commands are pipelined.
        cluster = redis.RedisCluster("127.0.0.1", port)
        mget, mset = cluster.mget_nonatomic, cluster.mset_nonatomic
    layout = struct.Struct("<iq6f2d2q")
    now_micros = time.time_ns() // 1000
    for view in range(len(ENTITIES)):
        values = range(view * len(TYPES), (view + 1) * len(TYPES))
        mset(
            {
                b"{%d:%d}%d" % (view % 4, key, view): layout.pack(
                    view, now_micros, *(key + v for v in values)
                )
                for key in range(KEY_COUNT)
            }
        )
    missing = (np.nan,) * len(TYPES)
    missing_row = layout.pack(-1, 0, *[0] * len(TYPES))
    row_dtype = np.dtype(
        [("tag", "<i4"), ("time", "<i8"), ("f", "<f4", 6), ("d", "<f8", 2), ("q", "<i8", 2)]
    )
    tags = np.arange(len(ENTITIES))[:, None]

    def decode_with_struct(rows, oldest_micros):
        values = []
        for view, row in enumerate(rows):
            fields = row and layout.unpack(row)
            assert not fields or fields[0] == view
            values += fields[2:] if fields and fields[1] >= oldest_micros else missing
        return np.array([values])

    def decode_with_numpy(rows, oldest_micros):
        data = b"".join([row or missing_row for row in rows])
        table = np.frombuffer(data, row_dtype).reshape(len(ENTITIES), -1)
        assert ((table["tag"] == tags) | (table["tag"] == -1)).all()
        values = np.concatenate([table["f"], table["d"], table["q"]], axis=2, dtype=float)
        values[table["time"] < oldest_micros] = np.nan
        return values.transpose(1, 0, 2).reshape(-1, len(OFFSETS))

    def read_vectors(key_columns):
        rows = mget(
            [
                b"{%d:%d}%d" % (view % 4, key, view)
                for view, keys in enumerate(key_columns * 2)
                for key in keys
            ]
        )
        decode = decode_with_struct if len(rows) == len(ENTITIES) else decode_with_numpy
        return decode(rows, time.time_ns() // 1000 - MAX_STALENESS_MICROS)

    return read_vectors


def measure_reads(read_vectors, vector_count, duration_seconds):
    """Returns each call's seconds, and their total CPU time. One key in 11 has no row."""
    generator = np.random.default_rng()
    seconds, cpu_seconds = [], 0.0
    shape = (max(3, 100 // vector_count), len(KEY_NAMES), vector_count)
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        keys = generator.integers(0, KEY_COUNT * 11 // 10, shape)
        calls, matrices = keys.tolist(), []
        start_cpu_seconds = time.process_time()
        for key_columns in calls:
            start_time = time.perf_counter()
            matrices.append(read_vectors(key_columns))
            seconds.append(time.perf_counter() - start_time)
        cpu_seconds += time.process_time() - start_cpu_seconds
        bases = np.where(keys < KEY_COUNT, keys, np.nan).transpose(0, 2, 1)
        expected = np.tile(bases, 2).repeat(len(TYPES), axis=2) + OFFSETS
        assert np.array_equal(matrices, expected, equal_nan=True)
    return seconds, cpu_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=2, help="for each system, size and round")
    parser.add_argument("--rounds", type=int, default=8, help="the first ones warm up the gateway")
    parser.add_argument("--vector-counts", type=int, nargs="+", default=[1, 100, 1000])
    parser.add_argument("--valkey-port", type=int, action="append", default=[])
    options = parser.parse_args()
    with genlock.connect() as client:
        manifest = create_deployment(client, "compare_valkey")
        reads = {"genlock": open_genlock_read(client, "compare_valkey", manifest)}
        reads |= {f"valkey:{port}": create_valkey_read(port) for port in options.valkey_port}
        for _ in range(options.rounds):
            for vector_count in options.vector_counts:
                for name, read_vectors in reads.items():
                    seconds, cpu = measure_reads(read_vectors, vector_count, options.seconds)
                    median, p99 = np.percentile(seconds, [50, 99]) * 1000
                    cpu *= 1000 / len(seconds)
                    figures = f"p50 {median:.3f} ms, p99 {p99:.3f} ms, CPU {cpu:.3f} ms"
                    print(f"{name:12} {vector_count:5} vectors: {figures}", flush=True)


if __name__ == "__main__":
    main()
