"""Readers of a table's changelog."""

from __future__ import annotations

from collections.abc import Generator, Iterator, Mapping
from contextlib import closing
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

from foldlake.iterators import Cursor, ResumableIterator
from foldlake.partitions import PartitionedReader
from foldlake.positions import SnapshotId
from foldlake.reference import TableReference


@dataclass(frozen=True)
class SnapshotChanges:
    """All changes of one snapshot: the selected columns, `_kind`, `_snapshot_id` and `_commit_index`.

    A snapshot with `is_schema_change` has no rows, and the rows of later ones can have other columns.
    """

    snapshot_id: SnapshotId
    rows: pa.Table
    is_schema_change: bool = False


class ChangeStream:
    """Iterates over whole snapshots in order, empty ones included, without gaps or duplicates.

    It continues through another gateway after a failure. `position` is the last snapshot that it returned.
    After an exception such as KeyboardInterrupt, the same iterator or a new one continues from there.
    """

    def __init__(
        self, table: TableReference, after_snapshot_id: SnapshotId, fields: Mapping[str, Any]
    ) -> None:
        self._cursor = Cursor(after_snapshot_id)
        self._table = table
        self._fields = {"op": "changes", "row_masks": True, **fields}

    @property
    def position(self) -> SnapshotId:
        return self._cursor.position

    @position.setter
    def position(self, snapshot_id: SnapshotId) -> None:
        self._cursor.position = snapshot_id

    def __iter__(self) -> Iterator[SnapshotChanges]:
        return ResumableIterator(self._cursor, self._generate_snapshots)

    def _generate_snapshots(
        self, start: SnapshotId
    ) -> Generator[tuple[SnapshotChanges, SnapshotId], None, None]:
        with closing(PartitionedReader(self._table, self._fields, start)) as reader:
            while (snapshot := reader.read_snapshot()) is not None:
                rows, marker = snapshot
                position = SnapshotId(marker["end_of_snapshot"], self._table.table_id)
                yield SnapshotChanges(position, rows, marker.get("schema_changed", False)), position
                if position == self._fields["end_snapshot_id"]:
                    return

    def save_position(self, consumer: str) -> None:
        """Store `position` as that of a consumer. Call it once the returned changes are processed durably."""
        self._table.update_consumer("set_consumer", consumer, snapshot_id=self.position)
