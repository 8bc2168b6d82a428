"""Converts the Python objects for which pyarrow infers no type, or a wrong one."""

from __future__ import annotations

import itertools
import uuid
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import pyarrow as pa

from foldlake.temporal import correct_temporal_columns


def convert_objects(name: str, values: Sequence[Any], column_type: pa.DataType | None) -> pa.Array | None:
    """Return the array of UUIDs or of a nested column, or None for values that pyarrow converts by itself.

    Only the shape comes from `column_type`, in which a dict is a struct or a map. The values inside keep
    their own types, so that the server converts them exactly or refuses them.
    """
    if column_type is not None and pa.types.is_nested(column_type):
        return _build_array(name, [None if _is_null(value) else value for value in values], column_type)
    if not isinstance(next((value for value in values if not _is_null(value)), None), uuid.UUID):
        return None
    return pa.array([None if _is_null(value) else uuid.UUID(str(value)).bytes for value in values], pa.uuid())


def _is_null(value: Any) -> bool:
    """NaN and NA are the nulls of pandas."""
    return value is None or (isinstance(value, float) and value != value) or type(value).__name__ == "NAType"


def _build_array(name: str, values: Sequence[Any], data_type: pa.DataType) -> pa.Array:
    if not pa.types.is_nested(data_type):
        array = convert_objects(name, values, None)
        table = pa.table({name: pa.array(values) if array is None else array})
        return correct_temporal_columns(table, lambda _: values).column(0).combine_chunks()
    mask = pa.array([value is None for value in values], pa.bool_())
    if pa.types.is_struct(data_type):
        names = [field.name for field in data_type]
        if not all(
            value is None or (isinstance(value, Mapping) and set(value) <= set(names)) for value in values
        ):
            raise ValueError(f"column={name} has a value that is not a dict with some of fields={names}")
        children = [
            _build_array(name, [value.get(field.name) if value else None for value in values], field.type)
            for field in data_type
        ]
        return pa.StructArray.from_arrays(children, names, mask=mask)
    is_map = pa.types.is_map(data_type)
    lists = [_list_entries(name, value, is_map) for value in values]
    entries = list(itertools.chain.from_iterable(lists))
    if is_map:
        # The server takes a list of such structs for a map, and checks the keys.
        pairs = [{"key": key, "value": value} for key, value in entries]
        child = _build_array(
            name, pairs, pa.struct({"key": data_type.key_type, "value": data_type.item_type})
        )
    else:
        child = _build_array(name, entries, data_type.value_type)
    offsets = pa.array(itertools.accumulate(map(len, lists), initial=0), pa.int64())
    return pa.LargeListArray.from_arrays(offsets, child, mask=mask)


def _list_entries(name: str, value: Any, is_map: bool) -> list[Any]:
    if value is None:
        return []
    if is_map and isinstance(value, Mapping):
        return list(value.items())
    if isinstance(value, str | bytes | Mapping) or not isinstance(value, Collection):
        raise ValueError(
            f"column={name} has value={value!r:.60}, which is not a {'dict' if is_map else 'list'}"
        )
    return list(value)
