"""A client of the HTTP API that tells refusals from faults."""

import http.client
import json
import re
import time
from collections import Counter
from datetime import UTC, datetime
from typing import Any

Json = dict[str, Any]

# The gateway answers every request within 70 s.
TIMEOUT_SECONDS = 90
RETRY_SECONDS = 10
RETRIABLE_CODES = {"UNAVAILABLE", "OVERLOADED", "TIMEOUT", "OUTCOME_UNKNOWN"}
PATH_PARAMETER = re.compile(r"/(?!v1/)[^/]*\d[^/]*")


class ViolationError(Exception):
    """The cluster broke a promise."""


class RefusedError(Exception):
    """The cluster refused a request with a documented code."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


def format_now() -> str:
    return datetime.now(UTC).isoformat(timespec="microseconds")


def get_error_code(reply: Json) -> str | None:
    return str(reply["error"]["code"]) if "error" in reply else None


class Gateway:
    """Counts the outcomes of its requests by route."""

    def __init__(self, port: int) -> None:
        self.port = port
        self.outcomes: Counter[tuple[str, str]] = Counter()
        self.first_refusals: dict[tuple[str, str], str] = {}

    def send(self, method: str, path: str, body: Json | None = None) -> Json:
        """Returns the reply, which may be an error."""
        data = b"" if body is None else json.dumps(body, separators=(",", ":")).encode()
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=TIMEOUT_SECONDS)
        try:
            connection.request(method, path, data)
            reply: Json = json.loads(connection.getresponse().read())
            return reply
        finally:
            connection.close()

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        """Returns a successful reply, repeating the request while the error is retriable."""
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            try:
                return self._call_once(method, path, body)
            except RefusedError as error:
                if error.code not in RETRIABLE_CODES or time.monotonic() > deadline:
                    raise
            time.sleep(0.5)

    def _call_once(self, method: str, path: str, body: Json | None) -> Json:
        route = f"{method} {PATH_PARAMETER.sub('/*', path.partition('?')[0])}"
        try:
            reply = self.send(method, path, body)
        except (OSError, http.client.HTTPException, ValueError) as error:
            raise ViolationError(f"{route} got no valid reply: {error!r}") from error
        code = get_error_code(reply)
        self.outcomes[route, code or "OK"] += 1
        if code is None:
            return reply
        message = reply["error"]["message"][:400]
        self.first_refusals.setdefault((route, code), message)
        if code == "INTERNAL":
            raise ViolationError(f"{route} failed with INTERNAL: {message}")
        raise RefusedError(code, message)

    def get(self, path: str) -> Json:
        return self.call("GET", path)

    def post(self, path: str, body: Json | None = None) -> Json:
        return self.call("POST", path, body)

    def try_post(self, path: str, body: Json | None = None) -> Json | None:
        """Returns None if the request is refused."""
        try:
            return self.post(path, body)
        except RefusedError:
            return None
