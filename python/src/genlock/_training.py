"""Training sets. The join runs in the ``genlock`` command, which has serving's transform code."""

import os
import shutil
import tempfile
import warnings
from collections.abc import Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import Literal, TypeAlias

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

from genlock._batch import FeatureStatus
from genlock._columns import convert_table
from genlock._command import convert_frame, explain_column_error, list_patterns, run_command
from genlock._errors import GenlockError, create_argument_error
from genlock._inputs import convert_columns
from genlock._manifest import Manifest

_Path: TypeAlias = str | os.PathLike[str]


def build_training_set(
    manifest: Manifest,
    entity_frame: pd.DataFrame,
    sources: Mapping[str, _Path | Sequence[_Path] | pd.DataFrame] | None = None,
    *,
    history: _Path | None = None,
    from_log: str | None = None,
    baseline_file: _Path | None = None,
    snapshots: Mapping[str, _Path | Sequence[_Path]] | None = None,
    corrections: Mapping[str, _Path | Sequence[_Path]] | None = None,
    time_column: str = "event_time",
    created_time_columns: Mapping[str, str] | None = None,
    complete_since: Mapping[str, datetime | str] | None = None,
    null_values: str | Sequence[str] = (),
    epoch_unit: Literal["s", "ms", "us", "ns"] | None = None,
    quoting: Literal["standard", "none"] | None = None,
) -> pd.DataFrame:
    """Adds to each entity row the features that serving would have returned at its time.

    It needs no cluster, but runs ``GENLOCK_COMMAND``, or else ``genlock`` from ``PATH``.

    Args:
        manifest: The features and their generations. Ship it with the model.
        entity_frame: Has each of ``manifest.key_names`` and ``manifest.request_field_names``, and
            ``time_column``.
        sources: The history of each source generation, such as ``restaurant_stats@1``: a file,
            a directory, a glob, a list of these, or a DataFrame.
        history: The directory or ``s3://`` location of a history node, for the sources that have
            no files. A label that it does not cover is INCOMPLETE.
        from_log: A deployment whose logged vectors in ``history`` are joined instead, by the
            column ``request_id`` and the keys that ``entity_frame`` has.
        baseline_file: Receives the distributions of the features, for ``measure_drift``.
        snapshots: By source generation, the file, directory or glob of each replace load. A key
            such as ``restaurant_stats@1@2027-01-07T00:00:00Z`` also states the as-of time.
        corrections: By source generation, the files of the rows that were written with
            ``overwrite``. Each needs a created time.
        created_time_columns: By source, the column that says when each row was written. Default:
            ``_created_time``, if the history has it.
        complete_since: By event source, the time from which its history has every event, or
            ``"beginning"``. Default: its oldest event. An earlier window is INCOMPLETE.
        null_values: The CSV cell or cells that mean null, besides an empty one.
        epoch_unit: The unit of timestamps that are numbers since 1970. Default: refuse them.
        quoting: Whether a double quote encloses a CSV cell. Default: it does, but a quoted cell
            that contains rows is refused.

    Returns:
        ``entity_frame`` with its index and order, then a column for each of
        ``manifest.feature_names``, then a categorical ``<feature name>:status`` for each.
    """
    status_names = [f"{name}:status" for name in manifest.feature_names]
    added_names = [*manifest.feature_names, *status_names]
    if conflicts := [name for name in added_names if name in entity_frame]:
        raise create_argument_error(f"entity_frame already has the columns {conflicts}")
    with tempfile.TemporaryDirectory(prefix="genlock-") as temporary_name:
        directory = Path(temporary_name)
        manifest.write(directory / "manifest.json")
        names = [*manifest.key_names, *manifest.request_field_names, time_column]
        if from_log is not None:
            names = ["request_id", *(name for name in manifest.key_names if name in entity_frame)]
        entity_columns = convert_columns(entity_frame, names)
        pq.write_table(pa.table(entity_columns), directory / "entity_frame")
        arguments = [
            f"--manifest={directory / 'manifest.json'}",
            f"--entities={directory / 'entity_frame'}",
            f"--output={directory / 'output.parquet'}",
            f"--time-column={time_column}",
        ]
        column_errors: list[GenlockError] = []
        for index, (source, rows) in enumerate((sources or {}).items()):
            if isinstance(rows, pd.DataFrame):
                path = directory / f"sources.{index}"
                pq.write_table(pa.table(convert_frame(rows, column_errors)), path)
                rows = path
            arguments += [f"--source={source}={pattern}" for pattern in list_patterns(rows)]
        arguments += [f"--history={os.fspath(history)}"] if history is not None else []
        arguments += [f"--from-log={from_log}"] if from_log is not None else []
        for source, files in (snapshots or {}).items():
            arguments += [f"--snapshot={source}={pattern}" for pattern in list_patterns(files)]
        for source, files in (corrections or {}).items():
            arguments += [f"--correction={source}={pattern}" for pattern in list_patterns(files)]
        for source, column in (created_time_columns or {}).items():
            arguments.append(f"--created-time-column={source}={column}")
        for source, since in (complete_since or {}).items():
            text = since.isoformat() if isinstance(since, datetime) else since
            arguments.append(f"--complete-since={source}={text}")
        null_texts = [null_values] if isinstance(null_values, str) else null_values
        arguments += [f"--null-value={text}" for text in null_texts]
        arguments += [f"--epoch-unit={epoch_unit}"] if epoch_unit else []
        arguments += [f"--quoting={quoting}"] if quoting else []
        try:
            process = run_command(["training-set", *arguments], directory)
        except GenlockError as error:
            raise explain_column_error(error, column_errors) from None
        for line in process.stderr.splitlines():
            if line.startswith("warning: "):
                warnings.warn(line.removeprefix("warning: "), stacklevel=2)
        if baseline_file is not None:
            shutil.copyfile(directory / "output.baseline.json", baseline_file)
        table = pq.read_table(directory / "output.parquet", read_dictionary=status_names)
    added = convert_table(table.select(added_names))
    for name in status_names:
        added[name] = added[name].cat.set_categories([status.value for status in FeatureStatus])
    added.index = entity_frame.index
    return pd.concat([entity_frame, added], axis=1)
