"""The data of the server comparison, and a closed-loop HTTP load that checks every value."""

import asyncio
import functools
import itertools
import json
import multiprocessing
import random
import time
from concurrent.futures import ProcessPoolExecutor
from urllib.parse import urlsplit

import numpy

# One deployment of the reference workload: 8 views of 10 features, on 4 entities.
VIEWS_PER_ENTITY = {"customer": 3, "courier": 2, "restaurant": 2, "zone": 1}
VIEWS = {f"{name}_{i}": name for name, count in VIEWS_PER_ENTITY.items() for i in range(count)}
KEY_COUNT = 5000
PROCESS_COUNT = 4
CONNECTIONS_PER_PROCESS = 8


def get_feature_types(view: str) -> dict[str, str]:
    is_odd = list(VIEWS).index(view) % 2 == 1
    types = ["float32"] * 6 + ["float64", "int64"]
    types += ["float64", "bool"] if is_odd else ["int64", "string"]
    return {f"feature_{index}": name for index, name in enumerate(types)}


@functools.cache
def compute_row(view: str, key: int) -> list:
    """Returns the values of a key. Keys from KEY_COUNT on have no row."""
    generator = random.Random(f"{view}/{key}")
    create_value = {
        "float32": lambda: float(numpy.float32(generator.uniform(0, 1000))),
        "float64": lambda: generator.uniform(0, 1000),
        "int64": lambda: generator.randrange(100_000),
        "bool": lambda: generator.random() < 0.5,
        "string": lambda: f"category-{generator.randrange(100)}",
    }
    # Only floats are null, because pandas would convert another column with nulls to floats.
    return [
        None
        if key >= KEY_COUNT or (name.startswith("float") and generator.random() < 0.04)
        else create_value[name]()
        for name in get_feature_types(view).values()
    ]


FEATURES = [f"{view}:{name}" for view in VIEWS for name in get_feature_types(view)]
FULL_NAMES = [feature.replace(":", "__") for feature in FEATURES]
CUMULATIVE_WEIGHTS = list(itertools.accumulate(rank**-0.7 for rank in range(1, KEY_COUNT + 1)))


def sample_keys(vector_count: int) -> dict[str, list[int]]:
    """Draws Zipf-distributed keys, of which 1% are unknown."""
    return {
        f"{entity}_id": [
            KEY_COUNT if random.random() < 0.01 else key
            for key in random.choices(
                range(KEY_COUNT), cum_weights=CUMULATIVE_WEIGHTS, k=vector_count
            )
        ]
        for entity in VIEWS_PER_ENTITY
    }


def create_body(keys: dict[str, list[int]], fields: dict) -> str:
    """Adds keys to `fields`: as rows for /v1/vectors, and as columns for Feast's protocol."""
    if "deployment" not in fields:
        return json.dumps({**fields, "full_feature_names": True, "entities": keys})
    rows = [dict(zip(keys, row, strict=True)) for row in zip(*keys.values(), strict=True)]
    return json.dumps({**fields, "entities": rows})


def is_correct(keys: dict[str, list[int]], reply: dict) -> bool:
    expected = [
        [
            value
            for view, entity in VIEWS.items()
            for value in compute_row(view, keys[f"{entity}_id"][i])
        ]
        for i in range(len(keys["zone_id"]))
    ]
    if "vectors" in reply:
        # This API prints a float32 in its shortest form.
        return len(expected) == len(reply["vectors"]) and all(
            left == right or (None not in (left, right) and abs(left - right) <= abs(left) * 2**-24)
            for row, vector in zip(expected, reply["vectors"], strict=True)
            for left, right in zip(row, vector["values"], strict=True)
        )
    columns = dict(zip(reply["metadata"]["feature_names"], reply["results"], strict=True))
    rows = zip(*(columns[name]["values"] for name in FULL_NAMES), strict=True)
    return [list(row) for row in rows] == expected


async def run_connection(url: str, fields: dict, vector_count: int, deadline: float):
    """Returns the numbers of correct and of failed or wrong responses."""
    target = urlsplit(url)
    reader, writer = await asyncio.open_connection(target.hostname, target.port, limit=1 << 20)
    counts = [0, 0]
    while time.monotonic() < deadline:
        keys = sample_keys(vector_count)
        body = create_body(keys, fields)
        writer.write(
            f"POST {target.path} HTTP/1.1\r\nHost: {target.netloc}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        reply = await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0]))
        correct = head.startswith(b"http/1.1 200") and is_correct(keys, json.loads(reply))
        counts[0 if correct else 1] += 1
    writer.close()
    return counts


def run_process(url: str, fields: dict, vector_count: int, deadline: float):
    async def run_connections():
        return await asyncio.gather(
            *(
                run_connection(url, fields, vector_count, deadline)
                for _ in range(CONNECTIONS_PER_PROCESS)
            )
        )

    return asyncio.run(run_connections())


def run_load(url: str, fields: dict, vector_count: int, seconds: float) -> tuple[int, int]:
    """Returns the numbers of correct and of failed or wrong responses."""
    for view, key in itertools.product(VIEWS, range(KEY_COUNT + 1)):
        compute_row(view, key)  # The forked processes inherit the cache.
    arguments = (url, fields, vector_count, time.monotonic() + seconds)
    with ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("fork")) as pool:
        futures = [pool.submit(run_process, *arguments) for _ in range(PROCESS_COUNT)]
        counts = [count for future in futures for count in future.result()]
    return sum(count[0] for count in counts), sum(count[1] for count in counts)
