"""The address and credentials of a gateway, and the channels to it."""

import os
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import grpc

from genlock._errors import convert_rpc_error, create_argument_error
from genlock._proto import feature_service_pb2 as messages

_DEFAULT_URL = "http://127.0.0.1:7700"
_DEFAULT_PORTS = {"http": 80, "https": 443}
_LOOPBACK_HOSTS = {"localhost", "127.0.0.1", "::1"}
_CHANNEL_OPTIONS = [
    # The gateway limits the size of its responses.
    ("grpc.max_receive_message_length", -1),
    # A name with several addresses spreads calls over several gateways.
    ("grpc.lb_policy_name", "round_robin"),
    # The default grows to 2 minutes, for which a restarted gateway would stay unused.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
]


class Connection:
    """A gRPC channel. If ``is_blocking``, its coroutines block instead of suspending."""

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
        self._metadata = self._create_metadata()
        if ca_file and not is_tls:
            raise create_argument_error(f"ca_file is given, but url {self._url} is not https")
        target = f"dns:///[{host}]:{port}" if ":" in host else f"dns:///{host}:{port}"
        api: Any = grpc if is_blocking else grpc.aio
        if is_tls:
            ca_file = ca_file or os.environ.get("GENLOCK_CA_FILE")
            certificates = _read_file("ca_file", ca_file) if ca_file else None
            credentials = grpc.ssl_channel_credentials(certificates)
            self._channel = api.secure_channel(target, credentials, _CHANNEL_OPTIONS)
        else:
            self._channel = api.insecure_channel(target, _CHANNEL_OPTIONS)
        self._methods = {
            name: self._channel.unary_unary(
                f"/genlock.v1.FeatureService/{name}",
                getattr(messages, f"{name}Request").SerializeToString,
                getattr(messages, f"{name}Response").FromString,
            )
            for name in (
                "DescribeReader",
                "GetVectors",
                "WriteRows",
                "EraseKeys",
                "CancelReshard",
                "ListDataVersions",
                "RollBackSource",
            )
        }

    def _create_metadata(self) -> tuple[tuple[str, str], ...]:
        token = _find_token(self._explicit_token)
        if token and not self._may_send_token:
            raise create_argument_error(f"url {self._url} would expose the token; use https")
        return (("authorization", f"Bearer {token}"),) if token else ()

    async def call(
        self, method: str, request: Any, timeout: float, *, is_change: bool = False
    ) -> Any:
        """Returns the response of ``method``, or raises ``GenlockError``."""
        while True:
            metadata = self._metadata
            try:
                result = self._methods[method](request, timeout=timeout, metadata=metadata)
                return result if self._is_blocking else await result
            except grpc.RpcError as error:
                failure = convert_rpc_error(error, self._url, is_change=is_change)
            if failure.code != "UNAUTHENTICATED":
                raise failure
            # The method did not run, so the call is repeated if the token file was replaced.
            self._metadata = self._create_metadata()
            if self._metadata == metadata:
                raise failure

    async def close(self) -> None:
        result = self._channel.close()
        if not self._is_blocking:
            await result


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
