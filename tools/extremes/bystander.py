"""Writes and reads an ordinary source, and checks each value and latency.

A bystander runs in a process of its own, so that the generator's work does not delay it.
"""

import http.client
import time
from dataclasses import dataclass, field
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Event

from definitions import Source, create_view
from gateway import RETRIABLE_CODES, Gateway, Json, ViolationError, format_now, get_error_code

# The keys are negative, so no scenario erases them. They cover all shards of a small keyspace.
KEYS = range(-32, 0)
HANG_SECONDS = 60
REPORTED_SECONDS = 0.25


@dataclass(frozen=True)
class SlowCall:
    """`start` is a Unix time. `seconds` includes the retries, whose last cause is `error`."""

    operation: str
    start: float
    seconds: float
    error: str


@dataclass
class Report:
    name: str
    call_count: int = 0
    slow_calls: list[SlowCall] = field(default_factory=list)
    violation: str | None = None


class Bystander:
    def __init__(self, name: str, entity: Json, port: int) -> None:
        self.source = Source(name, [entity], {"number": "int64", "text": "string"})
        self.gateway = Gateway(port)
        self.report = Report(name)
        self.read_request: Json = {}

    def deploy(self) -> None:
        name, source = self.source.name, self.source
        features = [
            {"name": "text", "type": "string"},
            {"name": "doubled", "type": "int64", "expression": "number * 2"},
        ]
        definitions = {
            "entities": source.entities,
            "sources": [source.to_definition()],
            "views": [create_view(name, source, features)],
        }
        self._call("apply", "/v1/definitions", definitions)
        self._write_rows(0)
        manifest = self._call("manifest", "/v1/manifests", {"features": [f"{name}@1:*"]})["id"]
        promotion = {"deployments": {name: manifest}}
        self._call("promote", "/v1/promotions", promotion, {"GENERATION_NOT_READY"})
        entities = [source.create_key(key) for key in KEYS]
        self.read_request = {"deployment": name, "manifest": manifest, "entities": entities}
        self._check_rows(0)
        self.report = Report(name)

    def run(self, stopped: Event, reports: "Queue[Report]") -> None:
        sequence = 0
        try:
            while not stopped.wait(0.05):
                sequence += 1
                self._write_rows(sequence)
                self._check_rows(sequence)
        except ViolationError as error:
            self.report.violation = str(error)
        reports.put(self.report)

    def _write_rows(self, sequence: int) -> None:
        values = {"event_time": format_now(), "text": f"{sequence:012}"}
        rows = [{**self.source.create_key(k), **values, "number": sequence * k} for k in KEYS]
        self._call("write", f"{self.source.get_path()}/rows", {"rows": rows})

    def _check_rows(self, sequence: int) -> None:
        vectors = self._call("read", "/v1/vectors", self.read_request)["vectors"]
        for key, vector in zip(KEYS, vectors, strict=True):
            expected = [sequence * key, f"{sequence:012}", 2 * sequence * key]
            if vector["values"] != expected:
                raise ViolationError(f"key {key}: expected {expected}, but read {vector}")

    def _call(self, operation: str, path: str, body: Json, codes: set[str] | None = None) -> Json:
        """Retries while the error is retriable or among `codes`."""
        start, timer, last_error = time.time(), time.monotonic(), ""
        while time.monotonic() - timer < HANG_SECONDS:
            try:
                reply = self.gateway.send("POST", path, body)
            except (OSError, http.client.HTTPException, ValueError) as error:
                raise ViolationError(f"{operation} got no valid reply: {error!r}") from error
            code = get_error_code(reply)
            if code is None:
                seconds = time.monotonic() - timer
                self.report.call_count += 1
                if seconds > REPORTED_SECONDS:
                    self.report.slow_calls.append(SlowCall(operation, start, seconds, last_error))
                return reply
            last_error = f"{code}: {reply['error']['message'][:200]}"
            if code not in RETRIABLE_CODES | (codes or set()):
                raise ViolationError(f"{operation} was refused with {last_error}")
            time.sleep(0.05)
        raise ViolationError(f"{operation} failed for {HANG_SECONDS} s with {last_error}")
