"""The logic of each operation, without I/O, so that the blocking and asyncio clients share it.

An operation is a generator. It yields each ``Call``, receives its response or its
``GenlockError``, and returns the result.
"""

import re
import time
from collections.abc import Generator, Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias, TypeVar

import pandas as pd
import pyarrow as pa

from genlock._batch import BatchLayout, FeatureBatch
from genlock._columns import Columns, convert_columns, pack_column
from genlock._connection import Connection
from genlock._errors import GenlockError, create_argument_error
from genlock._manifest import Manifest
from genlock._proto import feature_service_pb2 as messages

DEFAULT_READ_TIMEOUT = 5.0
DEFAULT_TIMEOUT = 60.0

_WRITE_VALUE_COUNT = 200_000
_WRITE_BYTE_COUNT = 4 << 20


class Call(NamedTuple):
    method: Any
    request: Any
    timeout: float
    is_change: bool = False


Result = TypeVar("Result")
Operation: TypeAlias = Generator[Call, Any, Result]


class ReadPlan:
    """The operations of one reader."""

    def __init__(
        self,
        connection: Connection,
        reader_id: messages.ReaderId,
        description: messages.DescribeReaderResponse,
    ) -> None:
        self._connection = connection
        self._reader_id = reader_id
        self.key_names = tuple(key.name for key in description.keys)
        self.layout = BatchLayout(description)

    def get_vectors(self, entities: Columns, timeout: float) -> Operation[FeatureBatch]:
        deadline = time.monotonic() + timeout
        request = messages.GetVectorsRequest(reader=self._reader_id)
        index = entities.index if isinstance(entities, pd.DataFrame) else None
        # A manifest whose views are all global has no keys.
        vector_count = 1 if index is None else len(index)
        for name, array in convert_columns(entities, self.key_names).items():
            pack_column(name, array, request.keys.add())
            vector_count = len(array)
        request.vector_count = vector_count
        while (send_time := time.monotonic()) < deadline:
            response = yield Call(self._connection.get_vectors, request, deadline - send_time)
            batch = FeatureBatch(self.layout, response, vector_count, index)
            # After its lease, a response may be from a route that has been revoked.
            if time.monotonic() - send_time < response.lease_micros / 1e6:
                return batch
        raise GenlockError("TIMEOUT", f"no response arrived within its lease in {timeout} s")

    def get_active_manifest_id(self, timeout: float) -> Operation[str | None]:
        request = messages.DescribeReaderRequest(reader=self._reader_id)
        description = yield Call(self._connection.describe_reader, request, timeout)
        return description.active_manifest_id or None


def open_reader(
    connection: Connection,
    deployment: str,
    manifest: Manifest,
    features: Sequence[str] | None,
    timeout: float,
) -> Operation[ReadPlan]:
    if not isinstance(manifest, Manifest):
        raise create_argument_error(f"manifest is {manifest!r:.80}; expected Manifest.read(path)")
    if features is not None and (isinstance(features, str) or not features):
        raise create_argument_error(f"features is {features!r}; expected a non-empty list of names")
    reader_id = messages.ReaderId(deployment=deployment, manifest_id=manifest.id, features=features)
    request = messages.DescribeReaderRequest(reader=reader_id, manifest_json=manifest.json_text)
    description = yield Call(connection.describe_reader, request, timeout)
    return ReadPlan(connection, reader_id, description)


def write_rows(
    connection: Connection, source: str, rows: Columns, revision: str | None, timeout: float
) -> Operation[int]:
    name = re.fullmatch(r"([^@]+)@([0-9]{1,9})", source)
    if name is None:
        raise create_argument_error(f"source is {source!r}; expected name@number")
    template = messages.WriteRowsRequest(source=name[1], generation=int(name[2]), revision=revision)
    table = pa.table(convert_columns(rows))
    requests = list(_split_rows(template, table))
    # A single request is validated as a whole by the gateway. Several are validated first.
    for dry_run in (True, False) if len(requests) > 1 else (False,):
        first_index = 0
        for request in requests:
            request.dry_run = dry_run
            try:
                yield Call(connection.write_rows, request, timeout, is_change=not dry_run)
            except GenlockError as error:
                raise _locate_write_error(error, first_index, dry_run) from None
            first_index += request.row_count
    return int(table.num_rows)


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
