"""The blocking client."""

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


def _run_operation(connection: Connection, operation: Operation[Result]) -> Result:
    try:
        call = next(operation)
        while True:
            try:
                response = call.method(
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


class FeatureReader:
    """Reads the features of one manifest in one deployment. Thread-safe.

    Attributes:
        feature_names: The columns of each result.
        key_names: The columns that each read needs.
    """

    def __init__(self, connection: Connection, plan: ReadPlan) -> None:
        self._connection = connection
        self._plan = plan
        self.feature_names = plan.layout.names
        self.key_names = plan.key_names

    def get_vectors(
        self, entities: Columns, *, timeout: float = DEFAULT_READ_TIMEOUT
    ) -> FeatureBatch:
        """Reads one vector per entity. A row that cannot be reached is an error, never missing.

        Args:
            entities: A DataFrame, or a mapping from names to sequences, with each of
                ``key_names``. Other columns are ignored.
            timeout: In seconds. It includes repeating a read whose response outlived its lease.
        """
        return _run_operation(self._connection, self._plan.get_vectors(entities, timeout))

    def get_active_manifest_id(self, *, timeout: float = DEFAULT_READ_TIMEOUT) -> str | None:
        """Returns the deployment's active manifest, which tells a server when to swap models."""
        return _run_operation(self._connection, self._plan.get_active_manifest_id(timeout))


class Client:
    """A connection to a gateway. Thread-safe. Create it after any ``fork``."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def open_reader(
        self,
        deployment: str,
        manifest: Manifest,
        *,
        features: Sequence[str] | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> FeatureReader:
        """Returns a reader, if ``manifest`` is intact and ``deployment`` admits it.

        Args:
            features: Narrows the manifest's features, as in ``["view:name", "other_view:*"]``.
        """
        operation = _calls.open_reader(self._connection, deployment, manifest, features, timeout)
        return FeatureReader(self._connection, _run_operation(self._connection, operation))

    def write_rows(
        self,
        source: str,
        rows: Columns,
        *,
        revision: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> int:
        """Writes rows, and returns their count once all are saved.

        One invalid row fails the call before any is written. After another failure some rows may
        be saved: repeat the call.

        Args:
            source: A source generation, as in ``restaurant_stats@1``.
            rows: The keys, the timestamp field and all columns, and optionally ``_delete`` and
                ``_created_time``. None, NaN, NaT and ``pd.NA`` are null. Times without a zone
                are UTC.
            revision: Required if the source generation declares one.
            timeout: In seconds, for each request of up to 4 MiB.
        """
        operation = _calls.write_rows(self._connection, source, rows, revision, timeout)
        return _run_operation(self._connection, operation)

    def close(self) -> None:
        """Closes the connection, and with it all readers."""
        self._connection.channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def connect(
    url: str | None = None,
    *,
    token: str | None = None,
    ca_file: str | os.PathLike[str] | None = None,
) -> Client:
    """Returns a client, which connects on first use and again after a failure.

    Args:
        url: The gateway. Default: ``GENLOCK_URL``, or else ``http://127.0.0.1:7700``.
        token: Default: ``GENLOCK_TOKEN``, or else the contents of ``GENLOCK_TOKEN_FILE``.
        ca_file: The PEM certificates to trust for an https URL. Default: ``GENLOCK_CA_FILE``, or
            else gRPC's root certificates.
    """
    return Client(Connection(grpc, url, token, ca_file))
