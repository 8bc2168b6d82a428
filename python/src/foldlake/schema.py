"""The schema of a table at one snapshot, and the changes that lead to the next."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TypeAlias

import pyarrow as pa

from foldlake.errors import InvalidArgumentError

ColumnChange: TypeAlias = dict[str, str]
"""One element of the field `changes` of the action `alter_table`."""


@dataclass(frozen=True)
class SchemaVersion:
    """The columns that a table has had since `snapshot_id`."""

    snapshot_id: int
    schema: pa.Schema
    key_schema: pa.Schema
    merge_rule: str
    version_column: str | None
    field_ids: dict[str, int]
    # The first generation of `ReadColumns` whose reads a writer of this schema must agree with.
    generation: int


def _format_type(data_type: pa.DataType | str) -> str:
    if isinstance(data_type, pa.DataType):
        _check_field_names(data_type)
    return str(data_type)


def _check_field_names(data_type: pa.DataType) -> None:
    """Refuse a field name that the text of a type would change or split."""
    for field in map(data_type.field, range(data_type.num_fields)):
        if field.name != field.name.strip() or set(field.name) & set(":,<>"):
            raise InvalidArgumentError(
                f"field={field.name!r} of an added column must have no outer space and none of : , < >"
            )
        _check_field_names(field.type)


def add_column(name: str, data_type: pa.DataType | str) -> ColumnChange:
    """Append a nullable column, which is null in existing rows and in upserts that omit it."""
    return {"op": "add_column", "name": name, "type": _format_type(data_type)}


def drop_column(name: str) -> ColumnChange:
    return {"op": "drop_column", "name": name}


def rename_column(name: str, new_name: str) -> ColumnChange:
    return {"op": "rename_column", "name": name, "new_name": new_name}


def widen_column(name: str, data_type: pa.DataType | str) -> ColumnChange:
    """Give an integer more bits, make a float a double, or give a decimal more precision."""
    return {"op": "widen_column", "name": name, "type": str(data_type)}


def make_nullable(name: str) -> ColumnChange:
    return {"op": "make_nullable", "name": name}
