"""Converts the tabular values that callers pass to Arrow tables."""

from __future__ import annotations

import sys
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypeAlias

import pyarrow as pa

from foldlake.errors import InvalidArgumentError
from foldlake.objects import convert_objects
from foldlake.temporal import correct_temporal_columns

Rows: TypeAlias = Any
"""A pandas or Polars DataFrame, an Arrow table, batch or stream, a list of dicts, or a dict of columns."""

_BATCH_BYTES = 2 << 20


def convert_rows(rows: Rows, schema: pa.Schema | None = None) -> pa.Table:
    """Return `rows` as an Arrow table. `schema` shapes nested values, and types an empty list."""
    pandas = sys.modules.get("pandas")
    try:
        # The module lacks its classes while another thread is importing it.
        if pandas is not None and isinstance(rows, getattr(pandas, "DataFrame", ())):
            # A named index holds data, such as the key. An unnamed one only numbers the rows.
            rows = _convert_pandas_objects(pandas, rows, schema)
            table = pa.Table.from_pandas(rows, preserve_index=any(rows.index.names)).replace_schema_metadata()
            return correct_temporal_columns(table, lambda name: _find_pandas_objects(rows, name))
        if isinstance(rows, Sequence) and all(isinstance(row, Mapping) for row in rows):
            names = list(dict.fromkeys(name for row in rows for name in row))
            if not rows and schema is not None:
                return schema.empty_table()
            rows = {name: [row.get(name) for row in rows] for name in names}
        if isinstance(rows, Mapping):
            rows = {
                **rows,
                **_convert_object_columns({name: _find_objects(rows[name]) for name in rows}, schema),
            }
            return correct_temporal_columns(pa.table(rows), lambda name: _find_objects(rows[name]))
        return pa.table(rows)
    except InvalidArgumentError:
        raise
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise InvalidArgumentError(
            f"cannot convert rows of type={type(rows).__name__} to Arrow: {error}"
        ) from error


def _convert_object_columns(
    columns: Mapping[str, Sequence[Any] | None], schema: pa.Schema | None
) -> dict[str, pa.Array]:
    types = {field.name: field.type for field in schema or []}
    arrays = {
        name: convert_objects(name, values, types.get(name))
        for name, values in columns.items()
        if values is not None
    }
    return {name: array for name, array in arrays.items() if array is not None}


def _convert_pandas_objects(pandas: Any, frame: Any, schema: pa.Schema | None) -> Any:
    names = [name for name in (*frame.columns, *frame.index.names) if isinstance(name, str)]
    arrays = _convert_object_columns({name: _find_pandas_objects(frame, name) for name in names}, schema)
    if index_names := [name for name in arrays if name not in frame.columns]:
        frame = frame.reset_index(index_names)
    return (
        frame.assign(**{name: pandas.arrays.ArrowExtensionArray(arrays[name]) for name in arrays})
        if arrays
        else frame
    )


def _find_objects(column: Any) -> Sequence[Any] | None:
    """Return the values of a column that holds Python objects, or None if it has a type of its own."""
    if isinstance(column, Sequence):
        return column
    return list(column) if str(getattr(column, "dtype", "")) == "object" else None


def _find_pandas_objects(frame: Any, name: str) -> Sequence[Any] | None:
    if name in frame.columns:
        return _find_objects(frame[name])
    return _find_objects(frame.index.get_level_values(name)) if name in frame.index.names else None


def convert_keys(keys: Rows, key_schema: pa.Schema) -> pa.Table:
    """Return the key columns of `keys`, which can also be a sequence of values or of tuples of values."""
    if hasattr(keys, "tolist"):
        keys = keys.tolist()
    if isinstance(keys, str | bytes):
        raise InvalidArgumentError(f"keys={keys!r} must be a sequence of keys, not one key")
    if isinstance(keys, Sequence | set) and not any(isinstance(key, Mapping) for key in keys):
        tuples = [key if isinstance(key, tuple) else (key,) for key in keys]
        for key in tuples:
            if len(key) != len(key_schema):
                raise InvalidArgumentError(f"key={key} does not match primary_key={key_schema.names}")
        keys = [dict(zip(key_schema.names, key, strict=True)) for key in tuples]
    table = convert_rows(keys, key_schema)
    if not set(key_schema.names) <= set(table.column_names):
        raise InvalidArgumentError(
            f"columns={table.column_names} do not include primary_key={key_schema.names}"
        )
    return table.select(key_schema.names)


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
    if isinstance(rows, Sequence) and all(isinstance(row, Mapping) for row in rows):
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
    return column if column.type == plain_type else column.cast(plain_type)


def _get_plain_type(data_type: pa.DataType) -> pa.DataType:
    if pa.types.is_dictionary(data_type):
        return _get_plain_type(data_type.value_type)
    if pa.types.is_struct(data_type):
        return pa.struct([field.with_type(_get_plain_type(field.type)) for field in data_type])
    if pa.types.is_map(data_type):
        return pa.map_(_get_plain_type(data_type.key_type), _get_plain_type(data_type.item_type))
    if (
        pa.types.is_list(data_type)
        or pa.types.is_large_list(data_type)
        or pa.types.is_fixed_size_list(data_type)
    ):
        element_type = _get_plain_type(data_type.value_type)
        return data_type if element_type == data_type.value_type else pa.large_list(element_type)
    if pa.types.is_string_view(data_type):
        return pa.large_string()
    return pa.large_binary() if pa.types.is_binary_view(data_type) else data_type


def check_filter_values(filters: Sequence[Sequence[Any]], schema: pa.Schema) -> None:
    """Refuse text for a binary column and bytes for any other: a request has both as strings."""
    for name, *operands in filters:
        if name not in schema.names or len(operands) < 2:
            continue
        column_type = schema.field(name).type
        wrong_type = str if pa.types.is_binary(column_type) else bytes
        is_collection = isinstance(operands[1], Iterable) and not isinstance(operands[1], str | bytes)
        for value in operands[1] if is_collection else [operands[1]]:
            if isinstance(value, wrong_type):
                raise InvalidArgumentError(
                    f"value={value!r} of type={wrong_type.__name__} cannot filter column={name}"
                    f" of type={column_type}"
                )
