"""Compares HTTP reads from Genlock and from Feast's server on Valkey, each on one processor.

Run it with a Python that has feast, redis-py and hiredis, and with valkey-server beside it.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pandas
import psutil
import requests
from read_load import (
    FEATURES,
    KEY_COUNT,
    VIEWS,
    VIEWS_PER_ENTITY,
    compute_row,
    get_feature_types,
    run_load,
)

GENLOCK = Path(__file__).resolve().parents[2] / "genlock"
PROGRAM_DIRECTORY = Path(sys.executable).parent
FEAST_CONFIGURATION = """
project: comparison
provider: local
registry: {{path: registry.db, cache_mode: thread, cache_ttl_seconds: 3600}}
online_store: {{type: redis, connection_string: "127.0.0.1:{port}"}}
entity_key_serialization_version: 3
"""


def create_columns(view: str) -> dict[str, list]:
    rows = [compute_row(view, key) for key in range(KEY_COUNT)]
    now = datetime.now(UTC)
    return {
        f"{VIEWS[view]}_id": list(range(KEY_COUNT)),
        "event_timestamp": [now - timedelta(milliseconds=37 * key) for key in range(KEY_COUNT)],
        **{name: [row[i] for row in rows] for i, name in enumerate(get_feature_types(view))},
    }


def post_json(url: str, body: dict) -> dict:
    response = requests.post(url, data=json.dumps(body, default=str), timeout=60)
    if not response.ok:
        raise RuntimeError(f"{url} returned {response.status_code}: {response.text}")
    return response.json()


def load_genlock(url: str) -> dict[str, str]:
    """Defines and fills the views, and returns the deployment and manifest that read them."""
    definitions = {
        "entities": [{"name": e, "key": f"{e}_id", "type": "int64"} for e in VIEWS_PER_ENTITY],
        "sources": [],
        "views": [],
    }
    for view, entity in VIEWS.items():
        fields = [{"name": name, "type": type_} for name, type_ in get_feature_types(view).items()]
        definitions["sources"].append(
            {
                "name": view,
                "entities": [entity],
                "timestamp_field": "event_timestamp",
                "initial_load": "none",
                "max_lag": "never",
                "columns": fields,
            }
        )
        definitions["views"].append(
            {"name": view, "source": view, "max_staleness": "1d", "features": fields}
        )
    post_json(f"{url}/v1/definitions", definitions)
    for view in VIEWS:
        post_json(
            f"{url}/feast/{view}/1/push", {"push_source_name": view, "df": create_columns(view)}
        )
    manifest = post_json(f"{url}/v1/manifests", {"features": [f"{view}@1:*" for view in VIEWS]})
    post_json(f"{url}/v1/promotions", {"deployments": {"eta": manifest["id"]}})
    return {"deployment": "eta", "manifest": manifest["id"]}


def start_genlock(stack: contextlib.ExitStack, directory: Path, port: int, cpu: int) -> list[int]:
    """Starts one node of each role, sized for one processor, and returns their process ids."""
    target = f"--data-dir={directory}"
    subprocess.run([GENLOCK, "--version"], check=True)  # Builds on all processors.
    stack.callback(subprocess.run, [GENLOCK, "cluster", "down", target])
    options = [target, f"--base-port={port}", "--registry-nodes=1", "--store-nodes=1"]
    subprocess.run(["taskset", "-c", str(cpu), GENLOCK, "cluster", "up", *options], check=True)
    status = subprocess.check_output([GENLOCK, "cluster", "status", target, "--json"])
    return [node["pid"] for node in json.loads(status)["nodes"]]


def load_feast(directory: Path) -> None:
    from feast import (
        Entity,
        FeatureService,
        FeatureStore,
        FeatureView,
        Field,
        FileSource,
        ValueType,
        types,
    )

    store = FeatureStore(str(directory))
    entities = {
        name: Entity(name=name, join_keys=[f"{name}_id"], value_type=ValueType.INT64)
        for name in VIEWS_PER_ENTITY
    }
    source = FileSource(name="unused", path="unused.parquet", timestamp_field="event_timestamp")
    store.apply(list(entities.values()))
    for view, entity in VIEWS.items():
        fields = {f"{entity}_id": "int64", **get_feature_types(view)}
        schema = [Field(name=name, dtype=getattr(types, t.title())) for name, t in fields.items()]
        store.apply(
            FeatureView(name=view, entities=[entities[entity]], schema=schema, source=source)
        )
        store.write_to_online_store(
            view, pandas.DataFrame(create_columns(view)), allow_registry_cache=False
        )
    store.apply(FeatureService(name="eta", features=store.list_feature_views()))


def start_feast(stack: contextlib.ExitStack, directory: Path, port: int) -> list[int]:
    """Starts Valkey and Feast's server with the settings that its tuning guide advises."""

    def start_process(program: str, arguments: str) -> int:
        process = subprocess.Popen(
            [PROGRAM_DIRECTORY / program, *arguments.split()],
            cwd=directory,
            stdout=subprocess.DEVNULL,
        )
        stack.callback(process.wait)
        stack.callback(process.terminate)
        return process.pid

    directory.mkdir()
    (directory / "feature_store.yaml").write_text(FEAST_CONFIGURATION.format(port=port + 1))
    valkey_pid = start_process("valkey-server", f"--bind 127.0.0.1 --port {port + 1} --save")
    load_feast(directory)
    # 2 x processors + 1 workers, which do not reload the registry during a run.
    server_pid = start_process(
        "feast",
        f"serve --port {port} --workers 3 --keep-alive-timeout 60 --registry_ttl_sec 3600"
        " --no-access-log",
    )
    for _ in range(120):
        with contextlib.suppress(requests.ConnectionError):
            requests.get(f"http://127.0.0.1:{port}/health", timeout=120).raise_for_status()
            return [valkey_pid, server_pid]
        time.sleep(1)
    raise TimeoutError(f"Feast's server does not listen on port {port}")


def list_processes(pids: list[int]) -> list[psutil.Process]:
    roots = [psutil.Process(pid) for pid in pids]
    return roots + [child for root in roots for child in root.children(recursive=True)]


def set_affinity(pids: list[int], cpus: set[int]) -> None:
    for process in list_processes(pids):
        for thread in process.threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cpus)


def measure_server(pids: list[int], url: str, fields: dict, batch: int, seconds: float) -> str:
    def get_cpu_seconds() -> float:
        return sum(sum(process.cpu_times()[:2]) for process in list_processes(pids))

    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds()
    correct_count, wrong_count = run_load(url, fields, batch, seconds)
    vector_count = correct_count * batch
    return (
        f"{vector_count / (time.monotonic() - start_time):8.0f} vectors/s"
        f"{vector_count / (get_cpu_seconds() - start_cpu_seconds):8.0f} per CPU second"
        f"{wrong_count:6} failed or wrong"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7700, help="the first of 202 ports")
    parser.add_argument("--cpu", type=int, default=0, help="the servers' processor")
    parser.add_argument("--seconds", type=int, default=15, help="the duration of each run")
    options = parser.parse_args()
    all_cpus = os.sched_getaffinity(0)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        genlock_pids = start_genlock(stack, directory / "genlock", options.base_port, options.cpu)
        set_affinity(genlock_pids, all_cpus)
        feast_pids = start_feast(stack, directory / "feast", options.base_port + 200)
        url = f"http://127.0.0.1:{options.base_port}"
        route = load_genlock(url)
        feast_url = f"http://127.0.0.1:{options.base_port + 200}/get-online-features"
        bound_url = f"{url}/feast/eta/{route['manifest']}/get-online-features"
        servers = {
            "Feast, feature list": (feast_pids, feast_url, {"features": FEATURES}),
            "Genlock, feature list": (genlock_pids, bound_url, {"features": FEATURES}),
            "Feast, feature service": (feast_pids, feast_url, {"feature_service": "eta"}),
            "Genlock, feature service": (genlock_pids, bound_url, {"feature_service": "eta"}),
            "Genlock, /v1/vectors": (genlock_pids, f"{url}/v1/vectors", route),
        }
        for server in servers.values():  # Warms up, with processors to spare for the JIT compiler.
            measure_server(*server, 1, options.seconds)
            measure_server(*server, 100, options.seconds / 2)
        set_affinity(genlock_pids + feast_pids, {options.cpu})
        os.sched_setaffinity(0, all_cpus - {options.cpu})
        for batch in (1, 1, 1, 100, 100, 100):
            for name, server in servers.items():
                result = measure_server(*server, batch, options.seconds)
                print(f"{name:24} {batch:3} per request {result}", flush=True)


if __name__ == "__main__":
    main()
