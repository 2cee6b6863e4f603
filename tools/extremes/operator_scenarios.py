"""Scenarios with an operator's commands."""

import shutil
import subprocess
import time

from data_scenarios import create_filled_source
from definitions import draw_size
from episode import Episode
from gateway import RefusedError, ViolationError, format_now

BACKUP_TIMEOUT_SECONDS = 600
MAX_ERASED_KEYS = 100_000


def erase_many_keys(episode: Episode) -> None:
    try:
        erase_and_check_keys(episode)
    finally:
        if episode.random.random() < 0.7:
            episode.gateway.try_post("/v1/erasures/drop", {"before": format_now()})


def erase_and_check_keys(episode: Episode) -> None:
    source, view, row_count = create_filled_source(episode)
    entity = source.entities[0]
    # The rows of the shared entity also belong to other episodes, which expect to find them.
    first_index = 10**9 if entity["name"] == "shared" else 0
    for _ in episode.repeat(draw_size(episode.random, 12)):
        count = min(draw_size(episode.random, MAX_ERASED_KEYS), 15_000_000 // source.key_bytes)
        indexes = range(first_index, first_index + count)
        keys = {entity["name"]: [source.create_key(index)[entity["key"]] for index in indexes]}
        erasure = episode.gateway.post("/v1/erasures", {"keys": keys, "detach": True})
        first_index += count
    state = episode.wait_for_state(f"/v1/erasures/{erasure['epoch']}", {"RECORDED", "EXECUTED"})
    erased_count = 0 if entity["name"] == "shared" or state == "RECORDED" else first_index
    episode.check_read(source, view, row_count, is_complete=False, erased_count=erased_count)


def request_reshard(episode: Episode, path: str, shard_count: int) -> None:
    """Lowers a `shard_count` that exceeds a limit, in small steps."""
    try:
        episode.gateway.post(path, {"shard_count": shard_count})
    except RefusedError as error:
        if error.code != "LIMIT_EXCEEDED" or shard_count == 1:
            raise
        request_reshard(episode, path, shard_count * 9 // 10)


def reshard_keyspace(episode: Episode) -> None:
    source, view, row_count = create_filled_source(episode)
    names = {entity["name"] for entity in source.entities}
    keyspaces = episode.gateway.get("/v1/keyspaces")["keyspaces"]
    [keyspace_id] = [k["id"] for k in keyspaces if set(k["entities"]) == names]
    path = f"/v1/keyspaces/{keyspace_id}/reshard"
    request_reshard(episode, path, draw_size(episode.random, 2048))
    is_cancelled = episode.random.random() < 0.5
    for _ in episode.repeat(episode.random.randint(1, 5) if is_cancelled else 15):
        episode.check_read(source, view, row_count, is_complete=True)
        time.sleep(1)
    if is_cancelled:
        episode.gateway.post(path, {"cancel": True})


def inspect_cluster(episode: Episode) -> None:
    for path in ("status", "cluster", "history?limit=10000", "keyspaces", "erasures"):
        episode.gateway.get(f"/v1/{path}")


def back_up_cluster(episode: Episode) -> None:
    output_directory = episode.directory / episode.prefix
    url = f"http://127.0.0.1:{episode.gateway.port}"
    try:
        result = subprocess.run(
            [episode.command, "backup", f"--url={url}", f"--output={output_directory}"],
            capture_output=True,
            text=True,
            timeout=BACKUP_TIMEOUT_SECONDS,
        )
    except subprocess.TimeoutExpired as error:
        raise ViolationError(f"backup did not end within {BACKUP_TIMEOUT_SECONDS} s") from error
    finally:
        shutil.rmtree(output_directory, ignore_errors=True)
    outcome = ("backup", f"exit {result.returncode}" if result.returncode else "OK")
    episode.gateway.outcomes[outcome] += 1
    if result.returncode:
        episode.gateway.first_refusals.setdefault(outcome, result.stderr[-400:])
    if "INTERNAL" in result.stderr or "\tat " in result.stderr:
        raise ViolationError(f"backup failed: {result.stderr[-1000:]}")
