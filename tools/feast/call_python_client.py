"""Writes and reads through Feast's Python client, and prints the results as JSON.

Usage: call_python_client.py URL CA_FILE TOKEN_FILE WORKING_DIRECTORY
"""

import json
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pandas
from feast import Entity, FeatureService, FeatureStore, FeatureView, Field, FileSource, RepoConfig
from feast.types import Array, Float64, Int64, String
from feast.value_type import ValueType

url, ca_file, token_file, working_directory = sys.argv[1:]
store = FeatureStore(
    repo_path=working_directory,
    config=RepoConfig(
        project="delivery",
        provider="local",
        registry=f"{working_directory}/registry.db",
        online_store={"type": "remote", "path": url, "cert": ca_file},
        auth={"type": "kubernetes", "user_token": Path(token_file).read_text().strip()},
        entity_key_serialization_version=3,
    ),
)
source = FileSource(name="unused", path="unused.parquet", timestamp_field="event_timestamp")
courier = Entity(name="courier", join_keys=["courier_id"], value_type=ValueType.INT64)
courier_view = FeatureView(
    name="courier_features",
    entities=[courier],
    source=source,
    schema=[
        Field(name="courier_id", dtype=Int64),
        Field(name="trips", dtype=Int64),
        Field(name="speed", dtype=Float64),
        Field(name="vehicle", dtype=String),
        Field(name="zones", dtype=Array(Int64)),
    ],
)
global_view = FeatureView(name="weather", source=source, schema=[Field(name="rain", dtype=Float64)])
service = FeatureService(name="eta", features=[courier_view, global_view])
unpinned_view = FeatureView(name="other", source=source, schema=[Field(name="x", dtype=Float64)])
store.apply([courier, courier_view, global_view, unpinned_view, service])

now = datetime.now(UTC)
store.write_to_online_store(
    "courier_features",
    pandas.DataFrame(
        {
            "courier_id": [11, 12, 13],
            "event_timestamp": [now, now, now - timedelta(days=1)],
            "trips": [2**53 + 1, 0, 5],
            "speed": [0.1, 2.0, 3.0],
            "vehicle": ["bike", None, "car"],
            "zones": [[1, 2], [3], [4]],
        }
    ),
)
rows = [{"courier_id": key} for key in (12, 11, 13, 99, 11)]
results = {"features": store.get_online_features(service, rows).to_dict()}
try:
    store.get_online_features(["other:x"], rows)
except RuntimeError as error:
    results["error"] = str(error)
print(json.dumps(results))
