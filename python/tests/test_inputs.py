"""Conversions of callers' values that need no cluster."""

from datetime import UTC, datetime
from enum import Enum

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from genlock._erasure import _format_key
from genlock._inputs import convert_columns


def convert_column(values):
    return convert_columns({"value": values})["value"]


@pytest.mark.parametrize("values", [[b"a\0b", b"\0cd"], ["a\0b", "\0cd"]])
def test_numpy_bytes_and_text_keep_their_zeros(values):
    array = np.array(values)
    assert convert_column(array).to_pylist() == values
    assert convert_column(pd.Series(array)).to_pylist() == values
    assert convert_column([array]).to_pylist() == [values]
    assert convert_column(np.ma.array(array, mask=[False, True])).to_pylist() == [values[0], None]


def test_datetime_unit_keeps_its_multiplier():
    array = np.array([1, "NaT"], "datetime64[10s]")
    expected = [datetime.fromtimestamp(10, UTC), None]
    assert convert_column(array).to_pylist() == expected
    assert convert_column(list(array)).to_pylist() == expected


def test_float32_scalars_keep_their_type():
    assert convert_column([np.float32(16777217), None]).type == pa.float32()


@pytest.mark.parametrize("value", ["acme", 7])
def test_erased_enum_member_is_its_value(value):
    partner = Enum("Partner", {"ACME": value}, type=type(value))
    assert _format_key("partner", partner.ACME) == str(value)
