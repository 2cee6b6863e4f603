"""Encodes the keys of a read."""

import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
import pandas as pd

from genlock._columns import pack_column
from genlock._inputs import Columns, convert_columns, count_rows
from genlock._proto import feature_service_pb2 as messages

_INT64 = np.dtype("<i8")


class KeyEncoder:
    """Builds the ``GetVectorsRequest`` of one reader. Thread-safe."""

    def __init__(self, reader_id: messages.ReaderId, key_names: Sequence[str]) -> None:
        self._key_names = key_names
        self._template = messages.GetVectorsRequest(reader=reader_id)
        for name in key_names:
            self._template.keys.add(name=name).values.type = "int64"

    def encode_request(self, entities: Columns) -> messages.GetVectorsRequest:
        request = messages.GetVectorsRequest()
        request.CopyFrom(self._template)
        if type(entities) in (dict, pd.DataFrame) and self._key_names:
            counts = {
                _pack_plain_keys(entities.get(name), column.values)
                for name, column in zip(self._key_names, request.keys, strict=True)
            }
            if len(counts) == 1 and (count := counts.pop()):
                request.vector_count = count
                return request
        del request.keys[:]
        for name, array in convert_columns(entities, self._key_names).items():
            pack_column(name, array, request.keys.add())
            request.vector_count = len(array)
        # A manifest whose views are all global has no keys.
        if not self._key_names:
            request.vector_count = count_rows(entities)
        return request


def _pack_plain_keys(keys: Any, values: messages.Values) -> int:
    """Returns the number of keys, or 0 unless all are int64 or all are strings.

    These need no conversion, and Arrow would take longer than the read.
    """
    if type(keys) is pd.Series and keys.dtype == _INT64:
        keys = keys.to_numpy()
    if type(keys) is np.ndarray and keys.dtype == _INT64 and keys.ndim == 1:
        values.data = keys.tobytes()
        return len(keys)
    if type(keys) is not list:
        return 0
    key_types = set(map(type, keys))
    try:
        if key_types == {int} or key_types == {np.int64}:
            values.data = struct.pack(f"<{len(keys)}q", *keys)
            return len(keys)
        if key_types == {str}:
            texts = [key.encode() for key in keys]
            offsets = [0]
            for text in texts:
                offsets.append(offsets[-1] + len(text))
            values.type = "string"
            values.data = b"".join(texts)
            values.data_offsets = struct.pack(f"<{len(offsets)}i", *offsets)
            return len(keys)
    except (struct.error, UnicodeError):
        pass
    return 0
