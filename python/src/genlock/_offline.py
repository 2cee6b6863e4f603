"""Definitions without a cluster. The ``genlock`` command has the registry's rules."""

import json
import os
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from genlock._command import list_patterns, run_command
from genlock._errors import create_argument_error
from genlock._manifest import Manifest
from genlock._rollouts import Definitions


def validate_definitions(definitions: Definitions) -> dict[str, dict[str, str]]:
    """Checks definitions as an empty cluster would, and returns their fingerprints.

    Args:
        definitions: A file or directory, a list of them, or a mapping with a file's content.

    Returns:
        The mappings ``sources`` and ``views``, each from name to fingerprint.
    """
    return dict(_run_on_definitions(["validate"], "", definitions, []))


def build_manifest(
    definitions: Definitions, features: Sequence[str], *, allow_differences: bool = False
) -> Manifest:
    """Builds a manifest without a cluster, with the id that a cluster would give it.

    Args:
        features: Such as ``view:name`` or ``view@1:*``. Every generation is numbered 1.
    """
    command = ["manifest", "create", *(["--allow-differences"] if allow_differences else [])]
    names = [features] if isinstance(features, str) else list(features)
    reply = _run_on_definitions(command, "--definitions=", definitions, names)
    return Manifest.from_json(json.dumps(reply, indent=2) + "\n")


def _run_on_definitions(
    command: list[str], path_prefix: str, definitions: Definitions, arguments: list[str]
) -> Any:
    with tempfile.TemporaryDirectory(prefix="genlock-") as temporary_name:
        directory = Path(temporary_name)
        if isinstance(definitions, Mapping):
            try:
                (directory / "definitions").write_text(json.dumps(dict(definitions)))
            except TypeError as error:
                raise create_argument_error(f"cannot read definitions: {error}") from error
            definitions = directory / "definitions"
        paths = [path_prefix + os.path.abspath(path) for path in list_patterns(definitions)]
        return json.loads(run_command([*command, *paths, *arguments], directory).stdout)
