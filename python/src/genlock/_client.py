"""The blocking client."""

import functools
import os
from collections.abc import Callable, Coroutine, Mapping, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

from genlock._async_client import (
    DEFAULT_READ_TIMEOUT,
    DEFAULT_TIMEOUT,
    AsyncClient,
    AsyncFeatureReader,
)
from genlock._batch import FeatureBatch
from genlock._connection import Connection
from genlock._inputs import Columns
from genlock._manifest import Manifest
from genlock._rollouts import (
    ActiveModel,
)

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def _run_coroutine(coroutine: Coroutine[object, None, _Result]) -> _Result:
    """Needs no event loop, because a coroutine on a blocking connection never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as end:
        return cast(_Result, end.value)
    raise AssertionError("the coroutine suspended on a blocking connection")


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, _Parameters], Coroutine[object, None, _Result]],
) -> Callable[Concatenate["Client", _Parameters], _Result]:
    """Returns a method of ``Client`` with the signature and the docstring of ``method``."""

    @functools.wraps(method)
    def run_method(
        self: "Client", /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> _Result:
        return _run_coroutine(method(self._client, *arguments, **options))

    run_method.__qualname__ = f"Client.{method.__name__}"
    return run_method


class FeatureReader:
    """Reads the features of one manifest in one deployment. Thread-safe.

    Attributes:
        feature_names: The columns of each result.
        key_names: The columns that each read needs.
        request_field_names: The other values that each read needs, for request views.
    """

    def __init__(self, reader: AsyncFeatureReader) -> None:
        self._reader = reader
        self.feature_names = reader.feature_names
        self.key_names = reader.key_names
        self.request_field_names = reader.request_field_names

    def get_vectors(
        self,
        entities: Columns,
        *,
        request: Mapping[str, Any] | None = None,
        request_id: str | None = None,
        explain: bool = False,
        timeout: float = DEFAULT_READ_TIMEOUT,
    ) -> FeatureBatch:
        """Reads one vector per entity. A row that cannot be reached is an error, never missing.

        Args:
            entities: A DataFrame, or a mapping from names to sequences, with each of
                ``key_names`` and ``request_field_names``. Other columns are ignored. In a mapping,
                a single value stands for all entities.
            request: The keys and request fields that ``entities`` lacks, each with one value for
                all entities.
            request_id: Names the read in the feature log.
            explain: Fills the result's ``explanations``, for up to 100 entities.
            timeout: In seconds. It includes repeating a read whose response outlived its lease.
        """
        return _run_coroutine(
            self._reader.get_vectors(
                entities, request=request, request_id=request_id, explain=explain, timeout=timeout
            )
        )

    def get_active_manifest_id(self, *, timeout: float = DEFAULT_READ_TIMEOUT) -> str | None:
        """Returns the deployment's active manifest, which tells a server when to swap models."""
        return _run_coroutine(self._reader.get_active_manifest_id(timeout=timeout))

    def get_active_model(self, *, timeout: float = DEFAULT_READ_TIMEOUT) -> ActiveModel:
        """Returns the deployment's active manifest together with its model version."""
        return _run_coroutine(self._reader.get_active_model(timeout=timeout))


class Client:
    """A connection to a gateway. Thread-safe. Create it after any ``fork``."""

    def __init__(self, connection: Connection) -> None:
        self._client = AsyncClient(connection)

    def open_reader(
        self,
        deployment: str,
        manifest: Manifest,
        features: Sequence[str] | None = None,
        *,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> FeatureReader:
        """Returns a reader, if ``manifest`` is intact and ``deployment`` admits it.

        Args:
            features: Narrows the manifest's features, as in ``["view:name", "other_view:*"]``.
        """
        opening = self._client.open_reader(deployment, manifest, features=features, timeout=timeout)
        return FeatureReader(_run_coroutine(opening))

    write_rows = _make_blocking(AsyncClient.write_rows)
    load = _make_blocking(AsyncClient.load)
    erase_keys = _make_blocking(AsyncClient.erase_keys)
    list_data_versions = _make_blocking(AsyncClient.list_data_versions)
    roll_back_source = _make_blocking(AsyncClient.roll_back_source)
    plan_definitions = _make_blocking(AsyncClient.plan_definitions)
    apply_definitions = _make_blocking(AsyncClient.apply_definitions)
    create_manifest = _make_blocking(AsyncClient.create_manifest)
    admit_manifest = _make_blocking(AsyncClient.admit_manifest)
    promote_manifest = _make_blocking(AsyncClient.promote_manifest)
    promote_view = _make_blocking(AsyncClient.promote_view)
    wait_for_watch = _make_blocking(AsyncClient.wait_for_watch)
    get_status = _make_blocking(AsyncClient.get_status)
    list_features = _make_blocking(AsyncClient.list_features)
    get_history_location = _make_blocking(AsyncClient.get_history_location)
    set_log_sample = _make_blocking(AsyncClient.set_log_sample)
    get_logged_reads = _make_blocking(AsyncClient.get_logged_reads)
    check_skew = _make_blocking(AsyncClient.check_skew)
    measure_drift = _make_blocking(AsyncClient.measure_drift)
    roll_back_deployment = _make_blocking(AsyncClient.roll_back_deployment)
    declare_source_complete = _make_blocking(AsyncClient.declare_source_complete)
    cancel_reshard = _make_blocking(AsyncClient.cancel_reshard)
    close = _make_blocking(AsyncClient.close)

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
    return Client(Connection(url, token, ca_file, is_blocking=True))
