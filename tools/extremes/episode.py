"""The objects that one scenario creates, and the steps that scenarios share."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from definitions import Source, draw_size
from gateway import Gateway, Json, RefusedError, ViolationError

MAX_BODY_BYTES = 16_000_000
MAX_READ_ROWS = 65_536
MAX_READ_VALUES = 1_000_000
# A costly backfill may take hours, so a scenario goes on without it after this time.
WAIT_SECONDS = 15


class Episode:
    """One run of a scenario. All its names start with `prefix`."""

    def __init__(
        self, gateway: Gateway, seed: str, prefix: str, command: str, directory: Path, end: float
    ) -> None:
        self.gateway = gateway
        self.random = Random(seed)
        self.prefix = prefix
        self.command = command
        self.directory = directory
        self.end = end
        self.deployments: set[str] = set()
        self.source_paths: set[str] = set()
        self.view_paths: set[str] = set()

    def repeat(self, count: int, seconds: float = 30) -> Iterator[int]:
        """Yields up to `count` indexes, until `seconds` have passed or the run has ended."""
        deadline = min(self.end, time.monotonic() + seconds)
        for index in range(count):
            if index and time.monotonic() > deadline:
                return
            yield index

    def apply(self, source: Source, views: list[Json]) -> list[Json]:
        """Returns the `name` and `generation` of each view. Halves views that exceed a limit."""
        body = {"entities": source.entities, "sources": [source.to_definition()], "views": views}
        if self.random.random() < 0.2:
            self.gateway.try_post("/v1/plans", body)
        try:
            reply = self.gateway.post("/v1/definitions", body)
        except RefusedError as error:
            if error.code != "LIMIT_EXCEEDED":
                raise
            if source.description:
                source.description = ""
                return self.apply(source, views)
            if any(len(view["features"]) > len(views) for view in views):
                return self.apply(source, [halve_features(view) for view in views])
            if len(views) > 1:
                return self.apply(source, views[: len(views) // 2])
            raise
        source.generation = reply["sources"][0]["generation"]
        self.source_paths.add(source.get_path())
        self.view_paths.update(get_view_path(view) for view in reply["views"])
        return list(reply["views"])

    def wait_for_state(self, path: str, pending_states: set[str]) -> str:
        """Returns the first state that is not pending, or the last one after `WAIT_SECONDS`."""
        for _ in self.repeat(1000, WAIT_SECONDS):
            state = str(self.gateway.get(path)["state"])
            if state not in pending_states:
                break
            time.sleep(0.2)
        return state

    def wait_for_backfill(self, view: Json) -> bool:
        return self.wait_for_state(get_view_path(view), {"BACKFILLING"}) == "READY"

    def draw_batch(
        self, source: Source, first_index: int, payload_bytes: int, max_rows: int
    ) -> list[Json]:
        """Returns consecutive rows for one request, which may fill the largest body."""
        seed = self.random.random()
        sample = source.draw_rows(Random(seed), range(1), payload_bytes)
        body_bytes = self.random.choice([MAX_BODY_BYTES, MAX_BODY_BYTES // 4, MAX_BODY_BYTES // 16])
        count = min(max_rows, max(1, body_bytes // (len(json.dumps(sample)) + 16)))
        indexes = range(first_index, first_index + count)
        return source.draw_rows(Random(seed), indexes, payload_bytes)

    def check_read(
        self, source: Source, view: Json, row_count: int, is_complete: bool, erased_count: int = 0
    ) -> None:
        """Reads keys below `row_count`, of which those below `erased_count` must have no row.

        If `is_complete`, each of the others must have its row.
        """
        feature_count = len(self.gateway.get(get_view_path(view))["definition"]["features"])
        key_bytes = len(json.dumps(source.create_key(row_count)))
        limit = min(MAX_READ_ROWS, MAX_READ_VALUES // feature_count, MAX_BODY_BYTES // key_bytes)
        indexes = [self.random.randrange(row_count) for _ in range(draw_size(self.random, limit))]
        entities = [source.create_key(index) for index in indexes]
        reply = self.gateway.try_post(f"{get_view_path(view)}/vectors", {"entities": entities})
        if reply is None:
            return
        allowed_statuses = {"TRANSFORM_ERROR"} | (set() if is_complete else {"NOT_FOUND", "STALE"})
        for index, vector in zip(indexes, reply["vectors"], strict=True):
            value, status = vector["values"][0], vector["statuses"][0]
            is_expected = value == index or status in allowed_statuses
            if not (status == "NOT_FOUND" if index < erased_count else is_expected):
                raise ViolationError(f"key {index} of {view['name']} has {status} value {value}")

    def clean_up(self) -> None:
        """Removes what the episode created, unless the run has ended."""
        for paths in (
            [f"/v1/deployments/{name}/delete" for name in self.deployments],
            [f"{path}/retire" for path in self.view_paths],
            [f"{path}/retire" for path in self.source_paths],
        ):
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(self._force_removal, sorted(paths)))
        self.gateway.try_post("/v1/gc")

    def _force_removal(self, path: str) -> None:
        if time.monotonic() < self.end:
            self.gateway.try_post(path, {"force": True})


def halve_features(view: Json) -> Json:
    return {**view, "features": view["features"][: (len(view["features"]) + 1) // 2]}


def get_view_path(view: Json) -> str:
    return f"/v1/views/{view['name']}/generations/{view['generation']}"
