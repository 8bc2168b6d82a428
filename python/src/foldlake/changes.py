"""Readers of a table's changelog."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

import pyarrow as pa

from foldlake.streams import read_sections

if TYPE_CHECKING:
    from foldlake.table import Table


@dataclass(frozen=True)
class SnapshotChanges:
    """All changes of one snapshot: the selected columns, `_kind`, `_snapshot_id` and `_commit_index`."""

    snapshot_id: int
    rows: pa.Table


class ChangeStream:
    """Iterates over whole snapshots in order, empty ones included, without gaps or duplicates.

    It continues through another gateway after a failure. `position` is the last snapshot that it returned.
    """

    def __init__(
        self,
        table: Table,
        after_snapshot_id: int,
        end_snapshot_id: int | None,
        columns: Sequence[str] | None,
        buckets: Sequence[int] | None,
    ) -> None:
        self.position = after_snapshot_id
        self._table = table
        self._fields = {
            "op": "changes",
            "end_snapshot_id": end_snapshot_id,
            "columns": columns,
            "buckets": buckets,
        }

    def __iter__(self) -> Iterator[SnapshotChanges]:
        batches = []
        for batch, metadata in read_sections(
            self._table.pool,
            lambda: self._table.encode_request(**self._fields, after_snapshot_id=self.position),
        ):
            batches.append(batch)
            if metadata:
                self.position = metadata["end_of_snapshot"]
                yield SnapshotChanges(self.position, pa.Table.from_batches(batches).replace_schema_metadata())
                batches = []

    def save_position(self, consumer: str) -> None:
        """Store `position` as that of a consumer. Call it once the returned changes are processed durably."""
        self._table.set_consumer(consumer, self.position)
