"""Conversions between Arrow arrays, pandas and the wire's packed values."""

from itertools import pairwise
from typing import Any

import numpy as np
import numpy.typing as npt
import pandas as pd
import pyarrow as pa

from genlock._proto import feature_service_pb2 as messages

ARROW_TYPES = {
    "bool": pa.bool_(),
    "int32": pa.int32(),
    "int64": pa.int64(),
    "float32": pa.float32(),
    "float64": pa.float64(),
    "string": pa.string(),
    "bytes": pa.binary(),
    "timestamp": pa.timestamp("us", "UTC"),
}
_TYPE_NAMES = {arrow_type: name for name, arrow_type in ARROW_TYPES.items()}

# NumPy integers and bools have no missing value, so these types need pandas's masked arrays.
_PANDAS_TYPES = {
    pa.bool_(): pd.BooleanDtype(),
    pa.int32(): pd.Int32Dtype(),
    pa.int64(): pd.Int64Dtype(),
}

# Arrow gives each column to a thread, which costs more than converting a short column.
_MIN_THREADED_ROW_COUNT = 50_000

NUMERIC_DTYPES: dict[str, np.dtype[Any]] = {
    "bool": np.dtype("?"),
    "int32": np.dtype("<i4"),
    "int64": np.dtype("<i8"),
    "float32": np.dtype("<f4"),
    "float64": np.dtype("<f8"),
}
_FLOAT_LIST_DTYPES = {f"list<{name}>": NUMERIC_DTYPES[name] for name in ("float32", "float64")}


def _get_type_name(scalar_type: pa.DataType) -> str:
    return "decimal" if pa.types.is_decimal(scalar_type) else _TYPE_NAMES[scalar_type]


def pack_column(name: str, array: pa.Array, column: messages.Column) -> None:
    """Fills ``column`` from a result of ``convert_columns``, or a slice of one."""
    column.name = name
    values = column.values
    if array.null_count:
        column.nulls = array.is_null().to_numpy(zero_copy_only=False).tobytes()
    if pa.types.is_list(array.type):
        values.type = f"list<{_get_type_name(array.type.value_type)}>"
        lengths = array.value_lengths().fill_null(0).to_numpy()
        values.list_offsets = np.concatenate([[0], lengths.cumsum()]).astype("<i4").tobytes()
        array = array.flatten()
    else:
        values.type = _get_type_name(array.type)
    if pa.types.is_decimal(array.type):
        array = array.cast(pa.string())
    if len(array) == 0:
        values.data_offsets = bytes(4)
    elif array.type == ARROW_TYPES["bool"]:
        values.data = array.fill_null(False).to_numpy(zero_copy_only=False).tobytes()
    elif pa.types.is_primitive(array.type):
        width = array.type.bit_width // 8
        values.data = (
            array.buffers()[1].slice(array.offset * width, len(array) * width).to_pybytes()
        )
    else:
        _, offset_buffer, data = array.buffers()
        offsets = np.frombuffer(offset_buffer, "<i4", len(array) + 1, array.offset * 4)
        values.data_offsets = (offsets - offsets[0]).tobytes()
        values.data = data[offsets[0] : offsets[-1]].to_pybytes()


def unpack_values(values: messages.Values) -> pa.Array:
    """Returns all entries of ``values``, including the placeholders of missing ones."""
    scalar_type = ARROW_TYPES[values.type.removeprefix("list<").removesuffix(">")]
    data = pa.py_buffer(values.data)
    if scalar_type == ARROW_TYPES["bool"]:
        scalars = pa.array(np.frombuffer(data, "?"))
    elif pa.types.is_primitive(scalar_type):
        count = data.size * 8 // scalar_type.bit_width
        scalars = pa.Array.from_buffers(scalar_type, count, [None, data])
    else:
        offsets = pa.py_buffer(values.data_offsets)
        scalars = pa.Array.from_buffers(scalar_type, offsets.size // 4 - 1, [None, offsets, data])
    if values.type.startswith("list<"):
        return pa.ListArray.from_arrays(np.frombuffer(values.list_offsets, "<i4"), scalars)
    return scalars


def unpack_objects(values: messages.Values) -> npt.NDArray[Any]:
    """Like ``unpack_values``, as Python objects or as numbers that NumPy converts to them."""
    if values.type in NUMERIC_DTYPES:
        return np.frombuffer(values.data, NUMERIC_DTYPES[values.type])
    if values.type in _FLOAT_LIST_DTYPES:
        elements = np.frombuffer(values.data, _FLOAT_LIST_DTYPES[values.type]).copy()
        offsets = np.frombuffer(values.list_offsets, "<i4").tolist()
        objects = [elements[start:end] for start, end in pairwise(offsets)]
    else:
        objects = unpack_values(values).to_pylist()
    return np.fromiter(objects, object, len(objects))


def convert_table(table: pa.Table) -> pd.DataFrame:
    """Converts feature columns. Reads and training sets share it, and so have the same dtypes."""
    frame: pd.DataFrame = table.to_pandas(
        types_mapper=_PANDAS_TYPES.get, use_threads=table.num_rows >= _MIN_THREADED_ROW_COUNT
    )
    return frame
