"""Splits a caller's rows into requests, and sends them."""

import re
from collections.abc import Iterator

import pyarrow as pa

from genlock._columns import Columns, convert_columns, pack_column
from genlock._connection import Connection
from genlock._errors import GenlockError, create_argument_error
from genlock._proto import feature_service_pb2 as messages

_WRITE_VALUE_COUNT = 200_000
_WRITE_BYTE_COUNT = 4 << 20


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


async def write_rows(
    connection: Connection,
    source: str,
    rows: Columns,
    revision: str | None,
    overwrite: bool,
    timeout: float,
) -> WriteResult:
    name = re.fullmatch(r"([^@]+)@([0-9]{1,9})", source)
    if name is None:
        raise create_argument_error(f"source is {source!r}; expected name@number")
    template = messages.WriteRowsRequest(
        source=name[1], generation=int(name[2]), revision=revision, overwrite=overwrite
    )
    table = pa.table(convert_columns(rows))
    requests = list(_split_rows(template, table))
    result = WriteResult(table.num_rows)
    # A single request is validated as a whole by the gateway. Several are validated first.
    for dry_run in (True, False) if len(requests) > 1 else (False,):
        first_index = 0
        for request in requests:
            request.dry_run = dry_run
            try:
                reply = await connection.call("WriteRows", request, timeout, is_change=not dry_run)
            except GenlockError as error:
                raise _locate_write_error(error, first_index, dry_run) from None
            first_index += request.row_count
            result.superseded_row_count += reply.superseded_row_count
    return result


def _split_rows(
    template: messages.WriteRowsRequest, table: pa.Table
) -> Iterator[messages.WriteRowsRequest]:
    value_count = table.num_rows * table.num_columns
    if table.num_rows > 1 and (
        value_count > _WRITE_VALUE_COUNT or table.nbytes > _WRITE_BYTE_COUNT
    ):
        yield from _split_rows(template, table[: table.num_rows // 2])
        yield from _split_rows(template, table[table.num_rows // 2 :])
        return
    request = messages.WriteRowsRequest(row_count=table.num_rows)
    request.MergeFrom(template)
    for name, column in zip(table.column_names, table.columns, strict=True):
        pack_column(name, column.combine_chunks(), request.columns.add())
    yield request


def _locate_write_error(error: GenlockError, first_index: int, dry_run: bool) -> GenlockError:
    """Makes the row index in the message relative to the caller's rows."""
    message = re.sub(
        r"^rows\[(\d+)]", lambda row: f"rows[{first_index + int(row[1])}]", error.message
    )
    if first_index and not dry_run:
        message += f" (the first {first_index} rows are saved)"
    return GenlockError(error.code, message)
