"""The safety rules that tools/check-mutations removes."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Mutation:
    """`edits` holds (class, original, replacement); whitespace in `original` is ignored."""

    name: str
    edits: list[tuple[str, str, str]]
    module: str = ""
    test: str = ""
