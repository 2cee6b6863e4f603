"""Applies definitions and changes routes, through the gateway's HTTP API."""

import json
import os
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, Literal, TypeAlias

from genlock._connection import Connection
from genlock._errors import GenlockError, add_retry_hint, create_argument_error
from genlock._idempotency_keys import resolve_idempotency_key
from genlock._manifest import Manifest
from genlock._status import format_duration

DEFAULT_APPLY_TIMEOUT = 900.0
_POLL_SECONDS = 0.2
_MAX_WAIT_SECONDS = 3600.0
_SUFFIXES = {".yaml", ".yml", ".json"}

_Path: TypeAlias = str | os.PathLike[str]
Definitions: TypeAlias = _Path | Sequence[_Path] | Mapping[str, Any]


@dataclass(frozen=True)
class DefinitionsResult:
    """The generations that definitions resolve to.

    Attributes:
        sources: ``name@N`` for each source name.
        views: ``name@N`` for each view name.
        created: Those of them that are new.
        details: The reply of ``POST /v1/definitions``, with the changes and dependent views.
    """

    epoch: int
    sources: dict[str, str]
    views: dict[str, str]
    created: list[str]
    details: dict[str, Any]


@dataclass(frozen=True)
class Rollout:
    """A change of routes.

    Attributes:
        active_manifest_ids: For each deployment that changed; None if it has no active manifest.
        warnings: For example, what a promotion left unchanged, or which watch the change ended.
        active_models: For each deployment that changed, its model version, or None.
    """

    epoch: int
    active_manifest_ids: dict[str, str | None]
    warnings: tuple[str, ...] = ()
    active_models: dict[str, str | None] = field(default_factory=dict)


@dataclass(frozen=True)
class ActiveModel:
    """What a deployment's servers should run.

    Attributes:
        manifest_id: None if the deployment has no active manifest.
        version: The one that was promoted with that manifest, or None if none was named.
    """

    manifest_id: str | None
    version: str | None


@dataclass(frozen=True)
class ChangeOptions:
    dry_run: bool
    idempotency_key: str | None
    timeout: float


async def plan_definitions(
    connection: Connection, definitions: Definitions, timeout: float
) -> DefinitionsResult:
    body = {"files": _read_files(definitions)}
    return _create_result(await connection.call_http("/v1/plans", body, timeout))


async def apply_definitions(
    connection: Connection, definitions: Definitions, wait: bool, options: ChangeOptions
) -> DefinitionsResult:
    deadline = time.monotonic() + options.timeout
    body = {"files": _read_files(definitions)}
    reply = await _send_change(connection, "/v1/definitions", body, options)
    if wait and not options.dry_run:
        for view in reply["views"]:
            while view["state"] != "READY":
                view["state"] = await _poll_state(connection, view, deadline)
    return _create_result(reply)


async def create_manifest(
    connection: Connection, features: Sequence[str], allow_differences: bool, timeout: float
) -> Manifest:
    names = [features] if isinstance(features, str) else list(features)
    body = {"features": names, "allow_differences": allow_differences}
    reply = await connection.call_http("/v1/manifests", body, timeout)
    return Manifest.from_json(json.dumps(reply, indent=2) + "\n")


async def route_manifest(
    connection: Connection,
    path: str,
    deployment: str,
    manifest: Manifest,
    fields: dict[str, Any],
    options: ChangeOptions,
) -> Rollout:
    """Except in a dry run, registers the manifest first, as it may come from another cluster."""
    if not isinstance(manifest, Manifest):
        raise create_argument_error(f"manifest is {manifest!r:.80}; expected a Manifest")
    manifest_id = manifest.id
    if not options.dry_run:
        document = {"manifest": json.loads(manifest.json_text)}
        manifest_id = (await connection.call_http("/v1/manifests", document, options.timeout))["id"]
    body = {"deployments": {deployment: manifest_id}, **fields}
    try:
        return await change_routes(connection, path, body, options)
    except GenlockError as error:
        if not options.dry_run or error.code != "NOT_FOUND":
            raise
    manifests = [json.loads(manifest.json_text)]
    return await change_routes(connection, path, {**body, "manifests": manifests}, options)


async def change_routes(
    connection: Connection, path: str, body: dict[str, Any], options: ChangeOptions
) -> Rollout:
    """Waits for a generation that is behind, but only so long that the refusal still arrives."""
    wait_seconds = max(0.0, min(_MAX_WAIT_SECONDS, options.timeout / 3))
    path += f"?timeout={round(wait_seconds * 1000)}ms"
    reply = await _send_change(connection, path, body, options)
    manifest_ids = {entry["name"]: entry["active_manifest"] for entry in reply["deployments"]}
    models = {entry["name"]: entry.get("active_model") for entry in reply["deployments"]}
    return Rollout(reply["epoch"], manifest_ids, tuple(reply["warnings"]), models)


def create_promotion_fields(
    min_coverage: float | None, watch: timedelta | str | None, max_missing_fraction: float | None
) -> dict[str, Any]:
    return {
        "min_coverage": min_coverage,
        "watch": format_duration("watch", watch),
        "max_missing_fraction": max_missing_fraction,
    }


async def declare_complete(
    connection: Connection,
    sources: str | Sequence[str],
    since: datetime | Literal["beginning"] | None,
    until: datetime | None,
    reason: str,
    options: ChangeOptions,
) -> int:
    if until is not None and (not isinstance(until, datetime) or until.tzinfo is None):
        raise create_argument_error(f"until is {until!r:.80}; expected a datetime with a time zone")
    if since not in (None, "beginning") and (not isinstance(since, datetime) or not since.tzinfo):
        raise create_argument_error(
            f"since is {since!r:.80}; expected a datetime with a time zone, or 'beginning'"
        )
    body = {
        "sources": [sources] if isinstance(sources, str) else list(sources),
        "since": since.isoformat() if isinstance(since, datetime) else since,
        "until": "now" if until is None else until.isoformat(),
        "reason": reason,
    }
    reply = await _send_change(connection, "/v1/sources/declare-complete", body, options)
    return int(reply["epoch"])


async def _send_change(
    connection: Connection, path: str, body: dict[str, Any], options: ChangeOptions
) -> Any:
    key = resolve_idempotency_key(options.idempotency_key)
    try:
        if options.dry_run:
            path += "&dry_run=true" if "?" in path else "?dry_run=true"
        return await connection.call_http(path, body, options.timeout, idempotency_key=key)
    except GenlockError as error:
        raise (error if options.dry_run else add_retry_hint(error, key)) from None


async def _poll_state(connection: Connection, view: dict[str, Any], deadline: float) -> str:
    """Raises if the view cannot become READY by itself. A backfill outlasts an outage."""
    name = _format_generation(view)
    if time.monotonic() + _POLL_SECONDS >= deadline:
        raise GenlockError("TIMEOUT", f"{name} is registered, and its backfill is still running")
    await connection.sleep(_POLL_SECONDS)
    path = f"/v1/views/{view['name']}/generations/{view['generation']}"
    try:
        current = await connection.call_http(path, None, deadline - time.monotonic())
    except GenlockError as error:
        if error.is_retryable:
            return "BACKFILLING"
        raise
    if current["state"] == "BACKFILLING" and current["needed_load"]:
        message = f"{name} is registered, and needs: genlock load {current['needed_load']} FILE..."
        raise GenlockError("GENERATION_NOT_READY", message)
    if current["state"] not in ("BACKFILLING", "READY"):
        message = f"{name} is {current['state']}; 'genlock status' shows the cause"
        raise GenlockError("GENERATION_NOT_MAINTAINED", message)
    return str(current["state"])


def _format_generation(entry: dict[str, Any]) -> str:
    return f"{entry['name']}@{entry['generation']}"


def _create_result(reply: dict[str, Any]) -> DefinitionsResult:
    sources, views = reply["sources"], reply["views"]
    return DefinitionsResult(
        reply["epoch"],
        {source["name"]: _format_generation(source) for source in sources},
        {view["name"]: _format_generation(view) for view in views},
        [_format_generation(entry) for entry in sources + views if entry["created"]],
        reply,
    )


def _read_files(definitions: Definitions) -> list[dict[str, str]]:
    try:
        if isinstance(definitions, Mapping):
            return [{"name": "definitions", "text": json.dumps(dict(definitions))}]
        paths = [definitions] if isinstance(definitions, str | os.PathLike) else definitions
        files = {file.resolve(): file for path in paths for file in _find_files(Path(path))}
    except (OSError, TypeError) as error:
        raise create_argument_error(f"cannot read definitions: {error}") from error
    return [{"name": str(file), "text": _read_text(file)} for file in files.values()]


def _read_text(file: Path) -> str:
    try:
        return file.read_text(encoding="utf-8-sig")
    except (OSError, UnicodeError) as error:
        raise create_argument_error(f"cannot read {file}: {error}") from error


def _find_files(path: Path) -> list[Path]:
    if not path.is_dir():
        return [path]
    files = _search_directory(path)
    if not files:
        raise create_argument_error(f"directory {path} has no .yaml, .yml or .json file")
    return files


def _search_directory(directory: Path) -> list[Path]:
    files = []
    for entry in sorted(directory.iterdir()):
        if entry.name.startswith("."):
            continue
        if entry.is_dir():
            files += _search_directory(entry)
        elif entry.suffix.lower() in _SUFFIXES:
            files.append(entry)
    return files
