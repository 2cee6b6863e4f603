"""Draws definitions and rows up to the sizes in docs/limits.md."""

import base64
from dataclasses import dataclass
from random import Random
from typing import Any

from gateway import Json, format_now

MAX_FIELDS = 2048
MAX_NAME_LENGTH = 128
MAX_TEXT_LENGTH = 4096
MAX_ENTITIES = 8
# The limits of 1,024 bytes and 1 MiB, less the encoding's overhead.
MAX_KEY_BYTES = 1000
MAX_ROW_BYTES = 1_040_000

SHARED_ENTITY = {"name": "shared", "key": "shared_id", "type": "int64"}
SCALAR_TYPES = ["bool", "int32", "int64", "float32", "float64", "string", "bytes"]
# Every source has these columns, which the expressions read.
BASE_COLUMNS = {"number": "int64", "text": "string", "pattern": "string", "items": "list<int64>"}
PATTERNS = ["(a|b)*a(a|b){200}c", "(a*)*b", "(.*a){60}z", r"(\pL|\pN){100}$", "(?i)[a-y]{900}z"]


def draw_size(random: Random, limit: int) -> int:
    """Returns `limit` a third of the time, and otherwise a log-uniform size from 1 to `limit`."""
    return limit if random.random() < 1 / 3 else max(1, int(limit ** random.random()))


def draw_name(random: Random, prefix: str) -> str:
    return prefix.ljust(random.choice([0, MAX_NAME_LENGTH]), "_")


@dataclass
class Source:
    name: str
    entities: list[Json]
    columns: dict[str, str]
    key_bytes: int = 0
    retention: str = "never"
    description: str = ""
    generation: int = 1

    def get_path(self) -> str:
        return f"/v1/sources/{self.name}/generations/{self.generation}"

    def to_definition(self) -> Json:
        return {
            "name": self.name,
            "entities": [entity["name"] for entity in self.entities],
            "timestamp_field": "event_time",
            "initial_load": "none",
            "max_lag": "1d",
            "retention": self.retention,
            "columns": [
                {"name": name, "type": column_type, "description": self.description}
                for name, column_type in self.columns.items()
            ],
        }

    def create_key(self, index: int) -> Json:
        length = self.key_bytes // max(1, len(self.entities))
        return {
            entity["key"]: index if entity["type"] == "int64" else str(index).ljust(length, "k")
            for entity in self.entities
        }

    def draw_rows(self, random: Random, indexes: range, payload_bytes: int) -> list[Json]:
        """The rows share their values, except `number`, which is the key's index."""
        values = {name: draw_value(random, kind) for name, kind in self.columns.items()}
        payload_bytes = max(0, min(payload_bytes, MAX_ROW_BYTES - 32 * len(self.columns)))
        values["pattern"] = random.choice(PATTERNS)
        if random.random() < 0.7:
            values["text"] = random.choice(["a", "ab", "a,"]).ljust(2, "a") * (payload_bytes // 2)
        else:
            values["items"] = [1] * (payload_bytes // 8)
        values["event_time"] = format_now()
        return [{**values, **self.create_key(index), "number": index} for index in indexes]


def draw_value(random: Random, column_type: str) -> Any:
    if random.random() < 0.1:
        return None
    if column_type.startswith("list<"):
        element = draw_value(random, column_type[len("list<") : -1])
        return [] if element is None else [element]
    values: dict[str, list[Any]] = {
        "bool": [True, False],
        "int32": [-(2**31), 2**31 - 1],
        "int64": [-(2**63), 2**63 - 1],
        "float32": ["NaN", "-Infinity", 0.5],
        "float64": [1.7976931348623157e308, 5e-324],
        "string": ["", "\U0010ffff\0"],
        "bytes": ["", base64.b64encode(b"\xff\0").decode()],
    }
    return random.choice(values[column_type])


def draw_source(random: Random, prefix: str, max_columns: int) -> Source:
    """Half of the sources are in the keyspace of the shared bystander."""
    entities = [SHARED_ENTITY]
    if random.random() < 0.5:
        entities = [
            {
                "name": draw_name(random, f"{prefix}_entity{index}"),
                "key": draw_name(random, f"key{index}"),
                "type": random.choice(["int64", "string"]),
            }
            for index in range(draw_size(random, MAX_ENTITIES))
        ]
    source = Source(draw_name(random, prefix), entities, dict(BASE_COLUMNS))
    source.key_bytes = draw_size(random, MAX_KEY_BYTES)
    # The keys and the timestamp count as fields.
    column_count = min(draw_size(random, max_columns), MAX_FIELDS - len(entities) - 1)
    add_columns(random, source, column_count - len(BASE_COLUMNS))
    if random.random() < 0.1:
        source.description = "d" * MAX_TEXT_LENGTH
    return source


def add_columns(random: Random, source: Source, count: int) -> None:
    for _ in range(count):
        column_type = random.choice(["{}", "{}", "list<{}>"]).format(random.choice(SCALAR_TYPES))
        source.columns[draw_name(random, f"column{len(source.columns)}")] = column_type


def draw_expression(random: Random, kind: str, index: int, size: int) -> tuple[str, str]:
    """Returns a type and an expression. `size` is the number of operators that it may use."""
    if kind == "one_hot":
        return "float64", f"number == {index} ? 1.0 : 0.0"
    if kind == "arithmetic":
        terms = " + ".join(["number"] * min(20, size))
        return "int64", " + ".join([f"({terms})"] * min(20, max(1, size // 20))) + f" - {index}"
    if kind == "nested":
        depth = min(45, size)
        return "int64", "(" * depth + "number" + " + 1)" * depth + f" - {index}"
    if kind == "literal":
        return "string", f"'{str(index).ljust(min(MAX_TEXT_LENGTH - 2, 10 * size), 'x')}'"
    if kind == "copy":
        return random.choice([("string", "text"), ("list<int64>", "items")])
    if kind == "concatenation":
        return "string", " + ".join(["text"] * min(random.randint(2, 16), size + 1))
    if kind == "regex":
        return "bool", f"text.matches({random.choice(['pattern', f'r{PATTERNS[index % 3]!r}'])})"
    return random.choice(
        [
            ("list<int64>", f"items.map(item, item * {index})"),
            ("bool", f"items.exists(item, item + {index} in items)"),
            ("bool", "text.split(',').exists(part, part.matches(pattern))"),
            ("int64", f"size(text.split('')) + {index}"),
            ("int64", "text.indexOf(text.substring(size(text) / 2) + 'z')"),
        ]
    )


CHEAP_KINDS = ["one_hot", "arithmetic", "nested", "literal"]
COSTLY_KINDS = ["copy", "concatenation", "regex", "loop"]


def create_view(name: str, source: Source, features: list[Json]) -> Json:
    """Adds the feature `number` at index 0, by which reads are checked."""
    return {
        "name": name,
        "source": source.name,
        "max_staleness": "never",
        "features": [{"name": "number", "type": "int64"}, *features],
    }


def draw_view(
    random: Random, name: str, source: Source, kinds: list[str], max_features: int = MAX_FIELDS
) -> Json:
    kind = random.choice(kinds)
    count = draw_size(random, max_features) - 1
    if kind == "columns":
        columns = [(name, kind) for name, kind in source.columns.items() if name != "number"]
        return create_view(name, source, [{"name": n, "type": t} for n, t in columns[:count]])
    # A view may have 65,536 operands and operators.
    size = draw_size(random, max(1, min(400, 30_000 // (count + 1))))
    features = []
    for index in range(count):
        feature_type, expression = draw_expression(random, kind, index, size)
        feature_name = draw_name(random, f"feature{index}")
        features.append({"name": feature_name, "type": feature_type, "expression": expression})
    return create_view(name, source, features)
