"""File loads. They run in the ``genlock`` command, which sends the rows straight to the stores."""

import json
import os
import tempfile
import warnings
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Literal, TypeAlias, TypedDict

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

from genlock._command import convert_frame, explain_column_error, list_patterns, run_command
from genlock._connection import Connection
from genlock._errors import GenlockError, create_argument_error
from genlock._writes import parse_source

_Path: TypeAlias = str | os.PathLike[str]
LoadData: TypeAlias = _Path | Sequence[_Path] | pd.DataFrame


class LoadOptions(TypedDict, total=False):
    """The other options of ``genlock load``, with underscores for its hyphens."""

    expect_rows: int
    revision: str
    complete_since: datetime | Literal["beginning"]
    created_time_column: str
    null_value: str | list[str]
    epoch_unit: Literal["s", "ms", "us", "ns"]
    quoting: Literal["standard", "none"]


@dataclass(frozen=True)
class LoadResult:
    """A sealed load, or a dry run, which has epoch 0 and counts no superseded or deleted rows.

    Attributes:
        data_version: The version that a replace made, or None.
        warnings: For example, the columns whose values differ much from the served ones.
        columns: By column name, the ``loaded`` and the ``served`` distribution.
    """

    row_count: int
    superseded_row_count: int
    deleted_row_count: int
    data_version: int | None
    ignored_columns: list[str]
    epoch: int
    warnings: list[str]
    columns: dict[str, dict[str, Any]]


async def load_rows(
    connection: Connection, source: str, data: LoadData, dry_run: bool, options: dict[str, Any]
) -> LoadResult:
    """``options`` has the command's options by name, with a list for a repeated one."""
    parse_source(source)
    arguments = ["load", *(["--dry-run"] if dry_run else [])]
    for name, value in options.items():
        values = value if isinstance(value, list | tuple) else [] if value is None else [value]
        option = name.replace("_", "-")
        arguments += [f"--{option}={_format_option(name, element)}" for element in values]
    environment = connection.create_command_environment()
    result = await connection.run_blocking(lambda: _run_load(arguments, source, data, environment))
    for warning in result.warnings:
        warnings.warn(f"{source}: {warning}", stacklevel=2)
    return result


def _format_option(name: str, value: Any) -> str:
    if not isinstance(value, datetime):
        return str(value)
    if value.tzinfo is None:
        raise create_argument_error(f"{name} is {value}; expected a datetime with a time zone")
    return value.isoformat()


def _run_load(
    arguments: list[str], source: str, data: LoadData, environment: dict[str, str]
) -> LoadResult:
    column_errors: list[GenlockError] = []
    with tempfile.TemporaryDirectory(prefix="genlock-") as temporary_name:
        directory = Path(temporary_name)
        if isinstance(data, pd.DataFrame):
            pq.write_table(pa.table(convert_frame(data, column_errors)), directory / "data")
            data = directory / "data"
        try:
            process = run_command(
                [*arguments, "--", source, *list_patterns(data)], directory, environment
            )
        except GenlockError as error:
            raise explain_column_error(error, column_errors) from None
    reply = json.loads(process.stdout)
    return LoadResult(
        reply["row_count"],
        reply["superseded_row_count"],
        reply["deleted_row_count"],
        reply["data_version"],
        reply["ignored_columns"],
        reply["epoch"],
        reply["warnings"],
        {column.pop("name"): column for column in reply["columns"]},
    )
