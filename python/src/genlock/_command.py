"""Runs the ``genlock`` command, and passes files and frames to it."""

import json
import os
import re
import shutil
import subprocess
from collections.abc import Sequence
from importlib import metadata
from pathlib import Path
from typing import TypeAlias
from urllib.parse import unquote, urlsplit

import pandas as pd
import pyarrow as pa

from genlock._errors import GenlockError
from genlock._inputs import convert_columns

_Path: TypeAlias = str | os.PathLike[str]

_USAGE_EXIT_CODE = 2
_PLACEHOLDER_FIELD = "genlock_column_error"


def run_command(
    arguments: list[str], directory: Path, environment: dict[str, str] | None = None
) -> subprocess.CompletedProcess[str]:
    """Runs it with ``--json``. Errors name the files in the temporary ``directory`` without it."""
    end = arguments.index("--") if "--" in arguments else len(arguments)
    process = subprocess.run(
        [_find_command(), *arguments[:end], "--json", *arguments[end:]],
        capture_output=True,
        text=True,
        env=environment,
    )
    if process.returncode != 0:
        try:
            error = json.loads(process.stdout)["error"]
        except ValueError:
            code = "INVALID_ARGUMENT" if process.returncode == _USAGE_EXIT_CODE else "INTERNAL"
            error = {"code": code, "message": process.stderr.strip()}
        raise GenlockError(error["code"], error["message"].replace(f"{directory}{os.sep}", ""))
    return process


def list_patterns(files: _Path | Sequence[_Path]) -> list[str]:
    patterns = [files] if isinstance(files, str | os.PathLike) else files
    return [os.fspath(pattern) for pattern in patterns]


def convert_frame(frame: pd.DataFrame, errors: list[GenlockError]) -> dict[str, pa.Array]:
    """Only the command knows which columns it reads.

    So a column that cannot be converted becomes a struct, which no type accepts, with the index of
    its error in ``errors``.
    """
    arrays: dict[str, pa.Array] = {}
    for name in frame:
        try:
            arrays |= convert_columns(frame, [name])
        except GenlockError as error:
            arrays[str(name)] = pa.repeat({_PLACEHOLDER_FIELD: len(errors)}, len(frame))
            errors.append(error)
    return arrays


def explain_column_error(error: GenlockError, errors: list[GenlockError]) -> GenlockError:
    """Returns the one of ``errors`` whose placeholder the command has refused, or ``error``."""
    placeholder = re.search(rf"{_PLACEHOLDER_FIELD}=(\d+)", error.message)
    return errors[int(placeholder[1])] if placeholder else error


def _find_checkout() -> Path | None:
    """Returns the checkout that this package is imported from, or that pip installed it from."""
    project = Path(__file__).parents[2]
    if not (project / "pyproject.toml").is_file():
        try:
            origin = metadata.distribution("genlock").read_text("direct_url.json")
        except metadata.PackageNotFoundError:
            return None
        if origin is None or "dir_info" not in json.loads(origin):
            return None
        project = Path(unquote(urlsplit(json.loads(origin)["url"]).path))
    return project.parent


def _find_command() -> str:
    name = os.environ.get("GENLOCK_COMMAND") or "genlock"
    command = shutil.which(name)
    if command is None and name == "genlock" and (checkout := _find_checkout()):
        command = shutil.which(str(checkout / name))
    if command is None:
        raise GenlockError(
            "NOT_FOUND",
            f"command {name} was not found; put genlock on PATH, or set GENLOCK_COMMAND",
        )
    return command
