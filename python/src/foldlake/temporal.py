"""Corrects pyarrow's conversion of Python dates and times, which takes its type from the first value."""

from __future__ import annotations

import datetime
from collections.abc import Callable, Sequence
from typing import Any

import pyarrow as pa

from foldlake.errors import InvalidArgumentError


def correct_temporal_columns(table: pa.Table, get_objects: Callable[[str], Sequence[Any] | None]) -> pa.Table:
    """Keep nanoseconds, and refuse a column that mixes dates, local times, instants or numbers.

    `get_objects` returns the Python objects that a column was made of, or None if it had a type of its own.
    """
    for index, field in enumerate(table.schema):
        objects = get_objects(field.name) if pa.types.is_temporal(field.type) else None
        if objects is None:
            continue
        is_valid = table.column(index).is_valid().to_pylist()
        values = [value if has_value else None for value, has_value in zip(objects, is_valid, strict=True)]
        kinds = {_describe_kind(value) for value in values if value is not None}
        if len(kinds) > 1:
            raise InvalidArgumentError(f"column={field.name} mixes values of kinds={sorted(kinds)}")
        if any(isinstance(value, datetime.time) and value.tzinfo for value in values):
            raise InvalidArgumentError(f"column={field.name} has a time of day with a time zone")
        if any(getattr(value, "nanosecond", 0) for value in values):
            table = table.set_column(index, field.name, pa.array(values, pa.timestamp("ns", field.type.tz)))
    return table


def _describe_kind(value: Any) -> str:
    if isinstance(value, datetime.datetime):
        return "datetime without a time zone" if value.utcoffset() is None else "datetime with a time zone"
    return "date" if isinstance(value, datetime.date) else type(value).__name__
