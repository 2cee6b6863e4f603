"""Splits a caller's rows into requests, and sends them."""

import hashlib
import re
import struct
from collections.abc import Iterator
from itertools import accumulate
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from genlock._columns import pack_column
from genlock._connection import Connection
from genlock._errors import GenlockError, add_retry_hint, create_argument_error
from genlock._idempotency_keys import resolve_idempotency_key
from genlock._inputs import Columns, convert_columns
from genlock._proto import feature_service_pb2 as messages

_WRITE_VALUE_COUNT = 200_000
_WRITE_BYTE_COUNT = 4 << 20
_NO_CREATED_MICROS = -(1 << 63)


class WriteResult(int):
    """The number of saved rows, as an ``int`` that also has the counts as attributes.

    Attributes:
        superseded_row_count: The rows that are not served, because they lost to a newer row of
            their key or are dated before a replace load, the retention or an erasure.
    """

    superseded_row_count: int = 0

    @property
    def row_count(self) -> int:
        return int(self)


def parse_source(source: str) -> tuple[str, int]:
    name = re.fullmatch(r"([^@]+)@([0-9]{1,9})", source)
    if name is None:
        raise create_argument_error(f"source is {source!r}; expected name@number")
    return name[1], int(name[2])


async def write_rows(
    connection: Connection,
    source: str,
    rows: Columns,
    revision: str | None,
    overwrite: bool,
    idempotency_key: str | None,
    timeout: float,
) -> WriteResult:
    name, generation = parse_source(source)
    template = messages.WriteRowsRequest(
        source=name, generation=generation, revision=revision, overwrite=overwrite
    )
    table = pa.table(convert_columns(rows))
    parts = list(_split_rows(table))
    key = resolve_idempotency_key(idempotency_key) if idempotency_key or overwrite else ""
    unhashed_key_index = 0
    method = "WriteKeyedRows" if idempotency_key else "WriteRows"
    tokens = [""] * len(parts)

    async def send_part(part: pa.Table, first_index: int, **fields: Any) -> Any:
        request = _create_request(template, part, fields)
        writes_rows = not (request.dry_run or request.prepare_correction)
        part_key = _derive_part_key(key, first_index, unhashed_key_index) if key else None
        try:
            return await connection.call(
                method, request, timeout, is_change=writes_rows, idempotency_key=part_key
            )
        except GenlockError as error:
            located = _locate_write_error(error, first_index, writes_rows)
            if key and (not request.dry_run or request.record_key):
                located = add_retry_hint(located, key)
            elif writes_rows:
                located = _add_keyless_hint(located, table)
            raise located from None

    first_indexes = list(accumulate((part.num_rows for part in parts[:-1]), initial=0))
    # The gateway validates one request as a whole, and resolves its ties. Several need a dry run.
    if len(parts) > 1:
        identities: list[bytes] = []
        event_identities: list[bytes] = []
        for part, first_index in zip(parts, first_indexes, strict=True):
            reply = await send_part(part, first_index, dry_run=True)
            identities += reply.row_identities
            event_identities += reply.event_identities
        is_selected = _select_rows(identities, overwrite)
        parts, first_indexes = _assign_rows(table, first_indexes, is_selected, event_identities)
        tokens = tokens[: len(parts)]
        if key:
            # The gateway records no key for an empty part, or a plain one with all created times.
            unhashed_key_index = next(
                (
                    index
                    for part, index in zip(parts, first_indexes, strict=True)
                    if (overwrite and part.num_rows) or _is_created_time_missing(part)
                ),
                0,
            )
            # Every part is recorded before any is written, so that a repeat changes none.
            for index, (part, first_index) in enumerate(zip(parts, first_indexes, strict=True)):
                if overwrite:
                    reply = await send_part(part, first_index, prepare_correction=True)
                    tokens[index] = reply.correction_token
                else:
                    await send_part(part, first_index, dry_run=True, record_key=True)
    result = WriteResult(table.num_rows)
    result.superseded_row_count = table.num_rows - sum(part.num_rows for part in parts)
    for part, first_index, token in zip(parts, first_indexes, tokens, strict=True):
        reply = await send_part(part, first_index, correction_token=token)
        result.superseded_row_count += reply.superseded_row_count
    return result


def _select_rows(identities: list[bytes], overwrite: bool) -> Any:
    """Returns a mask of the rows to send: the last of those that tie.

    Each request of a correction outranks the earlier ones, so it gets only each key's newest row.
    """
    if not overwrite:
        return ~pd.Index(identities).duplicated(keep="last")
    newest_by_key: dict[bytes, tuple[int, ...]] = {}
    for index, identity in enumerate(identities):
        event_micros, created_micros = struct.unpack_from(">qq", identity)
        # A row without a created time is created now, after those that state one.
        rank = (event_micros, created_micros == _NO_CREATED_MICROS, created_micros, index)
        newest_by_key[identity[16:]] = max(rank, newest_by_key.get(identity[16:], rank))
    return pd.RangeIndex(len(identities)).isin([rank[-1] for rank in newest_by_key.values()])


def _assign_rows(
    table: pa.Table, first_indexes: list[int], is_selected: Any, event_identities: list[bytes]
) -> tuple[list[pa.Table], list[int]]:
    """Splits the selected rows again, with an event's tied rows in the part of the first.

    Returns the parts, and for each the count of leading rows that the earlier parts contain.
    """
    group_indexes = (
        pd.Index(event_identities).factorize()[0] if event_identities else np.arange(table.num_rows)
    )
    order = np.argsort(group_indexes, kind="stable")
    sorted_groups = group_indexes[order]
    starts = np.unique(np.searchsorted(sorted_groups, sorted_groups[first_indexes]))
    row_indexes = [np.sort(rows[is_selected[rows]]) for rows in np.split(order, starts[1:])]
    # ``take`` joins all chunks of its input, so it gets only the range that it needs.
    parts = [
        table[rows[0] : rows[-1] + 1].take(rows - rows[0]) if len(rows) else table[:0]
        for rows in row_indexes
    ]
    return parts, order[starts].tolist()


def _add_keyless_hint(error: GenlockError, table: pa.Table) -> GenlockError:
    """Says how to repeat a write that has no key, since each key costs a commit in the registry."""
    if not error.is_retryable:
        return error
    hint = (
        "the call has no idempotency_key, so a repeat is a new write, which replaces later writes"
        " of equal event time; to avoid that, pass an idempotency_key on the first attempt too"
        if _is_created_time_missing(table)
        else "repeat the call with the same _created_time"
    )
    return GenlockError(error.code, f"{error.message}; {hint}")


def _is_created_time_missing(part: pa.Table) -> bool:
    has_column = "_created_time" in part.column_names
    return bool(part["_created_time"].null_count if has_column else part.num_rows)


def _derive_part_key(key: str, first_index: int, unhashed_key_index: int) -> str:
    """The part at ``unhashed_key_index`` has ``key`` itself, which other interfaces look up."""
    if first_index == unhashed_key_index:
        return key
    return hashlib.sha256(f"{first_index}:{key!r}".encode()).hexdigest()


def _split_rows(table: pa.Table) -> Iterator[pa.Table]:
    value_count = table.num_rows * table.num_columns
    if table.num_rows > 1 and (
        value_count > _WRITE_VALUE_COUNT or _measure_bytes(table) > _WRITE_BYTE_COUNT
    ):
        yield from _split_rows(table[: table.num_rows // 2])
        yield from _split_rows(table[table.num_rows // 2 :])
    else:
        yield table


def _measure_bytes(table: pa.Table) -> int:
    """Arrow keeps a bool in one bit, but a request has a byte for it."""
    bool_lists = [column for column in table.columns if column.type == pa.list_(pa.bool_())]
    return int(table.nbytes) + sum(len(pc.list_flatten(column)) for column in bool_lists)


def _create_request(
    template: messages.WriteRowsRequest, table: pa.Table, fields: dict[str, Any]
) -> messages.WriteRowsRequest:
    request = messages.WriteRowsRequest(row_count=table.num_rows, **fields)
    request.MergeFrom(template)
    for name, column in zip(table.column_names, table.columns, strict=True):
        pack_column(name, column.combine_chunks(), request.columns.add())
    return request


def _locate_write_error(error: GenlockError, first_index: int, writes_rows: bool) -> GenlockError:
    """Makes the row index in the message relative to the caller's rows."""
    message = re.sub(
        r"^rows\[(\d+)]", lambda row: f"rows[{first_index + int(row[1])}]", error.message
    )
    if first_index and writes_rows:
        message += f" (the first {first_index} rows are saved)"
    return GenlockError(error.code, message)
