"""Readers of a table's changelog."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from foldlake.positions import SnapshotId
from foldlake.streams import read_sections

if TYPE_CHECKING:
    from foldlake.table import Table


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
    """

    def __init__(self, table: Table, after_snapshot_id: SnapshotId, fields: Mapping[str, Any]) -> None:
        self.position = after_snapshot_id
        self._table = table
        self._fields = {"op": "changes", **fields}

    def __iter__(self) -> Iterator[SnapshotChanges]:
        # An Arrow stream has one schema, so each change of columns needs a new call.
        while True:
            for snapshot in self._read_snapshots():
                yield snapshot
                if snapshot.is_schema_change and self.position != self._fields["end_snapshot_id"]:
                    break
            else:
                return

    def _read_snapshots(self) -> Iterator[SnapshotChanges]:
        batches = []
        for batch, metadata in read_sections(
            self._table.pool,
            lambda: self._table.encode_request(**self._fields, after_snapshot_id=self.position),
        ):
            batches.append(batch)
            if metadata:
                self.position = SnapshotId(metadata["end_of_snapshot"], self._table.table_id)
                rows = pa.Table.from_batches(batches).replace_schema_metadata()
                yield SnapshotChanges(self.position, rows, metadata.get("schema_changed", False))
                batches = []

    def save_position(self, consumer: str) -> None:
        """Store `position` as that of a consumer. Call it once the returned changes are processed durably."""
        self._table.set_consumer(consumer, self.position)
