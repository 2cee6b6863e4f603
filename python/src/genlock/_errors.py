"""The exception of this package, and its conversion from gRPC and HTTP failures."""

import json
from typing import Any

_RETRYABLE_CODES = {
    "UNAVAILABLE",
    "OVERLOADED",
    "TIMEOUT",
    "OUTCOME_UNKNOWN",
    "LEASE_EXPIRED",
    "CLOCK_SKEW",
}

# For failures that the gateway's handlers did not report, such as a lost connection.
_CODES_BY_GRPC_STATUS = {
    "CANCELLED": "UNAVAILABLE",
    "DEADLINE_EXCEEDED": "TIMEOUT",
    "PERMISSION_DENIED": "PERMISSION_DENIED",
    "RESOURCE_EXHAUSTED": "LIMIT_EXCEEDED",
    "UNAUTHENTICATED": "UNAUTHENTICATED",
    "UNAVAILABLE": "UNAVAILABLE",
}


class GenlockError(Exception):
    """A failure with an error code, such as ``MANIFEST_NOT_ADMITTED``, and a message.

    Attributes:
        reason: Why the gate refused a rollout, such as ``INPUT_GAP``, or None.
    """

    def __init__(self, code: str, message: str, reason: str | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.reason = reason

    @property
    def is_retryable(self) -> bool:
        """Whether the same call can succeed later."""
        return self.code in _RETRYABLE_CODES

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def create_argument_error(message: str) -> GenlockError:
    return GenlockError("INVALID_ARGUMENT", message)


def create_unimplemented_error(url: str) -> GenlockError:
    return GenlockError(
        "CONFLICT",
        f"gateway {url} lacks the gRPC method; upgrade the gateway to this client's release",
    )


def add_retry_hint(error: GenlockError, idempotency_key: str) -> GenlockError:
    """Names ``idempotency_key`` if ``error`` leaves the outcome of a change unknown."""
    if not error.is_retryable:
        return error
    hint = f". The change may have been applied; retry with idempotency_key={idempotency_key!r}"
    return GenlockError(error.code, error.message + hint, error.reason)


def parse_http_error(body: bytes) -> GenlockError | None:
    """Returns None if ``body`` does not come from a gateway."""
    try:
        error = json.loads(body)["error"]
        return GenlockError(error["code"], error["message"], error.get("reason"))
    except (ValueError, KeyError, TypeError):
        return None


def convert_rpc_error(error: Any, url: str, *, is_change: bool) -> GenlockError:
    """Converts a ``grpc.RpcError``. A change that got no answer may have been applied."""
    for key, value in error.trailing_metadata() or ():
        if key == "genlock-error-code":
            return GenlockError(value, error.details())
    if "status: 413" in (error.details() or ""):
        return GenlockError("LIMIT_EXCEEDED", f"gateway {url}: the request exceeds 16 MiB")
    if error.code().name == "UNIMPLEMENTED":
        return create_unimplemented_error(url)
    code = _CODES_BY_GRPC_STATUS.get(error.code().name, "INTERNAL")
    # gRPC reports most resets of a stream, such as a proxy's, as INTERNAL.
    if is_change and (code in _RETRYABLE_CODES or code == "INTERNAL"):
        code = "OUTCOME_UNKNOWN"
    return GenlockError(code, f"gateway {url}: {error.details()}")
