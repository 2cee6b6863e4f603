"""The cluster's status, its features, and the watches of promotions."""

import time
import warnings
from collections.abc import Sequence
from dataclasses import dataclass, fields
from datetime import datetime, timedelta
from typing import Any, Self
from urllib.parse import urlencode

from genlock._connection import Connection
from genlock._errors import GenlockError, create_argument_error

_POLL_SECONDS = 1.0
_REQUEST_TIMEOUT = 60.0


@dataclass(frozen=True)
class Watch:
    """The check of a promotion against the values that are read after it.

    Attributes:
        epoch: That of the promotion.
        state: WATCHING, PASSED, UNREAD, INCONCLUSIVE, ROLLING_BACK, ROLLED_BACK or
            ROLLBACK_REFUSED.
        finding: The counts of the feature with the most missing values; None while WATCHING.
        refusal: Why the gate has refused the rollback, or None.
    """

    epoch: int
    until: datetime
    max_missing_fraction: float
    state: str
    finding: str | None
    refusal: str | None

    @classmethod
    def from_reply(cls, reply: dict[str, Any]) -> Self:
        return cls(
            reply["epoch"],
            datetime.fromisoformat(reply["until"]),
            reply["max_missing_fraction"],
            "INCONCLUSIVE" if reply.get("inconclusive") else reply["state"],
            reply["finding"],
            reply["refusal"],
        )


@dataclass(frozen=True)
class Feature:
    """A feature of one view generation.

    Attributes:
        readers: The deployments that route it to an admitted manifest.
        view_byte_count: The derived columns of the whole view generation.
        source_byte_count: The rows of its source generation, which other views share.
        last_read: When a manifest with this feature was last read, or None if no read is known.
    """

    view: str
    generation: int
    name: str
    type: str
    unit: str | None
    owner: str | None
    description: str | None
    state: str
    readers: list[str]
    view_byte_count: int
    source_byte_count: int
    last_read: datetime | None

    @classmethod
    def from_reply(cls, reply: dict[str, Any]) -> Self:
        values = {field.name: reply[field.name] for field in fields(cls)}
        values["last_read"] = reply["last_read"] and datetime.fromisoformat(reply["last_read"])
        return cls(**values)


def format_duration(parameter: str, duration: timedelta | str | None) -> str | None:
    if duration is None or isinstance(duration, str):
        return duration
    if not isinstance(duration, timedelta):
        raise create_argument_error(
            f"{parameter} is {duration!r:.80}; expected a timedelta, or text such as '10m'"
        )
    return f"{duration // timedelta(milliseconds=1)}ms"


async def get_status(
    connection: Connection, selectors: dict[str, str | Sequence[str]], timeout: float
) -> dict[str, Any]:
    path = f"/v1/status?{urlencode(selectors, doseq=True)}"
    return dict(await connection.call_http(path, None, timeout))


async def wait_for_watch(connection: Connection, deployment: str, timeout: float | None) -> Watch:
    """A watch outlasts an outage, so this does too."""
    start_time = time.monotonic()
    epoch = None
    while True:
        try:
            status = await get_status(connection, {"deployment": deployment}, _REQUEST_TIMEOUT)
        except GenlockError as error:
            if epoch is None or not error.is_retryable:
                raise
        else:
            reply = status["deployments"][0]["watch"]
            if reply is None or epoch not in (None, reply["epoch"]):
                cause = "its last promotion had none, or another command has ended it"
                raise GenlockError("CONFLICT", f"deployment {deployment} has no watch: {cause}")
            epoch = reply["epoch"]
            if reply["state"] not in ("WATCHING", "ROLLING_BACK"):
                return Watch.from_reply(reply)
        if timeout is not None and time.monotonic() - start_time > timeout:
            raise GenlockError("TIMEOUT", f"the watch of {deployment} goes on after {timeout} s")
        await connection.sleep(_POLL_SECONDS)


async def list_features(
    connection: Connection, search: str | None, unused: timedelta | str | None, timeout: float
) -> list[Feature]:
    parameters = {"search": search, "unused": format_duration("unused", unused)}
    query = urlencode({name: text for name, text in parameters.items() if text is not None})
    reply = await connection.call_http(f"/v1/features?{query}", None, timeout)
    for warning in reply["warnings"]:
        warnings.warn(warning, stacklevel=2)
    return [Feature.from_reply(feature) for feature in reply["features"]]
