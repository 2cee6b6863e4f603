"""A cluster of real processes, driven through the genlock command."""

import json
import os
import struct
import subprocess
from pathlib import Path

import genlock

ROOT = Path(__file__).resolve().parents[2]
COMMAND = ROOT / "genlock"

SCALAR_TYPES = ["bool", "int32", "int64", "float32", "float64", "string", "bytes", "timestamp"]

# A column of every type, named c_<type> or l_<element type>.
TYPES_BY_COLUMN = {f"c_{name}": name for name in SCALAR_TYPES} | {
    f"l_{name}": f"list<{name}>" for name in SCALAR_TYPES
}


class LocalCluster:
    def __init__(self, directory: Path, *options: str):
        self.directory = directory
        self.url = None
        self.environment = {}
        # The first-tier compiler alone lets the JVMs start quickly on two cores.
        self._options = ["--jvm-option=-XX:TieredStopAtLevel=1", "--jvm-option=-Xmx512m", *options]

    def start(self):
        status = self.run("cluster", "up", self._data_option, "--base-port=0", *self._options)
        self.url = status["url"]
        self.environment = status["environment"] | {"GENLOCK_URL": self.url}

    def stop(self):
        self.run("cluster", "down", self._data_option)

    @property
    def _data_option(self):
        return f"--data-dir={self.directory / 'data'}"

    def run(self, *arguments):
        """Runs a command that must succeed, and returns its JSON output."""
        process = subprocess.run(
            [COMMAND, *arguments, "--json"],
            env=os.environ | self.environment,
            capture_output=True,
            text=True,
        )
        assert process.returncode == 0, process.stderr
        return json.loads(process.stdout)

    def issue_token(self, role):
        path = self.directory / "token"
        credentials = f"--credentials={self.directory / 'data' / 'credentials'}"
        self.run("token", "issue", credentials, "--name=test", f"--role={role}", "-o", path)
        return path.read_text()

    def apply(self, **definitions):
        path = self.directory / "definitions.json"
        path.write_text(json.dumps(definitions))
        self.run("apply", path, "--wait")

    def promote(self, deployment, *features):
        """Creates a manifest, makes it the deployment's active one, and returns it."""
        path = self.directory / f"{deployment}.json"
        self.run("manifest", "create", *features, "-o", path)
        self.run("promote", f"{deployment}={path}")
        return genlock.Manifest.read(path)


def convert_to_bits(value):
    """Makes 0.0 differ from -0.0, and NaN equal NaN. A row stores one NaN, without a payload."""
    if isinstance(value, list):
        return [convert_to_bits(element) for element in value]
    if isinstance(value, float):
        return struct.pack("d", value if value == value else float("nan"))
    return value


def define_source(name, entities, types_by_column, **fields):
    return {
        "name": name,
        "entities": entities,
        "timestamp_field": "event_time",
        "initial_load": "none",
        "max_lag": "never",
        "columns": [{"name": key, "type": value} for key, value in types_by_column.items()],
        **fields,
    }


def define_view(name, source, types_by_column, *computed_features, max_staleness="2h"):
    features = [{"name": key, "type": value} for key, value in types_by_column.items()]
    features += [
        {"name": feature, "type": type_name, "expression": expression}
        for feature, type_name, expression in computed_features
    ]
    return {"name": name, "source": source, "max_staleness": max_staleness, "features": features}
