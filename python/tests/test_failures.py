"""Delays and failures, from a scripted gateway on a simulated clock."""

import asyncio
import select
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import grpc
import pytest

import genlock
from genlock._errors import convert_rpc_error
from genlock._proto import feature_service_pb2 as messages

MANIFEST = genlock.Manifest("id", (), (), "")


class ScriptedGateway(grpc.GenericRpcHandler):
    """Answers read N with epoch N and a lease of 1 s, after the Nth delay."""

    def __init__(self):
        self.delays = []
        self.description = messages.DescribeReaderResponse()
        self.read_count = 0
        self.now = 0.0
        self.is_client_suspended = False
        self.server = grpc.server(ThreadPoolExecutor(1), [self])
        self.url = f"http://127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"

    def service(self, details):
        if details.method.endswith("/WriteKeyedRows"):
            return None
        is_read = details.method.endswith("/GetVectors")
        return grpc.unary_unary_rpc_method_handler(
            self._read if is_read else lambda *_: self.description.SerializeToString()
        )

    def _read(self, request, context):
        self.now += self.delays[self.read_count]
        self.read_count += 1
        response = messages.GetVectorsResponse(epoch=self.read_count, lease_micros=1_000_000)
        return response.SerializeToString()


@pytest.fixture
def gateway(monkeypatch):
    gateway = ScriptedGateway()
    clocks = SimpleNamespace(
        monotonic=lambda: 0 if gateway.is_client_suspended else gateway.now,
        time=lambda: gateway.now if gateway.is_client_suspended else 0,
    )
    monkeypatch.setattr("genlock._async_client.time", clocks)
    gateway.server.start()
    yield gateway
    gateway.server.stop(None)


def read_blocking(url):
    with genlock.connect(url) as client:
        return client.open_reader("model", MANIFEST).get_vectors({}, timeout=50)


def read_async(url):
    async def read():
        async with genlock.connect_async(url) as client:
            reader = await client.open_reader("model", MANIFEST)
            return await reader.get_vectors({}, timeout=50)

    return asyncio.run(read())


@pytest.mark.parametrize("read", [read_blocking, read_async])
def test_response_that_outlives_its_lease_is_read_again(gateway, read):
    gateway.delays = [1.001, 0.999]

    assert read(gateway.url).epoch == 2


@pytest.mark.parametrize("read", [read_blocking, read_async])
def test_lease_ends_while_the_monotonic_clock_is_suspended(gateway, read):
    gateway.is_client_suspended = True
    gateway.delays = [1.001, 0.999]

    assert read(gateway.url).epoch == 2


@pytest.mark.parametrize("read", [read_blocking, read_async])
def test_read_times_out_if_every_response_outlives_its_lease(gateway, read):
    gateway.delays = [30, 30]

    with pytest.raises(genlock.GenlockError, match=r"TIMEOUT.*lease"):
        read(gateway.url)


def test_lost_gateway_makes_a_read_unavailable_and_a_write_unknown(gateway):
    with genlock.connect(gateway.url) as client:
        reader = client.open_reader("model", MANIFEST)
        gateway.server.stop(None).wait()

        with pytest.raises(genlock.GenlockError, match=f"UNAVAILABLE: gateway {gateway.url}"):
            reader.get_vectors({}, timeout=50)
        with pytest.raises(genlock.GenlockError, match="OUTCOME_UNKNOWN") as failure:
            client.write_rows("source@1", {"key": [1]})
        assert failure.value.is_retryable


@pytest.mark.parametrize(
    ("extra_columns", "key", "expected_hint"),
    [
        ({}, None, "has no idempotency_key, so a repeat is a new write"),
        ({}, "batch", "retry with idempotency_key='batch'"),
        ({"_created_time": ["2020-01-01"]}, None, "repeat the call with the same _created_time"),
    ],
)
def test_write_with_an_unknown_outcome_says_how_to_repeat_it(
    gateway, extra_columns, key, expected_hint
):
    with genlock.connect(gateway.url) as client:
        gateway.server.stop(None).wait()

        with pytest.raises(genlock.GenlockError, match=expected_hint):
            client.write_rows("source@1", {"key": [1]} | extra_columns, idempotency_key=key)


@pytest.mark.parametrize("url", ["127.0.0.1:1", "http://127.0.0.1:port", "http://127.0.0.1:1/v1"])
def test_invalid_url_is_named(url):
    with pytest.raises(genlock.GenlockError, match=f"INVALID_ARGUMENT.*{url}"):
        genlock.connect(url)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [("{", "not a manifest"), ("{}", "no field"), ('{"format_version": 2}', "format_version is 2")],
)
def test_invalid_manifest_file_is_named(tmp_path, text, expected_message):
    (tmp_path / "model.json").write_text(text)

    with pytest.raises(genlock.GenlockError, match=rf"model\.json: .*{expected_message}"):
        genlock.Manifest.read(tmp_path / "model.json")


def test_slow_answer_about_the_active_model_is_asked_again(gateway, monkeypatch):
    with genlock.connect(gateway.url) as client:
        reader = client.open_reader("eta", MANIFEST)
        answers = iter([(1.9, "outdated"), (1.7, "current")])

        async def describe_reader(*_):
            seconds, model = next(answers)
            gateway.now += seconds
            return messages.DescribeReaderResponse(active_model=model)

        monkeypatch.setattr("genlock._connection.Connection.call", describe_reader)

        assert reader.get_active_model().version == "current"


def test_http_response_that_outlives_its_lease_is_read_again(gateway, monkeypatch):
    gateway.description = messages.DescribeReaderResponse(serves_http_reads=True)
    gateway.delays = [1.001, 0.999]
    monkeypatch.setattr(
        "genlock._read_sockets.ReadSockets.post", lambda *_: (200, gateway._read(None, None))
    )

    assert read_blocking(gateway.url).epoch == 2


@pytest.mark.parametrize("read", [read_blocking, read_async])
def test_read_uses_grpc_where_only_that_passes(gateway, read):
    gateway.description = messages.DescribeReaderResponse(serves_http_reads=True)
    gateway.delays = [0]

    assert read(gateway.url).epoch == 1


class DroppingProxy(socketserver.ThreadingTCPServer):
    """Forwards connections, and after ``drop_connections`` discards the bytes of the open ones."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self._port = port
        self._drop_count = 0

    def drop_connections(self):
        self._drop_count += 1

    def finish_request(self, request, client_address):
        drop_count = self._drop_count
        with socket.create_connection(("127.0.0.1", self._port)) as upstream, suppress(OSError):
            while True:
                source = select.select([request, upstream], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if drop_count == self._drop_count:
                    (upstream if source is request else request).sendall(data)


def test_silently_dropped_connection_is_replaced(gateway):
    with DroppingProxy(int(gateway.url.rsplit(":", 1)[1])) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with genlock.connect(f"http://127.0.0.1:{proxy.server_address[1]}") as client:
            client.open_reader("model", MANIFEST)
            proxy.drop_connections()
            reader = None
            for _ in range(15):
                with suppress(genlock.GenlockError):
                    reader = reader or client.open_reader("model", MANIFEST, timeout=2)
        proxy.shutdown()

    assert reader is not None


def test_clock_skew_is_retryable():
    assert genlock.GenlockError("CLOCK_SKEW", "").is_retryable


def test_plain_connection_with_a_token_avoids_the_proxy_of_the_environment(gateway, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        monkeypatch.setenv("grpc_proxy", f"http://127.0.0.1:{proxy.getsockname()[1]}")
        for name in ("no_grpc_proxy", "no_proxy"):
            monkeypatch.delenv(name, raising=False)

        with genlock.connect(gateway.url, token="secret") as client:
            client.open_reader("model", MANIFEST, timeout=5)

        assert select.select([proxy], [], [], 0)[0] == []


def test_async_client_may_be_created_before_its_event_loop(gateway):
    client = genlock.connect_async(gateway.url)

    async def open_reader():
        async with client:
            return await client.open_reader("model", MANIFEST)

    assert asyncio.run(open_reader()).key_names == ()


@pytest.mark.parametrize("status", [grpc.StatusCode.INTERNAL, grpc.StatusCode.UNKNOWN])
def test_change_whose_stream_was_reset_has_an_unknown_outcome(status):
    error = grpc.aio.AioRpcError(status, grpc.aio.Metadata(), grpc.aio.Metadata(), "RST_STREAM")

    assert convert_rpc_error(error, "gateway", is_change=True).code == "OUTCOME_UNKNOWN"
    assert convert_rpc_error(error, "gateway", is_change=False).code == "INTERNAL"


def test_keyed_write_fails_if_the_gateway_ignores_the_key(gateway):
    # Like a gateway of 0.2.0, the scripted one acknowledges WriteRows without reading its metadata.
    with genlock.connect(gateway.url) as client:
        assert client.write_rows("source@1", {"id": [1]}, overwrite=True) == 1
        with pytest.raises(genlock.GenlockError, match="upgrade the gateway"):
            client.write_rows("source@1", {"id": [1]}, overwrite=True, idempotency_key="repair")
