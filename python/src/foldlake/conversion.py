"""Converts the tabular values that callers pass to Arrow tables."""

from __future__ import annotations

import functools
from collections.abc import Mapping, Sequence, Set
from typing import Any, TypeAlias

import pyarrow as pa

from foldlake.columns import CONVERSION_ERRORS, check_extension_types, convert_column, is_array, is_unordered
from foldlake.errors import InvalidArgumentError
from foldlake.libraries import get_classes

Rows: TypeAlias = Any
"""A pandas or Polars DataFrame, an Arrow table, batch or stream, a list of dicts, or a dict of columns."""

_BATCH_BYTES = 2 << 20


def create_empty_table(schema: pa.Schema) -> pa.Table:
    """Replace `Schema.empty_table`, which fails for a UUID inside a nested type."""
    return pa.Table.from_arrays([pa.nulls(0, field.type) for field in schema], schema=schema)


def convert_rows(rows: Rows, schema: pa.Schema | None = None) -> pa.Table:
    """Return `rows` as an Arrow table. `schema` shapes nested values, and types an empty list."""
    table = _build_table(rows, schema)
    for field in table.schema:
        check_extension_types(field.name, field)
    return table


def _build_table(rows: Rows, schema: pa.Schema | None) -> pa.Table:
    try:
        if _is_list_of_dicts(rows) and not rows and schema is not None:
            return create_empty_table(schema)
        if (columns := _find_columns(rows)) is None:
            return pa.table(rows)
        types = {field.name: field.type for field in schema or []}
        return pa.table({name: convert_column(name, columns[name], types.get(name)) for name in columns})
    except InvalidArgumentError:
        raise
    except CONVERSION_ERRORS as error:
        raise InvalidArgumentError(
            f"cannot convert rows of type={type(rows).__name__} to Arrow: {error}"
        ) from error


def _is_list_of_dicts(rows: Rows) -> bool:
    return isinstance(rows, Sequence) and all(isinstance(row, Mapping) for row in rows)


def _find_columns(rows: Rows) -> Mapping[str, Any] | None:
    """Return the columns of `rows` by name, or None for Arrow data."""
    if isinstance(rows, get_classes("pandas", "DataFrame")):
        return _get_pandas_columns(rows)
    if isinstance(rows, get_classes("polars", "DataFrame")):
        return {column.name: column for column in rows.get_columns()}
    if _is_list_of_dicts(rows):
        names = dict.fromkeys(name for row in rows for name in row)
        return {name: [row.get(name) for row in rows] for name in names}
    if isinstance(rows, Mapping):
        for name, column in rows.items():
            if len(rows) > 1 and is_unordered(column):
                raise InvalidArgumentError(f"column={name} is a set, whose values have no row order")
        return rows
    is_arrow = hasattr(rows, "__arrow_c_stream__") or hasattr(rows, "__arrow_c_array__")
    if not is_arrow or isinstance(rows, get_classes("pandas", "Series")):
        raise InvalidArgumentError(
            f"rows of type={type(rows).__name__} must be a DataFrame, Arrow data, a list of dicts"
            " or a dict of columns"
        )
    return None


def _get_pandas_columns(frame: Any) -> dict[str, Any]:
    columns = {str(name): column for name, column in frame.items()}
    if len(columns) < len(frame.columns):
        raise InvalidArgumentError(f"columns={list(frame.columns)} repeat a name")
    # A named index holds data, such as the key. An unnamed one only numbers the rows.
    for level, name in enumerate(frame.index.names):
        if name:
            values = frame.index.get_level_values(level)
            column = columns.setdefault(str(name), values)
            if column is not values and not column.array.equals(values.array):
                raise InvalidArgumentError(f"column={name} differs from the index of the same name")
    return columns


def _find_key_rows(keys: Rows, names: Sequence[str], field_names: Sequence[Any] = ()) -> Rows:
    """Return a sequence of values or of tuples with `field_names` as rows, and any other `keys` unchanged."""
    is_series = isinstance(keys, get_classes("pandas", "Series"))
    # The values of a row, as `iterrows` and `itertuples` yield it, would each be taken for a key.
    labels = keys.index if is_series else () if is_array(keys) else _get_field_names(keys)
    if isinstance(keys, str | bytes | bytearray | memoryview) or all(name in labels for name in names):
        raise InvalidArgumentError(f"keys={keys!r:.200} must be a sequence of keys, not one key or row")
    if is_array(keys):
        # `tolist` would turn nanoseconds into integers or drop them.
        is_temporal = getattr(getattr(keys, "dtype", None), "kind", None) == "M" and keys.ndim == 1
        is_arrow = isinstance(keys, pa.Array | pa.ChunkedArray) and not pa.types.is_struct(keys.type)
        if len(names) == 1 and (is_temporal or is_arrow):
            return {names[0]: keys}
    if hasattr(keys, "tolist"):
        return _find_key_rows(keys.tolist(), names, _get_field_names(keys) if is_array(keys) else ())
    if not isinstance(keys, Sequence | Set) or any(isinstance(key, Mapping) for key in keys):
        return keys
    return [_name_key_values(key if isinstance(key, tuple) else (key,), names, field_names) for key in keys]


def _get_field_names(value: Any) -> Sequence[Any]:
    """Return the names in a pandas MultiIndex, a NumPy record or array of records, or a named tuple."""
    if isinstance(value, get_classes("pandas", "MultiIndex")):
        return tuple(value.names)
    if isinstance(value, get_classes("numpy", "ndarray", "void")):
        return value.dtype.names or ()
    return getattr(type(value), "_fields", ())


def _name_key_values(
    key: tuple[Any, ...], names: Sequence[str], field_names: Sequence[Any]
) -> dict[str, Any]:
    if len(key) != len(names):
        raise InvalidArgumentError(f"key={key} does not match primary_key={names}")
    if field_names := getattr(key, "_fields", field_names):
        if set(field_names) == set(names):
            names = field_names
        elif any(
            # A repeated name, as in the product of a column with itself, identifies no column.
            field in names and field != name and field_names.count(field) == 1
            for field, name in zip(field_names, names, strict=True)
        ):
            raise InvalidArgumentError(f"fields={list(field_names)} do not match primary_key={names}")
    return dict(zip(names, key, strict=True))


def convert_keys(keys: Rows, key_schema: pa.Schema) -> pa.Table:
    """Return the key columns of `keys`, which can also be a sequence of values or of tuples of values."""
    table = _build_table(_find_key_rows(keys, key_schema.names), key_schema)
    if not set(key_schema.names) <= set(table.column_names):
        raise InvalidArgumentError(
            f"columns={table.column_names} do not include primary_key={key_schema.names}"
        )
    return convert_rows(table.select(key_schema.names))


def convert_versioned_keys(rows: Rows, key_schema: pa.Schema, version_column: str) -> pa.Table:
    """Return the key columns and the version column of `rows`."""
    names = [*key_schema.names, version_column]
    try:
        return convert_keys(rows, key_schema.append(pa.field(version_column, pa.null())))
    except InvalidArgumentError as error:
        raise InvalidArgumentError(
            f"a delete from a table with version_column={version_column} needs rows with columns={names}"
        ) from error


def check_same_columns(rows: Rows) -> None:
    """Refuse upserts given as dicts with different keys, whose missing values would be sent as nulls."""
    if _is_list_of_dicts(rows):
        names = {name for row in rows for name in row} - {"_op"}
        for index, row in enumerate(rows):
            if row.get("_op") not in ("D", "-D", "-U") and not names <= row.keys():
                raise InvalidArgumentError(
                    f"row={index} lacks columns={sorted(names - row.keys())}; all rows of a partial update "
                    "set the same columns, so use one commit for each set of columns"
                )


def split_batches(rows: pa.Table) -> list[pa.RecordBatch]:
    """Return batches of a few megabytes, which a gateway of any size accepts."""
    return [part for batch in rows.to_batches() for part in _split_batch(batch)]


def _split_batch(batch: pa.RecordBatch) -> list[pa.RecordBatch]:
    if len(batch) <= 1 or batch.nbytes <= _BATCH_BYTES:
        return [batch]
    middle = len(batch) // 2
    return _split_batch(batch.slice(0, middle)) + _split_batch(batch.slice(middle))


def flatten_encodings(rows: pa.Table) -> pa.Table:
    """Decode views and dictionaries, whose slices would each carry all of their shared buffers."""
    fields = [field.with_type(_get_plain_type(field.type)) for field in rows.schema]
    columns = [
        _flatten_column(column, field.type) for column, field in zip(rows.columns, fields, strict=True)
    ]
    return pa.Table.from_arrays(columns, schema=pa.schema(fields))


def _flatten_column(column: pa.ChunkedArray, plain_type: pa.DataType) -> pa.ChunkedArray:
    if pa.types.is_dictionary(column.type):
        return pa.chunked_array(
            [chunk.dictionary.cast(plain_type).take(chunk.indices) for chunk in column.chunks], plain_type
        )
    if column.type == plain_type:
        return column
    # pyarrow cannot decode a nested dictionary of views, so the first cast replaces the views.
    return column.cast(_get_plain_type(column.type, keeps_dictionaries=True)).cast(plain_type)


def _get_plain_type(data_type: pa.DataType, keeps_dictionaries: bool = False) -> pa.DataType:
    get_child_type = functools.partial(_get_plain_type, keeps_dictionaries=keeps_dictionaries)
    if pa.types.is_dictionary(data_type):
        value_type = get_child_type(data_type.value_type)
        return pa.dictionary(data_type.index_type, value_type) if keeps_dictionaries else value_type
    if pa.types.is_struct(data_type):
        return pa.struct([field.with_type(get_child_type(field.type)) for field in data_type])
    if pa.types.is_map(data_type):
        return pa.map_(get_child_type(data_type.key_type), get_child_type(data_type.item_type))
    if (
        pa.types.is_list(data_type)
        or pa.types.is_large_list(data_type)
        or pa.types.is_fixed_size_list(data_type)
    ):
        element_type = get_child_type(data_type.value_type)
        return data_type if element_type == data_type.value_type else pa.large_list(element_type)
    if pa.types.is_string_view(data_type):
        return pa.large_string()
    return pa.large_binary() if pa.types.is_binary_view(data_type) else data_type
