"""The blocking client."""

import os
from collections.abc import Coroutine, Mapping, Sequence
from datetime import datetime, timedelta
from typing import Any, Literal, Self, TypeVar, Unpack, cast

from genlock._async_client import (
    DEFAULT_READ_TIMEOUT,
    DEFAULT_TIMEOUT,
    AsyncClient,
    AsyncFeatureReader,
)
from genlock._batch import FeatureBatch
from genlock._connection import Connection
from genlock._data_versions import DEFAULT_ROLLBACK_TIMEOUT, DataVersion, SourceRollback
from genlock._erasure import DEFAULT_ERASE_TIMEOUT, Erasure, KeysByEntity
from genlock._inputs import Columns
from genlock._loads import LoadData, LoadOptions, LoadResult
from genlock._logs import DEFAULT_QUERY_TIMEOUT
from genlock._manifest import Manifest
from genlock._rollouts import (
    DEFAULT_APPLY_TIMEOUT,
    ActiveModel,
    Definitions,
    DefinitionsResult,
    Rollout,
)
from genlock._status import Feature, Watch
from genlock._writes import WriteResult

_Result = TypeVar("_Result")


def _run_coroutine(coroutine: Coroutine[object, None, _Result]) -> _Result:
    """Needs no event loop, because a coroutine on a blocking connection never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as end:
        return cast(_Result, end.value)
    raise AssertionError("the coroutine suspended on a blocking connection")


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

    def write_rows(
        self,
        source: str,
        rows: Columns,
        *,
        revision: str | None = None,
        overwrite: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> WriteResult:
        """Writes rows, and returns their count and ``superseded_row_count`` once all are saved.

        One invalid row fails the call before any is written. After another failure some rows may
        be saved: repeat the call, with its ``idempotency_key`` unless all have ``_created_time``.

        Args:
            source: A source generation, as in ``restaurant_stats@1``.
            rows: The keys, the timestamp field and all columns, and optionally ``_delete`` and
                ``_created_time``. None, NaN, NaT and ``pd.NA`` are null. Times without a zone
                are UTC.
            revision: Required if the source generation declares one.
            overwrite: Makes it a correction, whose rows replace the stored ones whatever their
                event times. It is recorded in the history.
            idempotency_key: A repeated call with the same key undoes no later write. Default:
                random for a correction, whose error names it, and otherwise none.
            timeout: In seconds, for each request of up to 4 MiB.
        """
        return _run_coroutine(
            self._client.write_rows(
                source,
                rows,
                revision=revision,
                overwrite=overwrite,
                idempotency_key=idempotency_key,
                timeout=timeout,
            )
        )

    def load(
        self,
        source: str,
        data: LoadData,
        *,
        mode: Literal["merge", "replace"] = "merge",
        as_of: datetime | None = None,
        max_null_fraction: float | None = None,
        max_delete_fraction: float | None = None,
        dry_run: bool = False,
        **options: Unpack[LoadOptions],
    ) -> LoadResult:
        """Loads files or a frame into a source generation, and seals the load.

        It runs ``genlock load``, from ``GENLOCK_COMMAND`` or ``PATH``, which must reach the store
        nodes. Each of the result's ``warnings`` is also issued as a Python warning.

        Args:
            data: A file, a directory, a glob, an ``s3://`` location, a list of these, or a frame.
            mode: ``replace`` switches to the rows as a full snapshot, all or nothing.
            as_of: When the snapshot was taken. Default: its newest event time.
            max_null_fraction: Refuses the load if more than this share of a column is null.
                Default: refuses a replace in which a column that had values has none.
            max_delete_fraction: Refuses a replace that deletes more of the fresh rows.
                Default: 0.5.
            dry_run: Compares the values with the served ones, and writes nothing.
        """
        return _run_coroutine(
            self._client.load(
                source,
                data,
                mode=mode,
                as_of=as_of,
                max_null_fraction=max_null_fraction,
                max_delete_fraction=max_delete_fraction,
                dry_run=dry_run,
                **options,
            )
        )

    def erase_keys(
        self,
        keys: KeysByEntity,
        *,
        wait: bool = False,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_ERASE_TIMEOUT,
    ) -> Erasure:
        """Removes every row of the keys, and returns once no read sees them. It needs ``admin``.

        Args:
            keys: By entity name, as in ``{"customer": [17, 42]}``.
            wait: Waits also until no store node's directory holds the rows.
            dry_run: Runs every check and erases nothing.
            idempotency_key: A repeated call with the same key erases once. Default: random.
            timeout: In seconds. An erasure that has begun finishes without its caller.
        """
        return _run_coroutine(
            self._client.erase_keys(
                keys, wait=wait, dry_run=dry_run, idempotency_key=idempotency_key, timeout=timeout
            )
        )

    def list_data_versions(
        self, source: str, *, timeout: float = DEFAULT_TIMEOUT
    ) -> list[DataVersion]:
        """Returns the data versions of a source generation, the newest first."""
        return _run_coroutine(self._client.list_data_versions(source, timeout=timeout))

    def roll_back_source(
        self,
        source: str,
        *,
        to: int | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_ROLLBACK_TIMEOUT,
    ) -> SourceRollback:
        """Restores an archived data version, and returns once every read sees it.

        Args:
            source: A source generation, as in ``restaurant_stats@1``.
            to: Default: the version that the served one replaced.
            dry_run: Runs every check and changes nothing.
            idempotency_key: A repeated call with the same key rolls back once. Default: random.
            timeout: In seconds. A rollback that has begun finishes without its caller.
        """
        return _run_coroutine(
            self._client.roll_back_source(
                source, to=to, dry_run=dry_run, idempotency_key=idempotency_key, timeout=timeout
            )
        )

    def plan_definitions(
        self, definitions: Definitions, *, timeout: float = DEFAULT_TIMEOUT
    ) -> DefinitionsResult:
        """Returns what ``apply_definitions`` would do."""
        return _run_coroutine(self._client.plan_definitions(definitions, timeout=timeout))

    def apply_definitions(
        self,
        definitions: Definitions,
        *,
        wait: bool = False,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_APPLY_TIMEOUT,
    ) -> DefinitionsResult:
        """Registers definitions, and starts the backfills of new views.

        Args:
            definitions: A file or directory, a list of them, or a mapping with a file's content.
            wait: Returns only when every view is READY.
            dry_run: Runs every check and changes nothing, here and in the methods below.
            idempotency_key: A repeated call with the same key takes effect once. Default: random.
            timeout: In seconds. A backfill finishes without its caller.
        """
        return _run_coroutine(
            self._client.apply_definitions(
                definitions,
                wait=wait,
                dry_run=dry_run,
                idempotency_key=idempotency_key,
                timeout=timeout,
            )
        )

    def create_manifest(
        self,
        features: Sequence[str],
        *,
        allow_differences: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Manifest:
        """Registers a manifest of features such as ``view@2:name`` or ``view@2:*``."""
        return _run_coroutine(
            self._client.create_manifest(
                features, allow_differences=allow_differences, timeout=timeout
            )
        )

    def admit_manifest(
        self,
        deployment: str,
        manifest: Manifest,
        *,
        min_coverage: float | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Rollout:
        """Lets a canary read under ``manifest`` without making it active."""
        return _run_coroutine(
            self._client.admit_manifest(
                deployment,
                manifest,
                min_coverage=min_coverage,
                dry_run=dry_run,
                idempotency_key=idempotency_key,
                timeout=timeout,
            )
        )

    def promote_manifest(
        self,
        deployment: str,
        manifest: Manifest,
        *,
        model: str | None = None,
        watch: timedelta | str | None = None,
        max_missing_fraction: float | None = None,
        min_coverage: float | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Rollout:
        """Makes ``manifest`` active. Processes with the previous one keep their generations.

        Args:
            model: The model's version. A new one is a step of its own for a rollback, even if
                ``manifest`` is active already.
            watch: For how long, such as ``"10m"``, the cluster checks the values that are read.
            max_missing_fraction: With ``watch``, the cluster rolls the promotion back if more
                than this share of any feature's values is not PRESENT.
        """
        return _run_coroutine(
            self._client.promote_manifest(
                deployment,
                manifest,
                model=model,
                watch=watch,
                max_missing_fraction=max_missing_fraction,
                min_coverage=min_coverage,
                dry_run=dry_run,
                idempotency_key=idempotency_key,
                timeout=timeout,
            )
        )

    def promote_view(
        self,
        view: str,
        *,
        deployments: Sequence[str] | None = None,
        watch: timedelta | str | None = None,
        max_missing_fraction: float | None = None,
        min_coverage: float | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Rollout:
        """Moves the routes whose manifests accept ``view``, as in ``prep@2``, by default all."""
        return _run_coroutine(
            self._client.promote_view(
                view,
                deployments=deployments,
                watch=watch,
                max_missing_fraction=max_missing_fraction,
                min_coverage=min_coverage,
                dry_run=dry_run,
                idempotency_key=idempotency_key,
                timeout=timeout,
            )
        )

    def wait_for_watch(self, deployment: str, *, timeout: float | None = None) -> Watch:
        """Returns the outcome of the watch of the deployment's last promotion."""
        return _run_coroutine(self._client.wait_for_watch(deployment, timeout=timeout))

    def get_status(
        self,
        *,
        sources: str | Sequence[str] = (),
        views: str | Sequence[str] = (),
        deployments: str | Sequence[str] = (),
        timeout: float = DEFAULT_TIMEOUT,
    ) -> dict[str, Any]:
        """Returns the reply of ``GET /v1/status`` for the named items, or else for all."""
        return _run_coroutine(
            self._client.get_status(
                sources=sources, views=views, deployments=deployments, timeout=timeout
            )
        )

    def list_features(
        self,
        *,
        search: str | None = None,
        unused: timedelta | str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> list[Feature]:
        """Returns the features of the unretired view generations.

        Args:
            search: Text that the name, owner, unit or description must contain, in any case.
            unused: For how long, such as ``"30d"``, a feature must not have been read.
        """
        return _run_coroutine(
            self._client.list_features(search=search, unused=unused, timeout=timeout)
        )

    def get_history_location(self, *, timeout: float = DEFAULT_TIMEOUT) -> str:
        """Returns where the history node writes, or raises NOT_FOUND if there is none."""
        return _run_coroutine(self._client.get_history_location(timeout=timeout))

    def set_log_sample(
        self, deployment: str, sample: float, *, timeout: float = DEFAULT_TIMEOUT
    ) -> None:
        """Logs the share ``sample`` of the deployment's requests to the history node."""
        return _run_coroutine(self._client.set_log_sample(deployment, sample, timeout=timeout))

    def get_logged_reads(
        self, deployment: str, request_id: str, *, timeout: float = DEFAULT_QUERY_TIMEOUT
    ) -> list[dict[str, Any]]:
        """Returns what a request received, as ``genlock log get`` does, or raises NOT_FOUND."""
        return _run_coroutine(
            self._client.get_logged_reads(deployment, request_id, timeout=timeout)
        )

    def check_skew(
        self,
        deployment: str,
        *,
        since: timedelta | str = "1h",
        timeout: float = DEFAULT_QUERY_TIMEOUT,
    ) -> dict[str, Any]:
        """Recomputes logged vectors from the history. ``mismatch_count`` should be 0."""
        return _run_coroutine(self._client.check_skew(deployment, since=since, timeout=timeout))

    def measure_drift(
        self,
        deployment: str,
        *,
        since: timedelta | str = "1h",
        baseline: str | os.PathLike[str] | None = None,
        save_baseline: bool = False,
        timeout: float = DEFAULT_QUERY_TIMEOUT,
    ) -> dict[str, Any]:
        """Compares the distribution of each logged feature with a reference.

        Args:
            baseline: The ``baseline_file`` of a training set. Default: the saved one, or else the
                reads before ``since``, or else the older half of the reads.
            save_baseline: Keeps ``baseline`` for later calls and for the metrics.
        """
        return _run_coroutine(
            self._client.measure_drift(
                deployment,
                since=since,
                baseline=baseline,
                save_baseline=save_baseline,
                timeout=timeout,
            )
        )

    def roll_back_deployment(
        self,
        deployment: str,
        *,
        to: Manifest | str | int | None = None,
        revoke: bool = False,
        accept_shared_gap: bool = False,
        reason: str | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Rollout:
        """Undoes the deployment's last promotion.

        Args:
            to: Goes back to this manifest, manifest id or epoch instead.
            revoke: Also refuses the reads of the abandoned manifests, within 5 s.
            accept_shared_gap: Skips the gate of source generations that the active route reads too.
            reason: Required with ``accept_shared_gap``. The history records it.
        """
        return _run_coroutine(
            self._client.roll_back_deployment(
                deployment,
                to=to,
                revoke=revoke,
                accept_shared_gap=accept_shared_gap,
                reason=reason,
                dry_run=dry_run,
                idempotency_key=idempotency_key,
                timeout=timeout,
            )
        )

    def declare_source_complete(
        self,
        sources: str | Sequence[str],
        *,
        until: datetime | None,
        reason: str,
        since: datetime | Literal["beginning"] | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> int:
        """States that no update is missing up to a time, and returns the cluster's epoch.

        Args:
            sources: Each as ``name@N``.
            until: None for the present.
            reason: How this is known. The history records it.
            since: For an event source, also states that it has every event from then on.
        """
        return _run_coroutine(
            self._client.declare_source_complete(
                sources,
                until=until,
                since=since,
                reason=reason,
                dry_run=dry_run,
                idempotency_key=idempotency_key,
                timeout=timeout,
            )
        )

    def cancel_reshard(self, keyspace_id: int, *, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Abandons the keyspace's reshard, unless it has switched, and returns the new epoch."""
        return _run_coroutine(self._client.cancel_reshard(keyspace_id, timeout=timeout))

    def close(self) -> None:
        """Closes the connection, and with it all readers."""
        _run_coroutine(self._client.close())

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
