import asyncio
import json
import re
import subprocess
import time
from datetime import UTC, datetime

import pytest

import genlock
from local_cluster import COMMAND, define_source, define_view


def define_prep(name, expression, **source_fields):
    return {
        "sources": [define_source(f"{name}_rows", [], {"seconds": "float64"}, **source_fields)],
        "views": [define_view(name, f"{name}_rows", {}, ("time", "float64", expression))],
    }


def test_model_is_applied_promoted_and_rolled_back(client, tmp_path):
    (tmp_path / "team").mkdir()
    (tmp_path / "team" / "prep.json").write_text(json.dumps(define_prep("prep", "seconds")))
    (tmp_path / "README.md").write_text("Not a definition.")
    assert client.plan_definitions(tmp_path).created == ["prep_rows@1", "prep@1"]
    assert client.apply_definitions(tmp_path, wait=True).created == ["prep_rows@1", "prep@1"]
    client.write_rows("prep_rows@1", {"event_time": [datetime.now(UTC)], "seconds": [540.0]})
    old = client.create_manifest(["prep@1:*"])
    old.write(tmp_path / "old")
    client.promote_manifest("eta", genlock.Manifest.read(tmp_path / "old"))

    applied = client.apply_definitions(define_prep("prep", "seconds / 60.0"), wait=True)
    new = client.create_manifest([f"{applied.views['prep']}:*"])
    assert client.admit_manifest("eta", new).active_manifest_ids == {"eta": old.id}
    client.promote_manifest("eta", new, dry_run=True)
    reader = client.open_reader("eta", new, ["prep:time"])
    assert reader.get_vectors({}).to_numpy().tolist() == [[9.0]]
    assert client.promote_manifest("eta", new).active_manifest_ids == {"eta": new.id}
    (warning,) = client.promote_manifest("eta", new).warnings
    assert f"would make manifest {old.id} active" in warning
    assert client.promote_view("prep@2").active_manifest_ids == {}

    rollback = client.roll_back_deployment("eta", idempotency_key="once")
    assert rollback.active_manifest_ids == {"eta": old.id}
    assert client.roll_back_deployment("eta", idempotency_key="once") == rollback
    with pytest.raises(genlock.GenlockError, match=r"CONFLICT.*no earlier route"):
        client.roll_back_deployment("eta")


def test_refused_rollback_has_a_reason_and_can_accept_a_shared_gap(client):
    def promote(expression):
        definitions = define_prep("paused_input", expression)
        definitions["sources"][0]["max_lag"] = "1s"
        applied = client.apply_definitions(definitions, wait=True)
        manifest = client.create_manifest([f"{applied.views['paused_input']}:*"])
        client.promote_manifest("paused_input", manifest)
        return manifest

    old = promote("seconds")
    promote("seconds / 60.0")
    client.write_rows(
        "paused_input_rows@1", {"event_time": [datetime.now(UTC)], "seconds": [540.0]}
    )
    time.sleep(2)

    with pytest.raises(genlock.GenlockError) as failure:
        client.roll_back_deployment("paused_input")
    assert failure.value.reason == "INPUT_LAGGING"
    rollback = client.roll_back_deployment(
        "paused_input", accept_shared_gap=True, reason="an incident"
    )
    assert rollback.active_manifest_ids == {"paused_input": old.id}


def test_wait_for_a_missed_row_ends_before_the_timeout(client):
    for generation in (1, 2):
        definitions = define_prep("moved_prep", "seconds")
        definitions["sources"][0]["revision"] = str(generation)
        client.apply_definitions(definitions, wait=True)
    row = {"event_time": [datetime.now(UTC)], "seconds": [540.0]}
    client.write_rows("moved_prep_rows@2", row, revision="2")

    with pytest.raises(genlock.GenlockError) as failure:
        client.promote_manifest(
            "moved_prep", client.create_manifest(["moved_prep@1:*"]), timeout=15
        )
    assert failure.value.reason == "KEYS_MISSED"


def test_async_apply_names_the_load_that_a_view_waits_for(cluster):
    async def apply():
        async with genlock.connect_async(cluster.url) as client:
            definitions = define_prep("unloaded", "seconds", initial_load="required")
            await client.apply_definitions(definitions, wait=True)

    with pytest.raises(genlock.GenlockError, match="genlock load unloaded_rows@1"):
        asyncio.run(apply())


def test_unreadable_definitions_are_named(client, tmp_path):
    with pytest.raises(genlock.GenlockError, match=r"INVALID_ARGUMENT.*absent\.yaml"):
        client.plan_definitions([tmp_path / "absent.yaml"])
    with pytest.raises(genlock.GenlockError, match=r"has no \.yaml"):
        client.plan_definitions(tmp_path)


def test_model_version_is_a_rollback_step(client):
    client.apply_definitions(define_prep("retrained", "seconds"), wait=True)
    manifest = client.create_manifest(["retrained@1:*"])
    client.promote_manifest("retrained", manifest, model="v1")
    assert client.promote_manifest("retrained", manifest, model="v2").warnings == ()
    reader = client.open_reader("retrained", manifest)
    assert reader.get_active_model() == genlock.ActiveModel(manifest.id, "v2")

    (status,) = client.get_status(deployments="retrained")["deployments"]
    assert (status["active_model"], status["rollback_model"]) == ("v2", "v1")
    assert client.roll_back_deployment("retrained").active_models == {"retrained": "v1"}
    with pytest.raises(genlock.GenlockError, match="has no watch"):
        client.wait_for_watch("retrained")


def test_command_that_waits_for_its_watch_reports_the_rollback(client, cluster):
    client.apply_definitions(define_prep("watched", "seconds"), wait=True)
    manifest = client.create_manifest(["watched@1:*"])
    client.promote_manifest("watched", manifest, model="v1")
    reader = client.open_reader("watched", manifest)
    arguments = ["--model=v2", "--watch=1m", "--max-missing-fraction=0", "--wait"]
    command = [COMMAND, "promote", f"watched={manifest.id}", f"--url={cluster.url}", *arguments]

    pipe = subprocess.PIPE
    with subprocess.Popen([*command, "--json"], stdout=pipe, stderr=pipe, text=True) as process:
        while process.poll() is None:
            reader.get_vectors({})
        assert process.returncode == 1
        assert json.load(process.stdout)["error"]["code"] == "CONFLICT"
        assert re.search(r"ROLLED_BACK: (\d+) of \1 values of watched:time", process.stderr.read())
    assert client.wait_for_watch("watched").state == "ROLLED_BACK"

    command[command.index("--watch=1m")] = "--watch=1s"
    reply = json.loads(subprocess.check_output([*command, "--json"]))
    assert reply["deployments"][0]["watch"]["state"] == "UNREAD"
