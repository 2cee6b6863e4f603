"""Unary gRPC calls as HTTP/1.1 requests, for a process in which the gRPC library cannot run."""

import struct
from email.message import Message
from urllib.parse import unquote

from genlock._errors import GenlockError, parse_http_error

HEADERS = {"Content-Type": "application/grpc+proto", "TE": "trailers"}

# A compression flag and a length.
_PREFIX = struct.Struct(">BI")


def encode_request(message: bytes) -> bytes:
    return _PREFIX.pack(0, len(message)) + message


def decode_response(headers: Message, body: bytes) -> bytes | None:
    """Returns the message, or None if there is none. A refusal has its status in the headers."""
    if code := headers.get("genlock-error-code"):
        raise GenlockError(code, unquote(headers.get("grpc-message", "")))
    if failure := parse_http_error(body):
        raise failure
    is_complete = len(body) >= _PREFIX.size and _PREFIX.unpack_from(body) == (
        0,
        len(body) - _PREFIX.size,
    )
    return body[_PREFIX.size :] if is_complete else None
