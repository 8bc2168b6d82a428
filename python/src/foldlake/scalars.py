"""Converts Python values that are not nested, each to exactly the same Arrow value.

pyarrow infers one type for a list and coerces the other values to it, so it only gets values of one kind.
"""

from __future__ import annotations

import datetime
import decimal
import numbers
import uuid
from collections.abc import Sequence
from typing import Any

import pyarrow as pa

from foldlake.errors import InvalidArgumentError
from foldlake.libraries import get_classes

_NUMBER = "number"
_TEXT = "text or bytes"


def replace_nulls(values: Sequence[Any], is_nan_null: bool) -> Sequence[Any]:
    """Return `values` with None for the nulls of pandas, NumPy and Arrow."""
    null_types = (
        *get_classes("pandas._libs.missing", "NAType"),
        *get_classes("pandas._libs.tslibs.nattype", "NaTType"),
        *get_classes("numpy.ma.core", "MaskedConstant"),
    )
    nan_types = (float, decimal.Decimal, *get_classes("numpy", "floating")) if is_nan_null else ()
    candidate_types = (*null_types, *nan_types, pa.Scalar)
    if not any(issubclass(value_type, candidate_types) for value_type in set(map(type, values))):
        return values

    def is_null(value: Any) -> bool:
        if isinstance(value, pa.Scalar):
            return not value.is_valid
        return isinstance(value, null_types) or value != value

    return [None if isinstance(value, candidate_types) and is_null(value) else value for value in values]


def convert_scalars(name: str, values: Sequence[Any]) -> pa.Array:
    """Return the array of `values`, whose nulls are None. `name` is their column."""
    value_types = set(map(type, values)) - {type(None)}
    kinds = set(map(_describe_kind, value_types))
    if "UUID" in kinds and kinds <= {"UUID", _TEXT}:
        data = [None if value is None else uuid.UUID(str(value)).bytes for value in values]
        return pa.array(data, pa.uuid())
    _check_single_kind(name, kinds)
    if not value_types.isdisjoint(get_classes("numpy", "longdouble")):
        raise InvalidArgumentError(
            f"column={name} has a numpy.longdouble, which Arrow lacks; convert it to float"
        )
    if _NUMBER in kinds and value_types != {float}:
        return _convert_numbers(values, value_types)
    if "datetime" in kinds:
        return _convert_datetimes(name, values)
    if "time" in kinds and any(value is not None and value.tzinfo for value in values):
        raise InvalidArgumentError(f"column={name} has a time of day with a time zone")
    if "datetime64" in kinds:
        for dtype in {value.dtype for value in values if value is not None}:
            check_time_unit(name, dtype)
    return pa.array(values)


def check_time_unit(name: str, dtype: Any) -> None:
    """Refuse a NumPy type such as datetime64[10s], whose factor pyarrow ignores."""
    if dtype.kind == "M" and dtype.name.partition("[")[2][:1].isdigit():
        raise InvalidArgumentError(f"column={name} has dtype={dtype}; use the unit D, s, ms, us or ns")


def _describe_kind(value_type: type) -> str:
    types_by_kind: dict[str, tuple[type, ...]] = {
        "bool": (bool, *get_classes("numpy", "bool_")),
        # NumPy registers it as an integer.
        "timedelta64": get_classes("numpy", "timedelta64"),
        _NUMBER: (numbers.Real, decimal.Decimal),
        _TEXT: (str, bytes, bytearray, memoryview),
        "datetime": (datetime.datetime,),
        "date": (datetime.date,),
        "time": (datetime.time,),
        "UUID": (uuid.UUID, pa.UuidScalar),
        "Arrow scalar": (pa.Scalar,),
    }
    kinds = (kind for kind, types in types_by_kind.items() if issubclass(value_type, types))
    return next(kinds, value_type.__name__)


def _check_single_kind(name: str, kinds: set[str]) -> None:
    if len(kinds) > 1:
        raise InvalidArgumentError(f"column={name} mixes values of kinds={sorted(kinds)}")


def _convert_numbers(values: Sequence[Any], value_types: set[type]) -> pa.Array:
    """Give pyarrow a mixture only as Python numbers, of which it refuses what it would have to round."""
    if len(value_types) > 1:
        numpy_types = get_classes("numpy", "generic")
        values = [value.item() if isinstance(value, numpy_types) else value for value in values]
        if any(issubclass(value_type, decimal.Decimal) for value_type in value_types):
            values = [decimal.Decimal(value) if isinstance(value, int) else value for value in values]
    return pa.array(values)


def _convert_datetimes(name: str, values: Sequence[Any]) -> pa.Array:
    times = [value for value in values if value is not None]
    _check_single_kind(
        name,
        {
            "datetime without a time zone" if time.utcoffset() is None else "datetime with a time zone"
            for time in times
        },
    )
    # pyarrow reads the fields of the base class, in which pandas stores another year.
    if not all(datetime.MINYEAR <= time.year <= datetime.MAXYEAR for time in times):
        raise InvalidArgumentError(
            f"column={name} has a Timestamp outside the years 1 to 9999; give the column a datetime64 type"
        )
    array = pa.array(values)
    if any(getattr(time, "nanosecond", 0) for time in times):
        return pa.array(values, pa.timestamp("ns", array.type.tz))
    return array
