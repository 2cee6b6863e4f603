"""Encodes the keys and request fields of a read."""

import struct
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from genlock._columns import NUMERIC_DTYPES, pack_column
from genlock._errors import create_argument_error
from genlock._inputs import Columns, check_columns, convert_columns, count_rows
from genlock._proto import feature_service_pb2 as messages

_TYPE_NAMES_BY_DTYPE = {dtype: name for name, dtype in NUMERIC_DTYPES.items()}
_STRUCT_FORMATS = {int: ("q", "int64"), np.int64: ("q", "int64"), float: ("d", "float64")}


class KeyEncoder:
    """Builds the ``GetVectorsRequest`` of one reader. Thread-safe."""

    def __init__(
        self, reader_id: messages.ReaderId, description: messages.DescribeReaderResponse
    ) -> None:
        fields = [*description.keys, *description.request_fields]
        self._is_list_by_name = {field.name: field.type.startswith("list<") for field in fields}
        self._template = messages.GetVectorsRequest(reader=reader_id)

    def encode_request(
        self, entities: Columns, shared: Mapping[str, Any] | None
    ) -> messages.GetVectorsRequest:
        """Takes each field from ``entities``, or its value for all vectors from ``shared``."""
        check_columns(entities)
        if shared is not None and not isinstance(shared, Mapping):
            raise create_argument_error(f"request is {shared!r:.80}; expected a mapping")
        request = messages.GetVectorsRequest()
        request.CopyFrom(self._template)
        lengths = {}
        nan_list_lengths = {}
        for name, is_list in self._is_list_by_name.items():
            if shared is not None and name in shared:
                if name in entities:
                    raise create_argument_error(
                        f"{name} is in both entities and request; remove one"
                    )
                _pack_shared_value(name, shared[name], request.shared_values.add())
            elif name not in entities:
                raise create_argument_error(f"column {name} is missing; there are {list(entities)}")
            elif type(entities) is not pd.DataFrame and _is_one_value(entities[name], is_list):
                _pack_shared_value(name, entities[name], request.shared_values.add())
                if is_list and _has_only_nans(entities[name]):
                    nan_list_lengths[name] = len(entities[name])
            else:
                lengths[name] = _pack_values(name, entities[name], request.keys.add())
        if len(set(lengths.values())) > 1:
            raise create_argument_error(f"the columns differ in length: {lengths}")
        request.vector_count = max(lengths.values()) if lengths else self._count_rows(entities)
        for name, length in nan_list_lengths.items():
            if length == request.vector_count or not lengths:
                raise create_argument_error(
                    f"{name} has only NaNs, so it may be one list or a column of missing lists;"
                    " pass one list in request, and missing lists as None or in a DataFrame"
                )
        return request

    def _count_rows(self, entities: Columns) -> int:
        """Returns the length of the other columns, for a read without a field that varies."""
        if isinstance(entities, pd.DataFrame):
            return len(entities)
        return count_rows(
            {
                name: values
                for name, values in entities.items()
                if name not in self._is_list_by_name and not _is_scalar(values)
            }
        )


def _is_scalar(value: Any) -> bool:
    return isinstance(value, str | bytes | bytearray | pa.Scalar) or not isinstance(value, Iterable)


def _is_float_list(value: Any) -> bool:
    return type(value) is list and set(map(type, value)) == {float}


def _has_only_nans(values: Any) -> bool:
    """Returns whether ``values`` is a non-empty sequence of NaNs, which pandas uses for nulls."""
    if isinstance(values, pa.Array | pa.ChunkedArray):
        values = values.to_numpy(zero_copy_only=False)
    return not _is_scalar(values) and len(values) > 0 and all(map(pd.isna, values))


def _is_one_value(values: Any, is_list: bool) -> bool:
    """Returns whether ``values`` is one value of a field, and not a column of them."""
    if type(values) in (list, np.ndarray) and not is_list:
        return False
    if _is_scalar(values):
        return True
    if not is_list:
        return False
    if _is_float_list(values):
        return True
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return not hasattr(values.type, "value_field") and values.null_count == 0
    if isinstance(values, np.ndarray) and values.dtype != object:
        return values.ndim == 1
    # A list cannot have a null element, so None is a null list.
    return isinstance(values, Sequence | np.ndarray) and all(
        value is not None and _is_scalar(value) for value in values
    )


def _pack_shared_value(name: str, value: Any, column: messages.Column) -> None:
    if _is_float_list(value):
        value = np.array(value)
    elif isinstance(value, pd.Series):
        value = value.tolist()
    elif isinstance(value, pa.Array | pa.ChunkedArray):
        value = value.to_pylist()
    is_plain_array = type(value) is np.ndarray and value.ndim == 1 and value.dtype != object
    _pack_values(name, value[np.newaxis] if is_plain_array else [value], column)


def _pack_values(name: str, values: Any, column: messages.Column) -> int:
    """Fills ``column``, and returns its number of rows."""
    column.name = name
    if row_count := _pack_plain_values(values, column.values):
        return row_count
    if isinstance(values, np.ndarray) and values.ndim == 2:
        values = list(values)
    array = convert_columns({name: values})[name]
    pack_column(name, array, column)
    return len(array)


def _pack_plain_values(source: Any, values: messages.Values) -> int:
    """Returns the number of rows, or 0 unless all are numbers or strings of one type, or a matrix.

    These need no conversion, and Arrow would take longer than the read. A NaN, which is a null
    outside a list, is left to Arrow.
    """
    if type(source) is pd.Series and source.dtype in _TYPE_NAMES_BY_DTYPE:
        source = source.to_numpy()
    if type(source) is np.ndarray and source.dtype in _TYPE_NAMES_BY_DTYPE:
        return _pack_array(source, values)
    if type(source) is not list:
        return 0
    value_types = set(map(type, source))
    value_type = value_types.pop() if len(value_types) == 1 else None
    try:
        if value_type in _STRUCT_FORMATS:
            if value_type is float and any(value != value for value in source):
                return 0
            code, type_name = _STRUCT_FORMATS[value_type]
            values.data = struct.pack(f"<{len(source)}{code}", *source)
            values.type = type_name
            return len(source)
        if value_type is str:
            texts = [text.encode() for text in source]
            offsets = [0]
            for text in texts:
                offsets.append(offsets[-1] + len(text))
            values.type = "string"
            values.data = b"".join(texts)
            values.data_offsets = struct.pack(f"<{len(offsets)}i", *offsets)
            return len(source)
    except (struct.error, UnicodeError):
        pass
    return 0


def _pack_array(array: Any, values: messages.Values) -> int:
    type_name = _TYPE_NAMES_BY_DTYPE[array.dtype]
    if array.ndim == 2 and len(array):
        values.type = f"list<{type_name}>"
        values.list_offsets = (np.arange(len(array) + 1, dtype="<i4") * array.shape[1]).tobytes()
    elif array.ndim == 1 and not (array.dtype.kind == "f" and np.isnan(array).any()):
        values.type = type_name
    else:
        return 0
    values.data = array.tobytes()
    return len(array)
