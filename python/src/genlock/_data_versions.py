"""Lists and rolls back the data versions of a source generation."""

import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from genlock._connection import Connection
from genlock._errors import GenlockError, add_retry_hint, create_argument_error
from genlock._idempotency_keys import resolve_idempotency_key
from genlock._proto import feature_service_pb2 as messages
from genlock._writes import parse_source

DEFAULT_ROLLBACK_TIMEOUT = 900.0


@dataclass(frozen=True)
class DataVersion:
    """One set of rows of a source generation. Version 0 has no load, so its other fields are None.

    Attributes:
        state: LOADING, MERGING, SWITCHING, SERVED or ARCHIVED.
        time: When its load began.
        files: The first few of its files.
        expires_at: The end of an ARCHIVED version's rollback window.
    """

    version: int
    state: str
    time: datetime | None
    caller: str | None
    files: list[str]
    row_count: int | None
    as_of: datetime | None
    expires_at: datetime | None


@dataclass(frozen=True)
class SourceRollback:
    """A finished rollback of data.

    Attributes:
        versions: The restored version of each changed generation, by ``source@N``.
        warnings: For example, the gaps that the undone load had ended.
    """

    versions: dict[str, int]
    warnings: list[str]


async def list_data_versions(
    connection: Connection, source: str, timeout: float
) -> list[DataVersion]:
    name, generation = parse_source(source)
    request = messages.ListDataVersionsRequest(source=name, generation=generation)
    reply = await connection.call("ListDataVersions", request, timeout)
    return [
        DataVersion(
            version=entry.version,
            state=entry.state,
            time=_find_time(entry, "time_micros"),
            caller=entry.caller if entry.HasField("caller") else None,
            files=list(entry.files),
            row_count=entry.row_count if entry.HasField("row_count") else None,
            as_of=_find_time(entry, "as_of_micros"),
            expires_at=_find_time(entry, "expires_at_micros"),
        )
        for entry in reply.versions
    ]


async def roll_back_source(
    connection: Connection,
    source: str,
    to: int | None,
    dry_run: bool,
    idempotency_key: str | None,
    timeout: float,
) -> SourceRollback:
    deadline = time.monotonic() + timeout
    name, generation = parse_source(source)
    if to is not None and (not isinstance(to, int) or not 0 <= to < 2**31):
        raise create_argument_error(f"to is {to!r:.80}; expected the number of a data version")
    request = messages.RollBackSourceRequest(
        source=name,
        generation=generation,
        to=to,
        dry_run=dry_run,
        idempotency_key=resolve_idempotency_key(idempotency_key),
    )
    while True:
        remaining_seconds = max(0.0, deadline - time.monotonic())
        try:
            reply = await connection.call(
                "RollBackSource", request, remaining_seconds, is_change=not dry_run
            )
        except GenlockError as error:
            raise (error if dry_run else add_retry_hint(error, request.idempotency_key)) from None
        if reply.served or dry_run:
            return SourceRollback(dict(reply.versions), list(reply.warnings))


def _find_time(entry: messages.ListDataVersionsResponse.Version, field: str) -> datetime | None:
    if not entry.HasField(field):
        return None
    return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=getattr(entry, field))
