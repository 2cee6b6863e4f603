"""The result of a read."""

import enum
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
import numpy.typing as npt
import pandas as pd
import pyarrow as pa

from genlock._columns import NUMERIC_DTYPES, convert_table, unpack_objects, unpack_values
from genlock._errors import create_argument_error
from genlock._proto import feature_service_pb2 as messages


class FeatureStatus(enum.StrEnum):
    """Whether a feature has a value and, if not, why. Only ``PRESENT`` has one."""

    PRESENT = "PRESENT"
    NULL = "NULL"
    NOT_FOUND = "NOT_FOUND"
    STALE = "STALE"
    TRANSFORM_ERROR = "TRANSFORM_ERROR"
    INCOMPLETE = "INCOMPLETE"


_PRESENT = np.uint8(messages.FEATURE_STATUS_PRESENT)
_STATUSES_BY_WIRE_NUMBER = np.empty(len(FeatureStatus) + 1, object)
for _status in FeatureStatus:
    _STATUSES_BY_WIRE_NUMBER[messages.FeatureStatus.Value(f"FEATURE_STATUS_{_status}")] = _status


def _check_exact_floats(integers: npt.NDArray[np.int64]) -> None:
    """Raises an error if float64 cannot hold one of ``integers``."""
    for value in integers[np.abs(integers) > 2**53].tolist():
        if float(value) != value:
            raise create_argument_error(
                f"float64 would round the int64 value {value}; "
                "use to_pandas or to_arrow, or pass dtype to accept the rounding"
            )


@dataclass(frozen=True)
class Explanation:
    """Why a value is missing.

    Attributes:
        reason: NO_ROW, DELETED, TOO_OLD, NULL or EXPRESSION_FAILED.
    """

    entity_index: int
    feature_name: str
    reason: str
    message: str


class BatchLayout:
    """Where each feature of a reader is in its responses."""

    def __init__(self, description: messages.DescribeReaderResponse) -> None:
        features = description.features
        self.names = tuple(feature.name for feature in features)
        self.view_indexes = [feature.view_index for feature in features]
        indexes: dict[str, list[int]] = {}
        for index, feature in enumerate(features):
            indexes.setdefault(feature.type, []).append(index)
        self.indexes_by_type = {name: np.array(members) for name, members in indexes.items()}
        self.non_numeric_names = [f.name for f in features if f.type not in NUMERIC_DTYPES]


class FeatureBatch:
    """The vectors of one read, all under one route.

    Matrices have a row for each entity, in request order, and a column for each feature.
    """

    def __init__(
        self,
        layout: BatchLayout,
        response: messages.GetVectorsResponse,
        vector_count: int,
        index: "pd.Index[Any] | None",
    ) -> None:
        self._layout = layout
        self._response = response
        self._shape = (len(layout.names), vector_count)
        self._index = index
        self._wire_statuses = np.frombuffer(response.statuses, np.uint8).reshape(self._shape)

    def __len__(self) -> int:
        return self._shape[1]

    def __repr__(self) -> str:
        return f"<FeatureBatch: {len(self)} x {self._shape[0]} values at epoch {self.epoch}>"

    @property
    def epoch(self) -> int:
        """The lowest epoch under which a node answered a part of the read."""
        return self._response.epoch

    @property
    def feature_names(self) -> tuple[str, ...]:
        """``view:name`` or ``alias=view:name`` for each feature."""
        return self._layout.names

    @property
    def generations(self) -> list[int]:
        """The number of the generation that each feature was read from."""
        numbers = list(self._response.generations)
        return [numbers[view_index] for view_index in self._layout.view_indexes]

    @cached_property
    def statuses(self) -> npt.NDArray[np.object_]:
        """A matrix of ``FeatureStatus``, whose members equal their names."""
        return _STATUSES_BY_WIRE_NUMBER[self._wire_statuses.T]

    @property
    def is_present(self) -> npt.NDArray[np.bool_]:
        """A matrix that is true where the status is ``PRESENT``."""
        mask: npt.NDArray[np.bool_] = self._wire_statuses.T == messages.FEATURE_STATUS_PRESENT
        return mask

    @property
    def explanations(self) -> list[Explanation]:
        """One for each missing value, if the read had ``explain=True``."""
        names = self._layout.names
        return [
            Explanation(entry.vector_index, names[entry.feature_index], entry.reason, entry.message)
            for entry in self._response.explanations
        ]

    @cached_property
    def event_times(self) -> npt.NDArray[np.datetime64]:
        """A matrix of the rows' event times in UTC, also of stale rows; NaT where ``NOT_FOUND``."""
        times = np.frombuffer(self._response.event_times, "<M8[us]")
        return times.reshape(len(self._response.generations), len(self))[
            self._layout.view_indexes
        ].T

    def to_numpy(self, dtype: npt.DTypeLike | None = None) -> npt.NDArray[Any]:
        """Returns a matrix in which a missing number is NaN, and a bool is 0 or 1.

        Args:
            dtype: A floating-point type. The default is float64; or, if some feature is not a
                number or a bool, object, with None for each missing value. A list of floats is
                then a NumPy array of their type.

        Raises:
            GenlockError: ``dtype`` is not given, and float64 would round an integer.
        """
        if self._layout.non_numeric_names:
            if dtype is None:
                return self._build_object_matrix()
            raise create_argument_error(
                f"dtype is given, but {self._layout.non_numeric_names} are not numbers"
            )
        matrix = np.empty(self._shape, dtype)
        if matrix.dtype.kind != "f":
            raise create_argument_error(f"dtype {matrix.dtype} has no NaN for missing values")
        for values in self._response.values:
            type_name = values.type
            indexes = self._layout.indexes_by_type[type_name]
            shape = (len(indexes), self._shape[1])
            block: npt.NDArray[Any] = np.ndarray(shape, NUMERIC_DTYPES[type_name], values.data)
            if dtype is None and block.dtype == np.int64:
                _check_exact_floats(block)
            matrix[indexes] = block
        np.putmask(matrix, self._wire_statuses != _PRESENT, np.nan)
        return matrix.T

    def _build_object_matrix(self) -> npt.NDArray[np.object_]:
        matrix = np.empty(self._shape, object)
        for values in self._response.values:
            indexes = self._layout.indexes_by_type[values.type]
            matrix[indexes] = unpack_objects(values).reshape(len(indexes), len(self))
        matrix[self._wire_statuses != _PRESENT] = None
        return matrix.T

    def to_arrow(self) -> pa.Table:
        """Returns a table with the features' exact types, in which a missing value is null."""
        columns: list[pa.Array] = [None] * self._shape[0]
        is_missing = self._wire_statuses != messages.FEATURE_STATUS_PRESENT
        for values in self._response.values:
            indexes = self._layout.indexes_by_type[values.type]
            array = unpack_values(values)
            missing = is_missing[indexes].ravel()
            if missing.any():
                array = array.take(pa.array(np.arange(len(array)), mask=missing))
            for position, index in enumerate(indexes.tolist()):
                columns[index] = array.slice(position * len(self), len(self))
        return pa.Table.from_arrays(columns, self._layout.names)

    def to_pandas(self) -> pd.DataFrame:
        """Returns a frame with the dtypes of ``build_training_set``, and the entities' index.

        A missing value is NaN, ``pd.NA``, NaT or None, depending on the type. Integers and bools
        have pandas's nullable dtypes.
        """
        frame = convert_table(self.to_arrow())
        if self._index is not None:
            frame.index = self._index
        return frame
