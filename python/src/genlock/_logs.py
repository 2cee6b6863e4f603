"""Feature logs, and the checks that a history node runs on them."""

import json
import os
from datetime import timedelta
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

from genlock._connection import Connection
from genlock._errors import create_argument_error
from genlock._idempotency_keys import resolve_idempotency_key
from genlock._status import format_duration

DEFAULT_QUERY_TIMEOUT = 60.0


async def get_history_location(connection: Connection, timeout: float) -> str:
    return str((await connection.call_http("/v1/history-node", None, timeout))["location"])


async def set_log_sample(
    connection: Connection, deployment: str, sample: float, timeout: float
) -> None:
    path = _create_path(deployment, "log")
    key = resolve_idempotency_key(None)
    await connection.call_http(path, {"sample": sample}, timeout, idempotency_key=key)


async def get_logged_reads(
    connection: Connection, deployment: str, request_id: str, timeout: float
) -> list[dict[str, Any]]:
    path = _create_path(deployment, "log/search")
    return list((await connection.call_http(path, {"request_id": request_id}, timeout))["reads"])


async def check_skew(
    connection: Connection, deployment: str, since: timedelta | str, timeout: float
) -> dict[str, Any]:
    path = _create_path(deployment, "skew", since=format_duration("since", since))
    return dict(await connection.call_http(path, None, timeout))


async def measure_drift(
    connection: Connection,
    deployment: str,
    since: timedelta | str,
    baseline: str | os.PathLike[str] | None,
    save_baseline: bool,
    timeout: float,
) -> dict[str, Any]:
    try:
        content = None if baseline is None else json.loads(Path(baseline).read_bytes())
    except (OSError, ValueError) as error:
        raise create_argument_error(f"cannot read baseline {baseline}: {error}") from error
    path = _create_path(deployment, "drift", since=format_duration("since", since))
    body = {"baseline": content, "save_baseline": save_baseline}
    return dict(await connection.call_http(path, body, timeout))


def _create_path(deployment: str, route: str, **parameters: str | None) -> str:
    return f"/v1/deployments/{quote(deployment, safe='')}/{route}?{urlencode(parameters)}"
