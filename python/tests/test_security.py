import asyncio
import base64
import json
import time
from datetime import UTC, datetime

import pytest

import genlock
from local_cluster import LocalCluster, define_source, define_view

ROWS = {"event_time": [datetime.now(UTC)], "level": [5]}


@pytest.fixture(scope="module")
def secure_cluster(tmp_path_factory):
    options = ["--secure", "--registry-nodes=1", "--store-nodes=1"]
    cluster = LocalCluster(tmp_path_factory.mktemp("secure"), *options)
    cluster.start()
    yield cluster
    cluster.stop()


@pytest.fixture(scope="module")
def manifest(secure_cluster):
    secure_cluster.apply(
        sources=[define_source("levels", [], {"level": "int32"})],
        views=[define_view("totals", "levels", {"level": "int32"})],
    )
    return secure_cluster.promote("model", "totals@1:*")


def connect(cluster, token):
    return genlock.connect(cluster.url, token=token, ca_file=cluster.environment["GENLOCK_CA_FILE"])


def repeat_until_failure(call):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        call()


def test_each_token_permits_only_its_role(secure_cluster, manifest):
    with connect(secure_cluster, secure_cluster.issue_token("writer:levels")) as client:
        assert client.write_rows("levels@1", ROWS) == 1
        with pytest.raises(genlock.GenlockError, match="PERMISSION_DENIED"):
            client.open_reader("model", manifest)
        with pytest.raises(genlock.GenlockError, match=r"PERMISSION_DENIED.*admin"):
            client.erase_keys({"shop": [1]})
    with connect(secure_cluster, secure_cluster.issue_token("reader:model")) as client:
        assert client.open_reader("model", manifest).get_vectors({}).to_numpy().tolist() == [[5]]
        with pytest.raises(genlock.GenlockError, match="PERMISSION_DENIED"):
            client.write_rows("levels@1", ROWS)


def test_reader_gets_a_request_view_but_cannot_select_its_input(secure_cluster, manifest):
    scaled = {"name": "scaled", "type": "int64", "expression": "totals.level * request.factor"}
    fields = [{"name": "factor", "type": "int64"}]
    view = {
        "name": "scale",
        "request": fields,
        "inputs": {"totals": "totals"},
        "features": [scaled],
    }
    secure_cluster.apply(request_views=[view])
    scaling = secure_cluster.promote("scaling", "scale@1:*")
    with connect(secure_cluster, secure_cluster.issue_token("writer:levels")) as client:
        client.write_rows("levels@1", ROWS)
    with connect(secure_cluster, secure_cluster.issue_token("reader:scaling")) as client:
        reader = client.open_reader("scaling", scaling)
        assert reader.get_vectors({"factor": [2, 3]}).to_numpy().tolist() == [[10], [15]]
        with pytest.raises(genlock.GenlockError, match="is not among those read"):
            client.open_reader("scaling", scaling, features=["totals:level"])
        with pytest.raises(genlock.GenlockError, match="PERMISSION_DENIED"):
            client.open_reader("model", manifest)


def test_reads_over_tls_need_no_grpc_call(secure_cluster, manifest, monkeypatch):
    token = secure_cluster.issue_token("reader:model")
    ca_file = secure_cluster.environment["GENLOCK_CA_FILE"]

    async def read():
        async with genlock.connect_async(
            secure_cluster.url, token=token, ca_file=ca_file
        ) as client:
            async_reader = await client.open_reader("model", manifest)
            monkeypatch.delattr("genlock._connection.Connection.call")
            return await async_reader.get_vectors({})

    with connect(secure_cluster, token) as client:
        reader = client.open_reader("model", manifest)
        assert asyncio.run(read()).generations == reader.get_vectors({}).generations == [1]


def test_revoked_token_is_refused_on_a_connection_that_has_used_it(secure_cluster, manifest):
    token = secure_cluster.issue_token("reader:model")
    token_id = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))["jti"]
    credentials = f"--credentials={secure_cluster.directory / 'data' / 'credentials'}"
    with connect(secure_cluster, token) as client:
        reader = client.open_reader("model", manifest)
        assert reader.get_vectors({}).generations == [1]
        secure_cluster.run("token", "revoke", credentials, token_id)

        with pytest.raises(genlock.GenlockError, match="is revoked"):
            repeat_until_failure(reader.get_active_manifest_id)
        with pytest.raises(genlock.GenlockError, match="is revoked"):
            reader.get_vectors({})


def test_call_without_a_token_is_unauthenticated(secure_cluster, manifest):
    with (
        connect(secure_cluster, None) as client,
        pytest.raises(genlock.GenlockError, match="UNAUTHENTICATED"),
    ):
        client.open_reader("model", manifest)


def test_gateway_is_not_trusted_without_its_ca(secure_cluster, manifest):
    with (
        genlock.connect(secure_cluster.url) as client,
        pytest.raises(genlock.GenlockError, match=r"UNAVAILABLE.*(?i:certificate.verify.failed)"),
    ):
        client.open_reader("model", manifest)


def test_credentials_come_from_the_environment(secure_cluster, manifest, monkeypatch):
    for name, value in secure_cluster.environment.items():
        monkeypatch.setenv(name, value)

    with genlock.connect() as client:
        assert client.open_reader("model", manifest).get_active_manifest_id() == manifest.id


def test_replaced_token_file_is_used_once_the_old_token_is_refused(
    secure_cluster, manifest, monkeypatch, tmp_path
):
    token_file = tmp_path / "token"
    token_file.write_text("expired")
    monkeypatch.setenv("GENLOCK_TOKEN_FILE", str(token_file))

    with connect(secure_cluster, None) as client:
        with pytest.raises(genlock.GenlockError, match="UNAUTHENTICATED"):
            client.open_reader("model", manifest)
        token_file.write_text(secure_cluster.issue_token("reader:model"))
        assert client.open_reader("model", manifest).get_active_manifest_id() == manifest.id
