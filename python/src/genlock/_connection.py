"""The address and credentials of a gateway, and the channels to it."""

import asyncio
import http.client
import json
import os
import socket
import ssl
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import grpc

from genlock import _grpc_over_http
from genlock._errors import (
    GenlockError,
    convert_rpc_error,
    create_argument_error,
    create_unimplemented_error,
    parse_http_error,
)
from genlock._proto import feature_service_pb2 as messages
from genlock._read_sockets import ReadSockets, connect_to_any_address

_DEFAULT_URL = "http://127.0.0.1:7700"
_DEFAULT_PORTS = {"http": 80, "https": 443}
_LOOPBACK_HOSTS = {"localhost", "127.0.0.1", "::1"}
# For so long after a failed HTTP read, reads use gRPC, which a proxy may be alone in passing.
_HTTP_READ_PAUSE_SECONDS = 10.0
_CHANNEL_OPTIONS = [
    # The gateway limits the size of its responses.
    ("grpc.max_receive_message_length", -1),
    # A name with several addresses spreads calls over several gateways.
    ("grpc.lb_policy_name", "round_robin"),
    # The default grows to 2 minutes, for which a restarted gateway would stay unused.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # A connection that was dropped silently would otherwise take every call for many minutes.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.ping_timeout_ms", 5000),
    ("grpc.http2.max_pings_without_data", 0),
]
_SERVICE = messages.DESCRIPTOR.services_by_name["FeatureService"]
_SERVICE_PATH = "/genlock.v1.FeatureService/"

# The process that has started gRPC's threads. A forked child has their state, but not the threads.
_grpc_process_id: int | None = None

_Result = TypeVar("_Result")


def _claim_grpc() -> bool:
    """Returns whether this process can use the gRPC library."""
    global _grpc_process_id
    _grpc_process_id = _grpc_process_id or os.getpid()
    return _grpc_process_id == os.getpid()


class Connection:
    """A gRPC channel and HTTP connections. If ``is_blocking``, its coroutines never suspend."""

    def __init__(
        self,
        url: str | None,
        token: str | None,
        ca_file: str | os.PathLike[str] | None,
        *,
        is_blocking: bool,
    ) -> None:
        self._is_blocking = is_blocking
        self._url = url or os.environ.get("GENLOCK_URL") or _DEFAULT_URL
        is_tls, host, port = _parse_url(self._url)
        self._explicit_token = token
        self._may_send_token = is_tls or host in _LOOPBACK_HOSTS
        self._address = (host, port)
        self._tls: ssl.SSLContext | None = None
        if ca_file and not is_tls:
            raise create_argument_error(f"ca_file is given, but url {self._url} is not https")
        certificates = None
        if is_tls:
            ca_file = ca_file or os.environ.get("GENLOCK_CA_FILE")
            certificates = _read_file("ca_file", ca_file) if ca_file else None
            self._tls = _create_tls_context(certificates)
        self._read_sockets = ReadSockets(host, port, self._tls)
        self._http_read_resume_time = 0.0
        self._metadata: tuple[tuple[str, str], ...] = ()
        self._load_token()
        self._certificates = certificates
        self._ca_file = os.path.abspath(ca_file) if ca_file else None
        self._channel: Any = None
        self._methods: dict[str, Any] = {}
        self._channel_lock = threading.Lock()

    def _open_channel(self) -> None:
        """Runs at the first call, because an asyncio channel belongs to the running loop."""
        host, port = self._address
        target = f"dns:///[{host}]:{port}" if ":" in host else f"dns:///{host}:{port}"
        api: Any = grpc if self._is_blocking else grpc.aio
        with self._channel_lock:
            if self._methods:
                return
            if self._tls:
                credentials = grpc.ssl_channel_credentials(self._certificates)
                self._channel = api.secure_channel(target, credentials, _CHANNEL_OPTIONS)
            else:
                # A proxy that the environment names would see the token.
                proxy_option = ("grpc.enable_http_proxy", host not in _LOOPBACK_HOSTS)
                self._channel = api.insecure_channel(target, [*_CHANNEL_OPTIONS, proxy_option])
            self._methods = {
                method.name: self._channel.unary_unary(
                    _SERVICE_PATH + method.name,
                    getattr(messages, method.input_type.name).SerializeToString,
                    getattr(messages, method.output_type.name).FromString,
                )
                for method in _SERVICE.methods
            }

    def _load_token(self) -> None:
        token = _find_token(self._explicit_token)
        if token and not self._may_send_token:
            raise create_argument_error(f"url {self._url} would expose the token; use https")
        self._metadata = (("authorization", f"Bearer {token}"),) if token else ()
        self._read_sockets.set_headers(dict(self._metadata))

    def _is_token_replaced(self, failure: GenlockError, sent: object) -> bool:
        """A refused method did not run, so its call is repeated if the token file was replaced."""
        if failure.code == "UNAUTHENTICATED":
            self._load_token()
            return self._metadata != sent
        return False

    async def try_http_read(self, request: Any, timeout: float) -> Any:
        """Returns the response, or None if the read should go through ``call`` instead."""
        now = time.monotonic()
        if now < self._http_read_resume_time or not self._read_sockets.has_free_stream():
            return None
        try:
            message = request.SerializeToString()
            if self._is_blocking:
                status, body = self._read_sockets.post(message, now + timeout)
            else:
                status, body = await self._read_sockets.post_async(message, now + timeout)
            if status == 200:
                return messages.GetVectorsResponse.FromString(body)
            failure = parse_http_error(body)
        except OSError:
            failure = None
        if failure is None:
            self._http_read_resume_time = time.monotonic() + _HTTP_READ_PAUSE_SECONDS
        elif failure.code != "UNAUTHENTICATED":
            raise failure
        return None

    async def call_http(
        self, path: str, body: Any, timeout: float, *, idempotency_key: str | None = None
    ) -> Any:
        """Sends JSON in a POST, or without a body a GET, and returns the parsed reply."""
        try:
            text = None if body is None else json.dumps(body).encode()
        except (TypeError, ValueError) as error:
            raise create_argument_error(f"an argument is not valid JSON: {error}") from error
        while True:
            metadata = self._metadata
            headers = dict(metadata) | (
                {"Idempotency-Key": idempotency_key} if idempotency_key else {}
            )
            code = "OUTCOME_UNKNOWN" if idempotency_key else "UNAVAILABLE"
            response, reply = await self._send_http(path, text, headers, timeout, code)
            if response.status == 200:
                return json.loads(reply)
            failure = parse_http_error(reply)
            if failure is None:
                raise GenlockError(code, f"gateway {self._url}: HTTP status {response.status}")
            if not self._is_token_replaced(failure, metadata):
                raise failure

    async def _send_http(
        self, path: str, body: bytes | None, headers: dict[str, str], timeout: float, code: str
    ) -> tuple[http.client.HTTPResponse, bytes]:
        """``code`` is that of a failure after the connection was established."""

        def exchange_messages() -> tuple[http.client.HTTPResponse, bytes]:
            connection = (
                http.client.HTTPSConnection(*self._address, timeout=timeout, context=self._tls)
                if self._tls
                else http.client.HTTPConnection(*self._address, timeout=timeout)
            )
            failure_code = "UNAVAILABLE"
            try:
                connection.sock = self._connect_socket(timeout)
                failure_code = code
                connection.request("GET" if body is None else "POST", path, body, headers)
                response = connection.getresponse()
                return response, response.read()
            except (OSError, http.client.HTTPException) as error:
                raise GenlockError(failure_code, f"gateway {self._url}: {error}") from error
            except ValueError as error:
                raise create_argument_error(str(error)) from error
            finally:
                connection.close()

        return await self.run_blocking(exchange_messages)

    def _connect_socket(self, timeout: float) -> socket.socket:
        """``http.client`` would always take the first address, even if its gateway hangs."""
        host, port = self._address
        connection = connect_to_any_address(host, port, time.monotonic() + timeout, timeout)
        connection.settimeout(timeout)
        if self._tls is None:
            return connection
        with connection:
            return self._tls.wrap_socket(connection, server_hostname=host)

    async def run_blocking(self, function: Callable[[], _Result]) -> _Result:
        return function() if self._is_blocking else await asyncio.to_thread(function)

    def create_command_environment(self) -> dict[str, str]:
        """Returns the environment in which the ``genlock`` command acts as this connection."""
        environment = os.environ | {"GENLOCK_URL": self._url}
        if self._explicit_token is not None:
            environment.pop("GENLOCK_TOKEN_FILE", None)
            environment["GENLOCK_TOKEN"] = self._explicit_token
        if self._ca_file:
            environment["GENLOCK_CA_FILE"] = self._ca_file
        return environment

    async def sleep(self, seconds: float) -> None:
        if self._is_blocking:
            time.sleep(seconds)
        else:
            await asyncio.sleep(seconds)

    async def call(
        self,
        method: str,
        request: Any,
        timeout: float,
        *,
        is_change: bool = False,
        idempotency_key: str | None = None,
    ) -> Any:
        """Returns the response of ``method``, or raises ``GenlockError``."""
        key_metadata = (("idempotency-key", idempotency_key),) if idempotency_key else ()
        while True:
            token_metadata = self._metadata
            metadata = token_metadata + key_metadata
            try:
                if not _claim_grpc():
                    return await self._call_over_http(method, request, metadata, timeout, is_change)
                if not self._methods:
                    self._open_channel()
                result = self._methods[method](request, timeout=timeout, metadata=metadata)
                return result if self._is_blocking else await result
            except grpc.RpcError as error:
                failure = convert_rpc_error(error, self._url, is_change=is_change)
            except GenlockError as error:
                failure = error
            if not self._is_token_replaced(failure, token_metadata):
                raise failure

    async def _call_over_http(
        self,
        method: str,
        request: Any,
        metadata: tuple[tuple[str, str], ...],
        timeout: float,
        is_change: bool,
    ) -> Any:
        code = "OUTCOME_UNKNOWN" if is_change else "UNAVAILABLE"
        response, body = await self._send_http(
            _SERVICE_PATH + method,
            _grpc_over_http.encode_request(request.SerializeToString()),
            dict(metadata) | _grpc_over_http.HEADERS,
            max(timeout, 0.001),
            code,
        )
        if response.status == http.HTTPStatus.NOT_FOUND:
            raise create_unimplemented_error(self._url)
        message = _grpc_over_http.decode_response(response.headers, body)
        if message is None:
            raise GenlockError(
                code, f"gateway {self._url}: HTTP status {response.status} without a gRPC message"
            )
        response_name = _SERVICE.methods_by_name[method].output_type.name
        return getattr(messages, response_name).FromString(message)

    async def close(self) -> None:
        self._read_sockets.close()
        if self._channel is not None and _claim_grpc():
            result = self._channel.close()
            if not self._is_blocking:
                await result


def _create_tls_context(certificates: bytes | None) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(
            cadata=certificates.decode("ascii", "ignore") if certificates else None
        )
    except ssl.SSLError as error:
        raise create_argument_error(f"ca_file has no PEM certificate: {error}") from error
    # Python 3.13 would refuse certificates that gRPC accepts.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


def _parse_url(url: str) -> tuple[bool, str, int]:
    try:
        parts = urlsplit(url)
        if parts.scheme in _DEFAULT_PORTS and parts.hostname and parts.path in ("", "/"):
            return (
                parts.scheme == "https",
                parts.hostname,
                parts.port or _DEFAULT_PORTS[parts.scheme],
            )
    except ValueError as error:
        raise create_argument_error(f"url {url!r}: {error}") from error
    raise create_argument_error(f"url is {url!r}; expected http://host:port or https://host:port")


def _find_token(token: str | None) -> str:
    if token is None:
        token = os.environ.get("GENLOCK_TOKEN", "")
        if not token and (path := os.environ.get("GENLOCK_TOKEN_FILE")):
            token = _read_file("GENLOCK_TOKEN_FILE", path).decode(errors="replace")
    token = token.strip()
    if not (token.isascii() and token.isprintable()):
        raise create_argument_error("token has characters other than printable ASCII")
    return token


def _read_file(parameter: str, path: str | os.PathLike[str]) -> bytes:
    try:
        return Path(path).read_bytes()
    except OSError as error:
        raise create_argument_error(f"cannot read {parameter}: {error}") from error
