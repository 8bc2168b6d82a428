"""Snapshot ids that name their table, since a table that is created again issues the same numbers."""

from __future__ import annotations

import operator
import re

from foldlake.errors import InvalidArgumentError, TableNotFoundError

_POSITION_PATTERN = re.compile(r"(?:([0-9a-f]+):)?([0-9]+)")


class SnapshotId(int):
    """A snapshot id with the `table_id` that issued it. It compares, prints and serializes as an int."""

    table_id: str

    def __new__(cls, value: int, table_id: str) -> SnapshotId:
        snapshot_id = super().__new__(cls, value)
        snapshot_id.table_id = table_id
        return snapshot_id

    def __reduce__(self) -> tuple[type[SnapshotId], tuple[int, str]]:
        return SnapshotId, (int(self), self.table_id)

    def __add__(self, offset: int) -> int:
        return SnapshotId(int(self) + offset, self.table_id) if type(offset) is int else int(self) + offset

    def __sub__(self, offset: int) -> int:
        return SnapshotId(int(self) - offset, self.table_id) if type(offset) is int else int(self) - offset

    def format_position(self) -> str:
        """Return `TABLE_ID:SNAPSHOT_ID`, the text to store for a later `read_changes`."""
        return f"{self.table_id}:{self:d}"


def resolve_position(
    position: int | str, table_name: str, table_id: str, max_dropped_snapshot_id: int
) -> SnapshotId:
    """Return the snapshot id of a position, provided that only the given table can have issued it."""
    if isinstance(position, str):
        match = _POSITION_PATTERN.fullmatch(position)
        if match is None:
            raise InvalidArgumentError(
                f"position={position} is neither TABLE_ID:SNAPSHOT_ID nor a snapshot id"
            )
        position = SnapshotId(int(match[2]), match[1]) if match[1] else int(match[2])
    if isinstance(position, SnapshotId):
        if position.table_id != table_id:
            raise TableNotFoundError(
                f"snapshot_id={position} is of table_id={position.table_id}, but table={table_name} has"
                f" table_id={table_id}; restart from a scan"
            )
    elif 0 < position <= max_dropped_snapshot_id:
        raise TableNotFoundError(
            f"snapshot_id={position} can be of a dropped or renamed table={table_name}, or of the original"
            " of its backup; give it as TABLE_ID:SNAPSHOT_ID, or restart from a scan"
        )
    return SnapshotId(operator.index(position), table_id)
