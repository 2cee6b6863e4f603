"""The asyncio client, which the blocking client also runs."""

import os
import time
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta
from typing import Any, Literal, Self, Unpack

import pandas as pd

from genlock import _logs, _rollouts, _status
from genlock._batch import BatchLayout, FeatureBatch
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
from genlock._inputs import Columns
from genlock._keys import KeyEncoder
from genlock._loads import LoadData, LoadOptions, LoadResult, load_rows
from genlock._logs import DEFAULT_QUERY_TIMEOUT
from genlock._manifest import Manifest, collect_fingerprints
from genlock._proto import feature_service_pb2 as messages
from genlock._rollouts import (
    DEFAULT_APPLY_TIMEOUT,
    ActiveModel,
    ChangeOptions,
    Definitions,
    DefinitionsResult,
    Rollout,
)
from genlock._status import Feature, Watch
from genlock._writes import WriteResult, write_rows

DEFAULT_READ_TIMEOUT = 5.0
DEFAULT_TIMEOUT = 60.0

# A slower response may name the model of an epoch that was replaced over 5 s ago.
_ANSWER_VALIDITY_SECONDS = 1.8


def _measure_elapsed_seconds(send_time: float, send_wall_time: float) -> float:
    """Uses both clocks, because only the wall clock advances while the machine is suspended."""
    return max(time.monotonic() - send_time, time.time() - send_wall_time)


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
        self.key_names = tuple(dict.fromkeys(key.name for key in description.keys))
        self.request_field_names = tuple(field.name for field in description.request_fields)
        self._key_encoder = KeyEncoder(reader_id, description)
        self._serves_http_reads = description.serves_http_reads

    async def get_vectors(
        self,
        entities: Columns,
        *,
        request: Mapping[str, Any] | None = None,
        request_id: str | None = None,
        explain: bool = False,
        timeout: float = DEFAULT_READ_TIMEOUT,
    ) -> FeatureBatch:
        deadline = time.monotonic() + timeout
        message = self._key_encoder.encode_request(entities, request)
        if explain:
            message.explain = True
        if request_id is not None:
            if not isinstance(request_id, str) or not request_id:
                raise create_argument_error(f"request_id is {request_id!r:.80}; expected a string")
            message.request_id = request_id
        index = entities.index if isinstance(entities, pd.DataFrame) else None
        may_use_http = self._serves_http_reads
        while (send_time := time.monotonic()) < deadline:
            send_wall_time = time.time()
            if may_use_http:
                response = await self._connection.try_http_read(message, deadline - send_time)
                if response is None:
                    may_use_http = False
                    continue
            else:
                response = await self._connection.call("GetVectors", message, deadline - send_time)
            batch = FeatureBatch(self._layout, response, message.vector_count, index)
            # After its lease, a response may be from a route that has been revoked.
            if _measure_elapsed_seconds(send_time, send_wall_time) < response.lease_micros / 1e6:
                return batch
        raise GenlockError("TIMEOUT", f"no response arrived within its lease in {timeout} s")

    async def get_active_manifest_id(self, *, timeout: float = DEFAULT_READ_TIMEOUT) -> str | None:
        return (await self.get_active_model(timeout=timeout)).manifest_id

    async def get_active_model(self, *, timeout: float = DEFAULT_READ_TIMEOUT) -> ActiveModel:
        request = messages.DescribeReaderRequest(reader=self._reader_id, active_manifest_only=True)
        deadline = time.monotonic() + timeout
        while (send_time := time.monotonic()) < deadline:
            send_wall_time = time.time()
            reply = await self._connection.call("DescribeReader", request, deadline - send_time)
            if _measure_elapsed_seconds(send_time, send_wall_time) < _ANSWER_VALIDITY_SECONDS:
                return ActiveModel(reply.active_manifest_id or None, reply.active_model or None)
        raise GenlockError("TIMEOUT", f"no current response arrived in {timeout} s")


class AsyncClient:
    """The asyncio form of ``Client``. It belongs to the event loop in which it was created."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    async def open_reader(
        self,
        deployment: str,
        manifest: Manifest,
        features: Sequence[str] | None = None,
        *,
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
            deployment=deployment,
            manifest_id=manifest.id,
            features=features,
            fingerprints=collect_fingerprints(manifest, features or ()),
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
        return await write_rows(
            self._connection,
            source,
            rows,
            revision,
            overwrite,
            idempotency_key,
            timeout,
        )

    async def load(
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
        named_options = {
            "mode": mode,
            "as_of": as_of,
            "max_null_fraction": max_null_fraction,
            "max_delete_fraction": max_delete_fraction,
        }
        return await load_rows(
            self._connection, source, data, dry_run, {**named_options, **options}
        )

    async def erase_keys(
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
        return await erase_keys(self._connection, keys, wait, dry_run, idempotency_key, timeout)

    async def list_data_versions(
        self, source: str, *, timeout: float = DEFAULT_TIMEOUT
    ) -> list[DataVersion]:
        """Returns the data versions of a source generation, the newest first."""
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
        """Restores an archived data version, and returns once every read sees it.

        Args:
            source: A source generation, as in ``restaurant_stats@1``.
            to: Default: the version that the served one replaced.
            dry_run: Runs every check and changes nothing.
            idempotency_key: A repeated call with the same key rolls back once. Default: random.
            timeout: In seconds. A rollback that has begun finishes without its caller.
        """
        return await roll_back_source(
            self._connection, source, to, dry_run, idempotency_key, timeout
        )

    async def plan_definitions(
        self, definitions: Definitions, *, timeout: float = DEFAULT_TIMEOUT
    ) -> DefinitionsResult:
        """Returns what ``apply_definitions`` would do."""
        return await _rollouts.plan_definitions(self._connection, definitions, timeout)

    async def apply_definitions(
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
        options = ChangeOptions(dry_run, idempotency_key, timeout)
        return await _rollouts.apply_definitions(self._connection, definitions, wait, options)

    async def create_manifest(
        self,
        features: Sequence[str],
        *,
        allow_differences: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Manifest:
        """Registers a manifest of features such as ``view@2:name`` or ``view@2:*``."""
        return await _rollouts.create_manifest(
            self._connection, features, allow_differences, timeout
        )

    async def admit_manifest(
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
        options = ChangeOptions(dry_run, idempotency_key, timeout)
        fields = {"min_coverage": min_coverage}
        return await _rollouts.route_manifest(
            self._connection, "/v1/admissions", deployment, manifest, fields, options
        )

    async def promote_manifest(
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
        options = ChangeOptions(dry_run, idempotency_key, timeout)
        fields = _rollouts.create_promotion_fields(min_coverage, watch, max_missing_fraction)
        fields["model"] = model
        return await _rollouts.route_manifest(
            self._connection, "/v1/promotions", deployment, manifest, fields, options
        )

    async def promote_view(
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
        options = ChangeOptions(dry_run, idempotency_key, timeout)
        name, _, number = view.partition("@")
        if not (number.isascii() and number.isdigit()):
            raise create_argument_error(f"view is {view!r:.80}; expected name@generation")
        body = {
            "view": name,
            "generation": int(number),
            "deployments": deployments,
            **_rollouts.create_promotion_fields(min_coverage, watch, max_missing_fraction),
        }
        return await _rollouts.change_routes(self._connection, "/v1/promotions", body, options)

    async def wait_for_watch(self, deployment: str, *, timeout: float | None = None) -> Watch:
        """Returns the outcome of the watch of the deployment's last promotion."""
        return await _status.wait_for_watch(self._connection, deployment, timeout)

    async def get_status(
        self,
        *,
        sources: str | Sequence[str] = (),
        views: str | Sequence[str] = (),
        deployments: str | Sequence[str] = (),
        timeout: float = DEFAULT_TIMEOUT,
    ) -> dict[str, Any]:
        """Returns the reply of ``GET /v1/status`` for the named items, or else for all."""
        selectors = {"source": sources, "view": views, "deployment": deployments}
        return await _status.get_status(self._connection, selectors, timeout)

    async def list_features(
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
        return await _status.list_features(self._connection, search, unused, timeout)

    async def get_history_location(self, *, timeout: float = DEFAULT_TIMEOUT) -> str:
        """Returns where the history node writes, or raises NOT_FOUND if there is none."""
        return await _logs.get_history_location(self._connection, timeout)

    async def set_log_sample(
        self, deployment: str, sample: float, *, timeout: float = DEFAULT_TIMEOUT
    ) -> None:
        """Logs the share ``sample`` of the deployment's requests to the history node."""
        return await _logs.set_log_sample(self._connection, deployment, sample, timeout)

    async def get_logged_reads(
        self, deployment: str, request_id: str, *, timeout: float = DEFAULT_QUERY_TIMEOUT
    ) -> list[dict[str, Any]]:
        """Returns what a request received, as ``genlock log get`` does, or raises NOT_FOUND."""
        return await _logs.get_logged_reads(self._connection, deployment, request_id, timeout)

    async def check_skew(
        self,
        deployment: str,
        *,
        since: timedelta | str = "1h",
        timeout: float = DEFAULT_QUERY_TIMEOUT,
    ) -> dict[str, Any]:
        """Recomputes logged vectors from the history. ``mismatch_count`` should be 0."""
        return await _logs.check_skew(self._connection, deployment, since, timeout)

    async def measure_drift(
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
        return await _logs.measure_drift(
            self._connection, deployment, since, baseline, save_baseline, timeout
        )

    async def roll_back_deployment(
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
        options = ChangeOptions(dry_run, idempotency_key, timeout)
        target = None if to is None else to.id if isinstance(to, Manifest) else str(to)
        body = {
            "deployments": [deployment],
            "to": target,
            "revoke": revoke,
            "accept_shared_gap": accept_shared_gap,
            "reason": reason,
        }
        return await _rollouts.change_routes(self._connection, "/v1/rollbacks", body, options)

    async def declare_source_complete(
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
        options = ChangeOptions(dry_run, idempotency_key, timeout)
        return await _rollouts.declare_complete(
            self._connection, sources, since, until, reason, options
        )

    async def cancel_reshard(self, keyspace_id: int, *, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Abandons the keyspace's reshard, unless it has switched, and returns the new epoch."""
        if not isinstance(keyspace_id, int) or not 0 <= keyspace_id < 2**31:
            raise create_argument_error(
                f"keyspace_id is {keyspace_id!r:.80}; expected an id from 'genlock keyspace list'"
            )
        request = messages.CancelReshardRequest(keyspace_id=keyspace_id)
        reply = await self._connection.call("CancelReshard", request, timeout, is_change=True)
        return int(reply.epoch)

    async def close(self) -> None:
        """Closes the connection, and with it all readers."""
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
    """Like ``connect``. The client belongs to the event loop that first uses it."""
    return AsyncClient(Connection(url, token, ca_file, is_blocking=False))
