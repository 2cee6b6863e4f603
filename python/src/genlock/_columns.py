"""Conversions between callers' columns, Arrow arrays, pandas and the wire's packed values.

Only the representation changes here. The gateway converts values to their declared types.
"""

from collections.abc import Iterable, Mapping, Sequence, Set
from typing import Any, TypeAlias

import numpy as np
import pandas as pd
import pyarrow as pa

from genlock._errors import create_argument_error
from genlock._proto import feature_service_pb2 as messages

Columns: TypeAlias = pd.DataFrame | Mapping[str, Any]

_ARROW_TYPES = {
    "bool": pa.bool_(),
    "int32": pa.int32(),
    "int64": pa.int64(),
    "float32": pa.float32(),
    "float64": pa.float64(),
    "string": pa.string(),
    "bytes": pa.binary(),
    "timestamp": pa.timestamp("us", "UTC"),
}
_TYPE_NAMES = {arrow_type: name for name, arrow_type in _ARROW_TYPES.items()}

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


def convert_columns(columns: Columns, names: Sequence[str] | None = None) -> dict[str, pa.Array]:
    """Returns the columns in ``names``, or all, as arrays of equal length. NaN becomes null."""
    if not isinstance(columns, Mapping | pd.DataFrame):
        raise create_argument_error(
            f"expected a DataFrame or a mapping of names to columns, not {type(columns).__name__}"
        )
    arrays = {}
    selected_names: Iterable[Any] = columns if names is None else names
    for name in selected_names:
        if name not in columns:
            raise create_argument_error(f"column {name} is missing; there are {list(columns)}")
        try:
            arrays[str(name)] = _convert_column(columns[name])
        except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
            raise create_argument_error(f"column {name}: {error}") from error
    lengths = {name: len(array) for name, array in arrays.items()}
    if len(set(lengths.values())) > 1:
        raise create_argument_error(f"the columns differ in length: {lengths}")
    return arrays


def _convert_column(values: Any) -> pa.Array:
    if isinstance(values, pd.DataFrame):
        raise ValueError("it occurs twice")
    if isinstance(values, str | bytes | Mapping | Set) or not isinstance(values, Iterable):
        raise TypeError(f"expected a sequence with one value per row, not {values!r:.80}")
    array = pa.array(values, from_pandas=True)
    if isinstance(array, pa.ChunkedArray):
        array = array.combine_chunks()
    if array.type in _TYPE_NAMES:
        return array
    if pa.types.is_dictionary(array.type):
        array = array.dictionary_decode()
    is_list = hasattr(array.type, "value_type")
    source_type = array.type.value_type if is_list else array.type
    target_type = _choose_scalar_type(source_type)
    if is_list and array.flatten().null_count:
        raise ValueError("a list element is null or NaN")
    # Nanoseconds are truncated; any other loss is an error.
    is_exact = getattr(source_type, "unit", None) != "ns"
    return array.cast(pa.list_(target_type) if is_list else target_type, safe=is_exact)


def _choose_scalar_type(source_type: pa.DataType) -> pa.DataType:
    if source_type in _TYPE_NAMES:
        return source_type
    if pa.types.is_integer(source_type) or pa.types.is_null(source_type):
        return pa.int64()
    if pa.types.is_floating(source_type) or pa.types.is_decimal(source_type):
        return pa.float64()
    if pa.types.is_timestamp(source_type) or pa.types.is_date(source_type):
        return _ARROW_TYPES["timestamp"]
    if pa.types.is_large_string(source_type):
        return pa.string()
    if pa.types.is_large_binary(source_type) or pa.types.is_fixed_size_binary(source_type):
        return pa.binary()
    raise TypeError(f"values of type {source_type} are not supported")


def pack_column(name: str, array: pa.Array, column: messages.Column) -> None:
    """Fills ``column`` from a result of ``convert_columns``, or a slice of one."""
    column.name = name
    values = column.values
    if array.null_count:
        column.nulls = array.is_null().to_numpy(zero_copy_only=False).tobytes()
    if pa.types.is_list(array.type):
        values.type = f"list<{_TYPE_NAMES[array.type.value_type]}>"
        lengths = array.value_lengths().fill_null(0).to_numpy()
        values.list_offsets = np.concatenate([[0], lengths.cumsum()]).astype("<i4").tobytes()
        array = array.flatten()
    else:
        values.type = _TYPE_NAMES[array.type]
    if len(array) == 0:
        values.data_offsets = bytes(4)
    elif array.type == _ARROW_TYPES["bool"]:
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
    scalar_type = _ARROW_TYPES[values.type.removeprefix("list<").removesuffix(">")]
    data = pa.py_buffer(values.data)
    if scalar_type == _ARROW_TYPES["bool"]:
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


def convert_table(table: pa.Table) -> pd.DataFrame:
    """Converts feature columns. Reads and training sets share it, and so have the same dtypes."""
    frame: pd.DataFrame = table.to_pandas(
        types_mapper=_PANDAS_TYPES.get, use_threads=table.num_rows >= _MIN_THREADED_ROW_COUNT
    )
    return frame
