"""Converts the Python objects for which pyarrow infers no type, or a wrong one."""

from __future__ import annotations

import uuid
from collections.abc import Sequence
from typing import Any

import pyarrow as pa


def convert_objects(values: Sequence[Any]) -> pa.Array | None:
    """Return the array of a column of UUIDs, or None for one that pyarrow converts by itself."""
    if not isinstance(next((value for value in values if not _is_null(value)), None), uuid.UUID):
        return None
    return pa.array([None if _is_null(value) else uuid.UUID(str(value)).bytes for value in values], pa.uuid())


def _is_null(value: Any) -> bool:
    """NaN is the null of pandas."""
    return value is None or (isinstance(value, float) and value != value)
