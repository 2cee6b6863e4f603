"""The HTTP connections of reads, against a server that echoes each body."""

import asyncio
import contextlib
import os
import random
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from genlock._connection import Connection
from genlock._read_sockets import ReadSockets


class EchoHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        self.server.client_ports.append(self.client_address[1])
        if body == b"late":
            self.server.may_answer.wait()
        if body == b"burst":
            self.server.burst_barrier.wait()
        self.close_connection = body in (b"close", b"cut", b"late")
        with contextlib.suppress(ConnectionError):
            self.send_body(body)

    def send_body(self, body):
        self.send_response(200)
        self.send_header("Content-Length", str(len(body) + (body == b"cut")))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), EchoHandler) as server:
        server.client_ports = []
        server.may_answer = threading.Event()
        server.burst_barrier = threading.Barrier(3)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.may_answer.set()
        server.shutdown()


@pytest.fixture(params=["blocking", "async"])
def post(server, request):
    sockets = ReadSockets("127.0.0.1", server.server_port, None)
    sockets.set_headers({})
    with asyncio.Runner() as runner:

        def post_body(body, timeout=60):
            deadline = time.monotonic() + timeout
            if request.param == "blocking":
                return sockets.post(body, deadline)[1]
            return runner.run(sockets.post_async(body, deadline))[1]

        yield post_body
        sockets.close()


def test_connection_is_reused_and_replaced_once_the_server_closes_it(server, post):
    bodies = [b"a", bytes(range(256)) * 20_000, b"close", b"b"]

    assert [post(body) for body in bodies] == bodies
    assert len(set(server.client_ports)) == 2


def test_late_reply_does_not_answer_the_next_request(server, post):
    with pytest.raises(TimeoutError):
        post(b"late", timeout=0.05)
    server.may_answer.set()

    assert post(b"next") == b"next"


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("is_blocking", [True, False])
def test_forked_process_does_not_use_the_connection_of_its_parent(server, is_blocking):
    sockets = ReadSockets("127.0.0.1", server.server_port, None)
    sockets.set_headers({})

    def post_body(runner, body):
        deadline = time.monotonic() + 60
        if is_blocking:
            return sockets.post(body, deadline)[1]
        return runner.run(sockets.post_async(body, deadline))[1]

    with asyncio.Runner() as runner, contextlib.closing(sockets):
        post_body(runner, b"before")
        if (child_pid := os.fork()) == 0:
            exit_code = 1
            try:
                exit_code = int(post_body(asyncio.Runner(), b"child") != b"child")
                sockets.close()
            finally:
                os._exit(exit_code)
        child_status = os.waitpid(child_pid, 0)[1]

        assert post_body(runner, b"after") == b"after"
    assert child_status == 0
    before_port, child_port, after_port = server.client_ports
    assert before_port == after_port != child_port


@pytest.mark.parametrize("is_blocking", [True, False])
def test_timeout_closes_the_other_idle_connections(server, is_blocking):
    sockets = ReadSockets("127.0.0.1", server.server_port, None)
    sockets.set_headers({})

    async def post_body(body, timeout=60):
        if is_blocking:
            return await asyncio.to_thread(sockets.post, body, time.monotonic() + timeout)
        return await sockets.post_async(body, time.monotonic() + timeout)

    async def post_after_timeout():
        with contextlib.closing(sockets):
            await asyncio.gather(*(post_body(b"burst") for _ in range(3)))
            with pytest.raises(TimeoutError):
                await post_body(b"late", timeout=0.05)
            await post_body(b"next")

    asyncio.run(post_after_timeout())

    assert len(set(server.client_ports)) == 4


def test_http_calls_are_spread_over_the_addresses_of_a_name(server, monkeypatch):
    """The first address accepts connections and never answers, like a paused gateway."""
    with socket.create_server(("127.0.0.1", 0)) as paused:
        addresses = [
            (socket.AF_INET, socket.SOCK_STREAM, 0, "", address)
            for address in (paused.getsockname(), server.server_address)
        ]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: list(addresses))
        monkeypatch.setattr(random, "shuffle", list.reverse)
        connection = Connection("http://localhost:1", "", None, is_blocking=True)

        assert asyncio.run(connection.call_http("/v1/rollbacks", {"a": 1}, 30)) == {"a": 1}


def test_truncated_reply_is_an_error(post):
    with pytest.raises(ConnectionError):
        post(b"cut")
