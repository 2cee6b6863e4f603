"""The asyncio client, which the blocking client also runs. That one documents the methods."""

import os
import time
from collections.abc import Sequence
from typing import Self

import pandas as pd

from genlock._batch import BatchLayout, FeatureBatch
from genlock._columns import pack_column
from genlock._connection import Connection
from genlock._data_versions import (
    DEFAULT_ROLLBACK_TIMEOUT,
    DataVersion,
    SourceRollback,
    list_data_versions,
    roll_back_source,
)
from genlock._erasure import DEFAULT_ERASE_TIMEOUT, Erasure, KeysByEntity, erase_keys
from genlock._errors import GenlockError, create_argument_error
from genlock._inputs import Columns, convert_columns
from genlock._manifest import Manifest
from genlock._proto import feature_service_pb2 as messages
from genlock._writes import WriteResult, write_rows

DEFAULT_READ_TIMEOUT = 5.0
DEFAULT_TIMEOUT = 60.0


class AsyncFeatureReader:
    """The asyncio form of ``FeatureReader``."""

    def __init__(
        self,
        connection: Connection,
        reader_id: messages.ReaderId,
        description: messages.DescribeReaderResponse,
    ) -> None:
        self._connection = connection
        self._reader_id = reader_id
        self._layout = BatchLayout(description)
        self.feature_names = self._layout.names
        self.key_names = tuple(key.name for key in description.keys)

    async def get_vectors(
        self, entities: Columns, *, timeout: float = DEFAULT_READ_TIMEOUT
    ) -> FeatureBatch:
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
            response = await self._connection.call("GetVectors", request, deadline - send_time)
            batch = FeatureBatch(self._layout, response, vector_count, index)
            # After its lease, a response may be from a route that has been revoked.
            if time.monotonic() - send_time < response.lease_micros / 1e6:
                return batch
        raise GenlockError("TIMEOUT", f"no response arrived within its lease in {timeout} s")

    async def get_active_manifest_id(self, *, timeout: float = DEFAULT_READ_TIMEOUT) -> str | None:
        request = messages.DescribeReaderRequest(reader=self._reader_id)
        description = await self._connection.call("DescribeReader", request, timeout)
        return description.active_manifest_id or None


class AsyncClient:
    """The asyncio form of ``Client``. It belongs to the event loop in which it was created."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    async def open_reader(
        self,
        deployment: str,
        manifest: Manifest,
        *,
        features: Sequence[str] | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> AsyncFeatureReader:
        if not isinstance(manifest, Manifest):
            raise create_argument_error(
                f"manifest is {manifest!r:.80}; expected Manifest.read(path)"
            )
        if features is not None and (isinstance(features, str) or not features):
            raise create_argument_error(
                f"features is {features!r}; expected a non-empty list of names"
            )
        reader_id = messages.ReaderId(
            deployment=deployment, manifest_id=manifest.id, features=features
        )
        request = messages.DescribeReaderRequest(reader=reader_id, manifest_json=manifest.json_text)
        description = await self._connection.call("DescribeReader", request, timeout)
        return AsyncFeatureReader(self._connection, reader_id, description)

    async def write_rows(
        self,
        source: str,
        rows: Columns,
        *,
        revision: str | None = None,
        overwrite: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> WriteResult:
        return await write_rows(self._connection, source, rows, revision, overwrite, timeout)

    async def erase_keys(
        self,
        keys: KeysByEntity,
        *,
        wait: bool = False,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_ERASE_TIMEOUT,
    ) -> Erasure:
        return await erase_keys(self._connection, keys, wait, dry_run, idempotency_key, timeout)

    async def list_data_versions(
        self, source: str, *, timeout: float = DEFAULT_TIMEOUT
    ) -> list[DataVersion]:
        return await list_data_versions(self._connection, source, timeout)

    async def roll_back_source(
        self,
        source: str,
        *,
        to: int | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_ROLLBACK_TIMEOUT,
    ) -> SourceRollback:
        return await roll_back_source(
            self._connection, source, to, dry_run, idempotency_key, timeout
        )

    async def cancel_reshard(self, keyspace_id: int, *, timeout: float = DEFAULT_TIMEOUT) -> int:
        if not isinstance(keyspace_id, int) or not 0 <= keyspace_id < 2**31:
            raise create_argument_error(
                f"keyspace_id is {keyspace_id!r:.80}; expected an id from 'genlock keyspace list'"
            )
        request = messages.CancelReshardRequest(keyspace_id=keyspace_id)
        reply = await self._connection.call("CancelReshard", request, timeout, is_change=True)
        return int(reply.epoch)

    async def close(self) -> None:
        await self._connection.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()


def connect_async(
    url: str | None = None,
    *,
    token: str | None = None,
    ca_file: str | os.PathLike[str] | None = None,
) -> AsyncClient:
    """Like ``connect``. Call it inside the event loop that will use the client."""
    return AsyncClient(Connection(url, token, ca_file, is_blocking=False))
