"""The columns, filters and buckets of a read."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, TypeAlias

import pyarrow as pa

from foldlake.errors import InvalidArgumentError

Condition: TypeAlias = tuple[str, str, Any] | tuple[str, str]
"""A column, an operator and a value, such as `("status", "in", ["lost"])` or `("eta", "is_null")`."""


@dataclass(frozen=True)
class Selection:
    """A copy of the caller's arguments, since a read sends them again with each of its requests."""

    columns: list[str] | None
    filters: list[list[Any]]
    buckets: list[int] | None

    def check_filter_values(self, schema: pa.Schema) -> None:
        """Require bytes for exactly the binary columns: a request has both bytes and text as strings."""
        for name, _, *operands in self.filters:
            if name not in schema.names or not operands:
                continue
            column_type = schema.field(name).type
            for value in operands[0] if isinstance(operands[0], list) else operands:
                if value is not None and isinstance(value, bytes) != pa.types.is_binary(column_type):
                    raise InvalidArgumentError(
                        f"value={value!r} of type={type(value).__name__} cannot filter column={name}"
                        f" of type={column_type}"
                    )


def copy_selection(
    columns: Iterable[str] | None, filters: Iterable[Condition], buckets: Iterable[int] | None
) -> Selection:
    return Selection(
        None if columns is None else _copy_list("columns", columns),
        [_copy_condition(condition) for condition in _copy_list("filters", filters)],
        None if buckets is None else _copy_list("buckets", buckets),
    )


def _is_collection(value: Any) -> bool:
    is_scalar = isinstance(value, str | bytes | bytearray | memoryview) or getattr(value, "ndim", None) == 0
    return isinstance(value, Iterable) and not is_scalar and not isinstance(value, Mapping)


def _copy_list(parameter: str, values: Any) -> list[Any]:
    if not _is_collection(values):
        raise InvalidArgumentError(f"{parameter}={values!r} must be a list")
    return list(values)


def _copy_condition(condition: Any) -> list[Any]:
    if not isinstance(condition, tuple | list) or len(condition) not in (2, 3):
        raise InvalidArgumentError(f"filter={condition!r} must be a tuple of column, operator and value")
    return [*condition[:2], *map(_copy_operand, condition[2:])]


def _copy_operand(value: Any) -> Any:
    if isinstance(value, bytearray | memoryview):
        return bytes(value)
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, list | tuple | set | frozenset | range):
        return [_copy_operand(element) for element in value]
    return value
