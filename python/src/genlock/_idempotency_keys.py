"""Restricts idempotency keys to those that every interface transmits unchanged."""

import re
import uuid

from genlock._errors import create_argument_error


def resolve_idempotency_key(key: str | None, prefix: str = "") -> str:
    """Validates ``key`` and returns it without ``prefix``. The default is a random key."""
    if not key:
        return str(uuid.uuid4())
    original_key = key.removeprefix(prefix)
    if original_key != original_key.strip() or not re.fullmatch("[ -~]{1,128}", original_key):
        raise create_argument_error(
            f"idempotency_key is {key!r:.160}; expected 1 to 128 printable ASCII characters"
            " without a leading or trailing space"
        )
    return original_key
