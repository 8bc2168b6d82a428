"""A scan that continues as a change stream, with a position after every batch."""

from __future__ import annotations

import re
from collections.abc import Generator, Iterator
from dataclasses import dataclass, replace

import pyarrow as pa

from foldlake.changes import ChangeStream
from foldlake.conversion import create_empty_table
from foldlake.errors import InvalidArgumentError, SnapshotExpiredError
from foldlake.iterators import Cursor, ResumableIterator
from foldlake.positions import SnapshotId, resolve_position
from foldlake.reference import TableReference
from foldlake.scan import Scan
from foldlake.selection import Selection

_POSITION_PATTERN = re.compile(r"([0-9a-f]+):([0-9]{1,18}):(scan|changes):([0-9]{1,18}):([0-9]{1,18})")
_MAX_START_ATTEMPT_COUNT = 5


@dataclass(frozen=True)
class FollowBatch:
    """Changes with the columns of `SnapshotChanges`, in which the scanned rows are inserts.

    A new follower continues directly after this batch from `position`. With `is_end_of_snapshot`, the batches
    so far fold to exactly the snapshot.
    """

    rows: pa.Table
    position: str
    snapshot_id: SnapshotId
    is_end_of_snapshot: bool
    is_schema_change: bool = False


@dataclass(frozen=True)
class _Position:
    """What a follower has delivered; see docs/formats/follow-position.md."""

    scan_snapshot_id: SnapshotId
    is_scanning: bool
    # While scanning, the bucket that follows the complete ones. Later, the last complete snapshot.
    section: int
    row_count: int

    def get_snapshot_id(self) -> SnapshotId:
        scanned = self.scan_snapshot_id
        return scanned if self.is_scanning else SnapshotId(self.section, scanned.table_id)

    def format_text(self) -> str:
        phase = "scan" if self.is_scanning else "changes"
        return f"{self.scan_snapshot_id.format_position()}:{phase}:{self.section:d}:{self.row_count}"


def _parse_position(text: str, table: TableReference) -> _Position:
    match = _POSITION_PATTERN.fullmatch(text) if isinstance(text, str) else None
    if match is None:
        raise InvalidArgumentError(f"position={text} was not issued by a follower")
    snapshot_id = resolve_position(SnapshotId(int(match[2]), match[1]), table.name, table.table_id, 0)
    return _Position(snapshot_id, match[3] == "scan", int(match[4]), int(match[5]))


class Follower:
    """Iterates over the rows of one snapshot as inserts, and then over every later snapshot, without end."""

    def __init__(
        self,
        table: TableReference,
        consumer: str,
        position: str | None,
        selection: Selection,
        skip_unchanged_updates: bool,
    ) -> None:
        self._table = table
        self._consumer = consumer
        self._selection = selection
        self._skip_unchanged_updates = skip_unchanged_updates
        for attempt_count in range(1, _MAX_START_ATTEMPT_COUNT + 1):
            self._cursor = Cursor(
                _Position(self._open_scan(None).snapshot_id, True, 0, 0)
                if position is None
                else _parse_position(position, table)
            )
            try:
                self.save_position()
                return
            except SnapshotExpiredError:
                # With a short retention, the latest snapshot can expire before the consumer keeps it.
                if position is not None or attempt_count == _MAX_START_ATTEMPT_COUNT:
                    raise

    @property
    def position(self) -> str:
        """The position after the last batch."""
        return self._cursor.position.format_text()

    def save_position(self) -> None:
        """Move the consumer to `position`, so that what precedes it can expire.

        Call it only once that position is stored durably.
        """
        position = self._cursor.position
        self._table.update_consumer(
            "set_consumer",
            self._consumer,
            snapshot_id=position.get_snapshot_id(),
            keep_snapshot=position.is_scanning,
        )

    def __iter__(self) -> Iterator[FollowBatch]:
        return ResumableIterator(self._cursor, self._generate_batches)

    def _generate_batches(self, position: _Position) -> Generator[tuple[FollowBatch, _Position], None, None]:
        scanned_id = position.scan_snapshot_id
        if position.is_scanning:
            scan = self._open_scan(scanned_id)
            buckets = [bucket for bucket in scan.buckets if bucket >= position.section]
            skipped_row_count = position.row_count if position.section in buckets else 0
            for bucket, batch, row_count in scan.generate_batches(buckets, skipped_row_count):
                position = _Position(scanned_id, True, bucket, row_count)
                rows = _convert_to_inserts(pa.table(batch), scanned_id)
                yield FollowBatch(rows, position.format_text(), scanned_id, False), position
            position = _Position(scanned_id, False, scanned_id, 0)
            rows = _convert_to_inserts(create_empty_table(scan.schema), scanned_id)
            yield FollowBatch(rows, position.format_text(), scanned_id, True), position
        fields = {
            "end_snapshot_id": None,
            "columns": self._selection.columns,
            "buckets": self._selection.buckets,
            "filter": self._selection.filters,
            "skip_unchanged_updates": self._skip_unchanged_updates,
            "schema_snapshot_id": scanned_id,
        }
        for snapshot in ChangeStream(self._table, position.get_snapshot_id(), fields):
            rows = snapshot.rows.slice(position.row_count)
            position = replace(position, section=snapshot.snapshot_id, row_count=0)
            text = position.format_text()
            yield FollowBatch(rows, text, snapshot.snapshot_id, True, snapshot.is_schema_change), position

    def _open_scan(self, snapshot_id: int | None) -> Scan:
        return Scan(self._table, snapshot_id, self._selection)


def _convert_to_inserts(rows: pa.Table, snapshot_id: int) -> pa.Table:
    values = {
        "_kind": pa.scalar("+I"),
        "_snapshot_id": pa.scalar(snapshot_id, pa.int64()),
        "_commit_index": pa.scalar(0, pa.int32()),
    }
    for name, value in values.items():
        rows = rows.append_column(pa.field(name, value.type, nullable=False), pa.repeat(value, len(rows)))
    return rows
