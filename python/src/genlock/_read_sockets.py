"""Reads over HTTP/1.1. grpcio and http.client each cost more than the read itself."""

import asyncio
import contextlib
import os
import random
import re
import socket
import ssl
import time

_PATH = "/v1/packed-vectors"
_RECEIVE_BYTES = 1 << 16
_MAX_IDLE_COUNT = 64
_MAX_CONNECT_SECONDS = 1.0
_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)\r\n", re.IGNORECASE)


class ReadSockets:
    """A pool of connections to a gateway, each with one request at a time. Thread-safe.

    A client uses either ``post``, or ``post_async`` from one event loop.
    """

    def __init__(self, host: str, port: int, tls: ssl.SSLContext | None) -> None:
        self._host = host
        self._port = port
        self._tls = tls
        self._idle: list[socket.socket] = []
        self._idle_streams: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self._inherited_streams: list[object] = []
        self._process_id = os.getpid()
        self._busy_stream_count = 0
        self._head = b""
        self._is_closed = False

    def set_headers(self, headers: dict[str, str]) -> None:
        host = f"[{self._host}]" if ":" in self._host else self._host.encode("idna").decode()
        lines = [f"POST {_PATH} HTTP/1.1", f"host: {host}:{self._port}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        self._head = "\r\n".join([*lines, "content-length: "]).encode()

    def post(self, body: bytes, deadline: float) -> tuple[int, bytes]:
        """Returns the status and body of the reply, or raises ``OSError``."""
        self._discard_inherited_connections()
        request = b"%b%d\r\n\r\n%b" % (self._head, len(body), body)
        while True:
            try:
                connection = self._idle.pop()
            except IndexError:
                return self._exchange(self._connect(deadline), request, deadline)
            try:
                return self._exchange(connection, request, deadline)
            except (ConnectionError, ssl.SSLError):
                # The gateway has closed this idle connection.
                continue
            except TimeoutError:
                self._close_idle_connections()
                raise

    def has_free_stream(self) -> bool:
        return self._busy_stream_count < _MAX_IDLE_COUNT

    async def post_async(self, body: bytes, deadline: float) -> tuple[int, bytes]:
        self._discard_inherited_connections()
        request = b"%b%d\r\n\r\n%b" % (self._head, len(body), body)
        self._busy_stream_count += 1
        try:
            async with asyncio.timeout(_get_timeout(deadline)):
                while self._idle_streams:
                    with contextlib.suppress(ConnectionError, ssl.SSLError):
                        return await self._exchange_async(*self._idle_streams.pop(), request)
                return await self._exchange_async(*await self._connect_async(deadline), request)
        except TimeoutError:
            self._close_idle_connections()
            raise
        finally:
            self._busy_stream_count -= 1

    def close(self) -> None:
        self._discard_inherited_connections()
        self._is_closed = True
        self._close_idle_connections()

    def _close_idle_connections(self) -> None:
        """A silent drop affects all connections, and each would otherwise time out in turn."""
        idle, self._idle = self._idle, []
        for connection in idle:
            connection.close()
        while self._idle_streams:
            self._idle_streams.pop()[1].transport.abort()

    def _discard_inherited_connections(self) -> None:
        """After a fork, two processes on one connection would receive each other's replies."""
        if self._process_id != os.getpid():
            idle, self._idle = self._idle, []
            for connection in idle:
                connection.close()
            # Closing or finalizing a stream would remove it from the parent's event loop too.
            self._inherited_streams += self._idle_streams
            self._idle_streams = []
            self._process_id = os.getpid()

    def _connect(self, deadline: float) -> socket.socket:
        connection = self._connect_tcp(deadline)
        if self._tls is None:
            return connection
        with connection:
            return self._tls.wrap_socket(connection, server_hostname=self._host)

    def _connect_tcp(self, deadline: float) -> socket.socket:
        if self._is_closed:
            raise ConnectionError("the client is closed")
        return connect_to_any_address(self._host, self._port, deadline, _MAX_CONNECT_SECONDS)

    def _exchange(
        self, connection: socket.socket, request: bytes, deadline: float
    ) -> tuple[int, bytes]:
        try:
            connection.settimeout(_get_timeout(deadline))
            connection.sendall(request)
            data = _receive(connection, _RECEIVE_BYTES)
            while (head_end := data.find(b"\r\n\r\n")) < 0 and len(data) < _RECEIVE_BYTES:
                connection.settimeout(_get_timeout(deadline))
                data += _receive(connection, _RECEIVE_BYTES)
            status, length = _parse_head(data, head_end)
            parts = [data[head_end + 4 :]]
            missing_count = length - len(parts[0])
            while missing_count > 0:
                connection.settimeout(_get_timeout(deadline))
                parts.append(_receive(connection, min(missing_count, 1 << 20)))
                missing_count -= len(parts[-1])
        except BaseException:
            # The reply may still arrive, and must not answer the next request.
            connection.close()
            raise
        if status == 200 and missing_count == 0 and len(self._idle) < _MAX_IDLE_COUNT:
            self._idle.append(connection)
        else:
            connection.close()
        return status, b"".join(parts)

    async def _connect_async(
        self, deadline: float
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        connection = await asyncio.to_thread(self._connect_tcp, deadline)
        host = self._host if self._tls else None
        return await asyncio.open_connection(sock=connection, ssl=self._tls, server_hostname=host)

    async def _exchange_async(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, request: bytes
    ) -> tuple[int, bytes]:
        is_reusable = False
        try:
            writer.write(request)
            head = await reader.readuntil(b"\r\n\r\n")
            status, length = _parse_head(head, len(head) - 4)
            body = await reader.readexactly(length)
            is_reusable = status == 200 and not self._is_closed
            return status, body
        except (asyncio.IncompleteReadError, asyncio.LimitOverrunError) as error:
            raise ConnectionError("the reply is incomplete") from error
        finally:
            if is_reusable:
                self._idle_streams.append((reader, writer))
            else:
                writer.transport.abort()


def connect_to_any_address(
    host: str, port: int, deadline: float, max_attempt_seconds: float
) -> socket.socket:
    """Tries the addresses of ``host`` in random order, which spreads calls over its gateways."""
    addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    random.shuffle(addresses)
    for index, (family, kind, protocol, _, address) in enumerate(addresses):
        try:
            with contextlib.ExitStack() as cleanup:
                connection = cleanup.enter_context(socket.socket(family, kind, protocol))
                connection.settimeout(min(max_attempt_seconds, _get_timeout(deadline) / 2))
                connection.connect(address)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                cleanup.pop_all()
                return connection
        except OSError:
            if index == len(addresses) - 1:
                raise
    raise ConnectionError(f"{host} has no address")


def _parse_head(data: bytes, head_end: int) -> tuple[int, int]:
    """Returns the status, and the length of the body."""
    length = _CONTENT_LENGTH.search(data, 0, head_end + 2)
    if length is None or not data.startswith(b"HTTP/1.1 ") or not data[9:12].isdigit():
        raise OSError("the reply is not HTTP/1.1 with a Content-Length")
    return int(data[9:12]), int(length[1])


def _get_timeout(deadline: float) -> float:
    seconds = deadline - time.monotonic()
    if seconds <= 0:
        raise TimeoutError("the deadline has passed")
    return seconds


def _receive(connection: socket.socket, max_byte_count: int) -> bytes:
    data = connection.recv(max_byte_count)
    if not data:
        raise ConnectionError("the gateway closed the connection")
    return data
