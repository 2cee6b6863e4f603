import pandas as pd
import pytest

import genlock

SOURCE = {
    "name": "nightly_rows",
    "entities": ["nightly_store"],
    "timestamp_field": "event_time",
    "max_lag": "never",
    "columns": [{"name": "seconds", "type": "float64"}],
}
DEFINITIONS = {
    "entities": [{"name": "nightly_store", "key": "store_id", "type": "int64"}],
    "sources": [SOURCE],
    "views": [
        {
            "name": "nightly",
            "source": "nightly_rows",
            "owner": "kitchens",
            "max_staleness": "never",
            "features": [{"name": "minutes", "type": "float64", "expression": "seconds / 60.0"}],
        }
    ],
}


def test_offline_manifest_serves_checked_loads(client):
    frame = pd.DataFrame({"store_id": range(100), "event_time": pd.Timestamp.now("UTC")})
    frame["seconds"] = 60.0 + frame["store_id"]
    manifest = genlock.build_manifest(DEFINITIONS, ["nightly:*"])
    client.apply_definitions(DEFINITIONS)
    assert client.load("nightly_rows@1", frame, mode="replace", expect_rows=100).data_version == 1
    client.apply_definitions(DEFINITIONS, wait=True)
    assert client.create_manifest(["nightly@1:*"]).id == manifest.id
    client.promote_manifest("nightly", manifest)

    scaled = frame.assign(seconds=frame["seconds"] * 1000)
    with pytest.warns(UserWarning, match="column seconds is 1000 times larger"):
        preview = client.load("nightly_rows@1", scaled, mode="replace", dry_run=True)
    assert preview.columns["seconds"]["served"]["p50"] == 109

    # The new generation has no rows yet, and its load would replace those of the first.
    columns = [*SOURCE["columns"], {"name": "store_count", "type": "int64"}]
    client.apply_definitions({"sources": [SOURCE | {"columns": columns}]})
    with pytest.raises(genlock.GenlockError, match=r"CONFLICT.*only nulls in column seconds"):
        client.load("nightly_rows@2", frame.assign(seconds=None, store_count=1), mode="replace")

    assert [feature.last_read for feature in client.list_features(search="nightly")] == [None]
    batch = client.open_reader("nightly", manifest).get_vectors({"store_id": [0]})
    assert batch.to_numpy().tolist() == [[1.0]]
    (feature,) = client.list_features(search="KITCHENS")
    assert (feature.name, feature.readers) == ("minutes", ["nightly"])
    assert client.list_features(search="nightly", unused="1h") == []


def test_validation_needs_no_cluster(tmp_path):
    assert list(genlock.validate_definitions(DEFINITIONS)["views"]) == ["nightly"]

    (tmp_path / "bad.json").write_text(str(DEFINITIONS).replace("seconds / ", "second / "))
    with pytest.raises(genlock.GenlockError, match=r"bad\.json.*minutes.*second"):
        genlock.validate_definitions(tmp_path)
