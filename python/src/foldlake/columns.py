"""Converts one column to Arrow. Each form that is listed here converts exactly, and any other is refused.

Only the shape of nested values comes from the table's column type, in which a dict is a struct or a map. The
values inside keep their own types, so that the server converts them exactly or refuses them.
"""

from __future__ import annotations

import itertools
import sys
from collections.abc import Iterator, KeysView, Mapping, MappingView, Sequence, Set
from typing import Any, TypeAlias

import pyarrow as pa

from foldlake.errors import InvalidArgumentError
from foldlake.libraries import get_classes
from foldlake.scalars import check_time_unit, convert_scalars, replace_nulls

ArrowColumn: TypeAlias = "pa.Array | pa.ChunkedArray"

CONVERSION_ERRORS = (pa.ArrowException, ArithmeticError, TypeError, ValueError)

_EXACT_EXTENSION_NAMES = ("arrow.uuid", "arrow.json")


def convert_column(name: str, column: Any, column_type: pa.DataType | None) -> ArrowColumn:
    """Return the values of `column`. Without a `column_type`, a dict is a struct."""
    try:
        if is_array(column):
            return _convert_array(name, column, column_type)
        if isinstance(column, str | bytes | bytearray | memoryview) or not isinstance(
            column, Sequence | Set | MappingView | Iterator
        ):
            raise InvalidArgumentError(
                f"column={name} has type={type(column).__name__}, but must be a list, an array or a Series"
                " with one value for each row; give single rows as a list of dicts"
            )
        return _convert_objects(name, list(column), column_type)
    except InvalidArgumentError:
        raise
    except CONVERSION_ERRORS as error:
        raise InvalidArgumentError(f"cannot convert column={name} to Arrow: {error}") from error


def check_extension_types(name: str, field: pa.Field) -> None:
    """Refuse an extension type at any depth of column `name`, since only its storage would be written."""
    data_type = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
    # An unregistered extension type is only in the field's metadata.
    metadata_name = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode(errors="replace")
    extension_name = getattr(data_type, "extension_name", metadata_name)
    if extension_name and extension_name not in _EXACT_EXTENSION_NAMES:
        raise InvalidArgumentError(
            f"column={name} has extension type={extension_name}; convert it to a standard Arrow type"
        )
    for index in range(data_type.num_fields):
        check_extension_types(name, data_type.field(index))


def is_array(value: Any) -> bool:
    """Return whether `value` is an array or a Series of Arrow, NumPy, pandas, Polars or a similar library."""
    if isinstance(value, pa.Array | pa.ChunkedArray):
        return True
    if hasattr(type(value), "columns") or getattr(value, "ndim", None) == 0:
        return False
    return any(hasattr(value, name) for name in ("__array__", "__arrow_c_array__", "__arrow_c_stream__"))


def is_unordered(column: Any) -> bool:
    return isinstance(column, Set) and not isinstance(column, KeysView | Sequence)


def _convert_array(name: str, column: Any, column_type: pa.DataType | None) -> ArrowColumn:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    if isinstance(column, get_classes("polars", "Series")) and str(column.dtype) == "Object":
        return _convert_objects(name, column.to_list(), column_type)
    pandas_types = get_classes("pandas", "Series", "Index")
    if isinstance(column, (*pandas_types, *get_classes("pandas.api.extensions", "ExtensionArray"))):
        return _convert_pandas_array(name, column, column_type)
    if hasattr(column, "__arrow_c_stream__"):
        return pa.chunked_array(column)
    if hasattr(column, "__arrow_c_array__"):
        return pa.array(column)
    array = sys.modules["numpy"].asanyarray(column)
    # pyarrow ends a fixed-width string at its first zero byte.
    if array.dtype.kind in "OSU":
        return _convert_objects(name, array.tolist(), column_type)
    if array.ndim > 1:
        return _convert_objects(name, list(array), column_type)
    check_time_unit(name, array.dtype)
    # pyarrow does not take NaT for null in a masked array.
    if array.dtype.kind == "M" and hasattr(array, "filled"):
        array = array.filled(array.dtype.type("NaT", "D"))
    converted = pa.array(array)
    if pa.types.is_date32(converted.type):
        # pyarrow truncates the day count to 32 bits, whereas `cast` checks its range.
        day_counts = pa.array(array.view("datetime64[s]")).cast(pa.int64())
        return day_counts.cast(pa.int32()).cast(pa.date32())
    return converted


def _convert_pandas_array(name: str, column: Any, column_type: pa.DataType | None) -> ArrowColumn:
    if column.dtype.name == "category":
        categorical = getattr(column, "array", column)
        categories = _combine_chunks(_convert_array(name, categorical.categories, column_type))
        return pa.DictionaryArray.from_arrays(categorical.codes, categories, mask=categorical.codes < 0)
    if column.dtype.name == "object" or column.dtype.name.startswith("bytes"):
        return _convert_objects(name, replace_nulls(column.tolist(), is_nan_null=True), column_type)
    return pa.array(column, from_pandas=True)


def _combine_chunks(column: ArrowColumn) -> pa.Array:
    return column.combine_chunks() if isinstance(column, pa.ChunkedArray) else column


def _convert_objects(name: str, values: Sequence[Any], data_type: pa.DataType | None) -> pa.Array:
    values = replace_nulls(values, is_nan_null=False)
    first = next((value for value in values if value is not None and not _is_nan(value)), None)
    is_nested = data_type is not None and pa.types.is_nested(data_type)
    # The dicts of `DataFrame.to_dict` have NaN for a null of any type.
    if is_nested or not (first is None or isinstance(first, pa.Scalar) or hasattr(first, "__float__")):
        values = replace_nulls(values, is_nan_null=True)
    if not is_nested and not isinstance(first, pa.Scalar):
        if isinstance(first, Mapping):
            names = [key for value in values if isinstance(value, Mapping) for key in value]
            return _convert_structs(name, values, dict.fromkeys(names))
        if _is_list(first):
            return _convert_lists(name, values, None)
    if data_type is None or not is_nested:
        return convert_scalars(name, values)
    if pa.types.is_struct(data_type):
        return _convert_structs(name, values, {field.name: field.type for field in data_type})
    if pa.types.is_map(data_type):
        # The server takes a list of such structs for a map, and checks the keys.
        entries = [None if value is None else _list_entries(name, value) for value in values]
        return _convert_lists(
            name, entries, pa.struct({"key": data_type.key_type, "value": data_type.item_type})
        )
    return _convert_lists(name, values, data_type.value_type)


def _is_nan(value: Any) -> bool:
    return isinstance(value, float) and value != value


def _is_list(value: Any) -> bool:
    if isinstance(value, str | bytes | bytearray | memoryview | Mapping):
        return False
    return isinstance(value, Sequence | Set | MappingView) or is_array(value)


def _convert_structs(
    name: str, values: Sequence[Any], field_types: Mapping[str, pa.DataType | None]
) -> pa.Array:
    if not all(
        value is None or (isinstance(value, Mapping) and field_types.keys() >= set(value)) for value in values
    ):
        raise InvalidArgumentError(
            f"column={name} has a value that is not a dict with some of fields={list(field_types)}"
        )
    children = [
        _convert_objects(name, [None if value is None else value.get(key) for value in values], field_type)
        for key, field_type in field_types.items()
    ]
    return pa.StructArray.from_arrays(children, list(field_types), mask=_create_null_mask(values))


def _convert_lists(name: str, values: Sequence[Any], element_type: pa.DataType | None) -> pa.Array:
    for value in values:
        if value is not None and not _is_list(value):
            raise InvalidArgumentError(f"column={name} has value={value!r:.60}, which is not a list")
    lists = [() if value is None else _list_elements(name, value) for value in values]
    elements = list(itertools.chain.from_iterable(lists))
    # An array without elements still has a type, which a new table needs.
    empty_array = None if elements else next(filter(is_array, values), None)
    if empty_array is None:
        child = _convert_objects(name, elements, element_type)
    else:
        child = _convert_array(name, empty_array, element_type)
    offsets = pa.array(itertools.accumulate(map(len, lists), initial=0), pa.int32())
    return pa.ListArray.from_arrays(offsets, _combine_chunks(child), mask=_create_null_mask(values))


def _list_elements(name: str, value: Any) -> list[Any]:
    # Iterating over a Polars Series drops nanoseconds.
    if isinstance(value, get_classes("polars", "Series")) and not value.dtype.is_numeric():
        value = _convert_array(name, value, None)
    return list(value)


def _list_entries(name: str, value: Any) -> list[Mapping[str, Any]]:
    """Return the entries of a dict, or of a list of pairs or of dicts with `key` and `value`."""
    if isinstance(value, pa.MapScalar):
        value = value.values
    if isinstance(value, Mapping):
        return [{"key": key, "value": item} for key, item in value.items()]
    # A pandas Series has labels as a dict has, but iterates over its values.
    if not _is_list(value) or isinstance(value, get_classes("pandas", "Series")):
        raise InvalidArgumentError(f"column={name} has value={value!r:.60}, which is not a dict")
    entries: list[Mapping[str, Any]] = []
    for entry in _list_elements(name, value):
        if isinstance(entry, Mapping):
            entries.append(entry)
        elif _is_list(entry) and not is_unordered(entry) and len(entry) == 2:
            entries.append(dict(zip(("key", "value"), _list_elements(name, entry), strict=True)))
        else:
            raise InvalidArgumentError(
                f"column={name} has map entry={entry!r:.60}, which is not a (key, value) pair"
            )
    return entries


def _create_null_mask(values: Sequence[Any]) -> pa.Array:
    return pa.array([value is None for value in values], pa.bool_())
