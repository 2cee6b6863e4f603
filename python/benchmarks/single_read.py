"""Times reads of one vector of 80 features into NumPy, and checks each answer.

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


def create_genlock_read(client, deployment):
    """Feature i of the vector is i plus the key of its view."""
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
    reader = client.open_reader(deployment, manifest)

    def read_vector(keys):
        entities = {name: [key] for name, key in zip(KEY_NAMES, keys, strict=True)}
        return reader.get_vectors(entities).to_numpy()[0]

    return read_vector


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

    def read_vector(keys):
        rows = mget([b"{%d:%d}%d" % (view % 4, key, view) for view, key in enumerate(keys * 2)])
        oldest_micros = time.time_ns() // 1000 - MAX_STALENESS_MICROS
        values = []
        for view, row in enumerate(rows):
            fields = row and layout.unpack(row)
            assert not fields or fields[0] == view
            values += fields[2:] if fields and fields[1] >= oldest_micros else missing
        return np.array(values)

    return read_vector


def measure_reads(read_vector, duration_seconds):
    """Returns the latency's median and p99, and the CPU time, in ms. One key in 11 has no row."""
    generator = np.random.default_rng()
    seconds, cpu_seconds = [], 0.0
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        keys = generator.integers(0, KEY_COUNT * 11 // 10, (100, len(KEY_NAMES)))
        vectors = []
        start_cpu_seconds = time.process_time()
        for vector_keys in keys.tolist():
            start_time = time.perf_counter()
            vectors.append(read_vector(vector_keys))
            seconds.append(time.perf_counter() - start_time)
        cpu_seconds += time.process_time() - start_cpu_seconds
        bases = np.tile(np.where(keys < KEY_COUNT, keys, np.nan), 2).repeat(len(TYPES), axis=1)
        assert np.array_equal(vectors, bases + OFFSETS, equal_nan=True)
    return np.array([*np.percentile(seconds, [50, 99]), cpu_seconds / len(seconds)]) * 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=5, help="for each system and round")
    parser.add_argument("--rounds", type=int, default=8, help="the first ones warm up the gateway")
    parser.add_argument("--valkey-port", type=int, action="append", default=[])
    options = parser.parse_args()
    with genlock.connect() as client:
        reads = {"genlock": create_genlock_read(client, "single_read")}
        reads |= {f"valkey:{port}": create_valkey_read(port) for port in options.valkey_port}
        for _ in range(options.rounds):
            for name, read_vector in reads.items():
                median, p99, cpu = measure_reads(read_vector, options.seconds)
                print(
                    f"{name:12} p50 {median:.3f} ms, p99 {p99:.3f} ms, CPU {cpu:.3f} ms", flush=True
                )


if __name__ == "__main__":
    main()
