"""Erases the rows of entity keys."""

import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from numbers import Integral

from genlock._connection import Connection
from genlock._errors import GenlockError, create_argument_error
from genlock._idempotency_keys import resolve_idempotency_key
from genlock._proto import feature_service_pb2 as messages

KeysByEntity = Mapping[str, Iterable[int | str]]

DEFAULT_ERASE_TIMEOUT = 900.0


@dataclass(frozen=True)
class Erasure:
    """A finished erasure.

    Attributes:
        epoch: Identifies it in ``genlock erasures list`` and in the history.
        time: Writes to its keys that are dated up to this are ignored.
        key_counts: The distinct keys, by entity.
    """

    epoch: int
    time: datetime
    key_counts: dict[str, int]


async def erase_keys(
    connection: Connection,
    keys: KeysByEntity,
    wait: bool,
    dry_run: bool,
    idempotency_key: str | None,
    timeout: float,
) -> Erasure:
    deadline = time.monotonic() + timeout
    request = messages.EraseKeysRequest(
        wait=wait, dry_run=dry_run, idempotency_key=resolve_idempotency_key(idempotency_key)
    )
    for entity, values in keys.items():
        if isinstance(values, str | bytes) or not isinstance(values, Iterable):
            raise create_argument_error(f"keys[{entity!r}] is {values!r:.80}; expected a list")
        request.keys[entity].keys.extend(_format_key(entity, value) for value in values)
    progress = ""
    while True:
        try:
            remaining_seconds = max(0.0, deadline - time.monotonic())
            reply = await connection.call(
                "EraseKeys", request, remaining_seconds, is_change=not dry_run
            )
        except GenlockError as error:
            raise GenlockError(error.code, error.message + progress) from None
        if not reply.pending_work:
            erasure_time = datetime.fromtimestamp(0, UTC) + timedelta(
                microseconds=reply.time_micros
            )
            return Erasure(reply.epoch, erasure_time, dict(reply.key_counts))
        progress = f" (the erasure at epoch {reply.epoch} waits for {reply.pending_work})"


def _format_key(entity: str, value: object) -> str:
    if isinstance(value, bool) or not isinstance(value, str | Integral):
        raise create_argument_error(
            f"keys[{entity!r}] has {value!r:.80}; expected a string or an integer"
        )
    # A member of an enum overrides __str__.
    return str.__str__(value) if isinstance(value, str) else str(int(value))
