"""The asyncio client. Its methods are documented on their blocking counterparts."""

import os
from collections.abc import Sequence
from typing import Self, cast

import grpc

from genlock import _calls
from genlock._batch import FeatureBatch
from genlock._calls import DEFAULT_READ_TIMEOUT, DEFAULT_TIMEOUT, Operation, ReadPlan, Result
from genlock._columns import Columns
from genlock._connection import Connection
from genlock._errors import convert_rpc_error
from genlock._manifest import Manifest


async def _run_operation(connection: Connection, operation: Operation[Result]) -> Result:
    try:
        call = next(operation)
        while True:
            try:
                response = await call.method(
                    call.request, timeout=call.timeout, metadata=connection.metadata
                )
            except grpc.RpcError as error:
                failure = convert_rpc_error(error, connection.url, is_change=call.is_change)
            else:
                call = operation.send(response)
                continue
            call = operation.throw(failure)
    except StopIteration as end:
        return cast(Result, end.value)


class AsyncFeatureReader:
    """The asyncio form of ``FeatureReader``."""

    def __init__(self, connection: Connection, plan: ReadPlan) -> None:
        self._connection = connection
        self._plan = plan
        self.feature_names = plan.layout.names
        self.key_names = plan.key_names

    async def get_vectors(
        self, entities: Columns, *, timeout: float = DEFAULT_READ_TIMEOUT
    ) -> FeatureBatch:
        return await _run_operation(self._connection, self._plan.get_vectors(entities, timeout))

    async def get_active_manifest_id(self, *, timeout: float = DEFAULT_READ_TIMEOUT) -> str | None:
        return await _run_operation(self._connection, self._plan.get_active_manifest_id(timeout))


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
        operation = _calls.open_reader(self._connection, deployment, manifest, features, timeout)
        plan = await _run_operation(self._connection, operation)
        return AsyncFeatureReader(self._connection, plan)

    async def write_rows(
        self,
        source: str,
        rows: Columns,
        *,
        revision: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> int:
        operation = _calls.write_rows(self._connection, source, rows, revision, timeout)
        return await _run_operation(self._connection, operation)

    async def close(self) -> None:
        await self._connection.channel.close()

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
    return AsyncClient(Connection(grpc.aio, url, token, ca_file))
