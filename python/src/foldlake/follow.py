"""A scan that continues as a change stream, with a position after every batch."""

from __future__ import annotations

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace

import pyarrow as pa

from foldlake.changes import ChangeStream
from foldlake.conversion import create_empty_table
from foldlake.errors import InvalidArgumentError, SnapshotExpiredError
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
            self._position = (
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
        return self._position.format_text()

    def save_position(self) -> None:
        """Move the consumer to `position`, so that what precedes it can expire.

        Call it only once that position is stored durably.
        """
        self._table.update_consumer(
            "set_consumer",
            self._consumer,
            snapshot_id=self._position.get_snapshot_id(),
            keep_snapshot=self._position.is_scanning,
        )

    def __iter__(self) -> Iterator[FollowBatch]:
        if self._position.is_scanning:
            yield from self._read_scanned_rows()
        fields = {
            "end_snapshot_id": None,
            "columns": self._selection.columns,
            "buckets": self._selection.buckets,
            "filter": self._selection.filters,
            "skip_unchanged_updates": self._skip_unchanged_updates,
            "schema_snapshot_id": self._position.scan_snapshot_id,
        }
        for snapshot in ChangeStream(self._table, self._position.get_snapshot_id(), fields):
            rows = snapshot.rows.slice(self._position.row_count)
            self._position = replace(self._position, section=snapshot.snapshot_id, row_count=0)
            yield FollowBatch(rows, self.position, snapshot.snapshot_id, True, snapshot.is_schema_change)

    def _open_scan(self, snapshot_id: int | None) -> Scan:
        return Scan(self._table, snapshot_id, self._selection)

    def _read_scanned_rows(self) -> Iterator[FollowBatch]:
        start = self._position
        snapshot_id = start.scan_snapshot_id
        scan = self._open_scan(snapshot_id)
        skipped_count = start.row_count
        for bucket, batch in scan.read_buckets(
            [bucket for bucket in scan.buckets if bucket >= start.section]
        ):
            if bucket != self._position.section:
                self._position = replace(start, section=bucket, row_count=0)
                skipped_count = 0
            rows = pa.table(batch.slice(min(skipped_count, len(batch))))
            skipped_count -= len(batch) - len(rows)
            if len(rows):
                self._position = replace(self._position, row_count=self._position.row_count + len(rows))
                yield FollowBatch(_convert_to_inserts(rows, snapshot_id), self.position, snapshot_id, False)
        self._position = _Position(snapshot_id, False, snapshot_id, 0)
        no_rows = _convert_to_inserts(create_empty_table(scan.schema), snapshot_id)
        yield FollowBatch(no_rows, self.position, snapshot_id, True)


def _convert_to_inserts(rows: pa.Table, snapshot_id: int) -> pa.Table:
    values = {
        "_kind": pa.scalar("+I"),
        "_snapshot_id": pa.scalar(snapshot_id, pa.int64()),
        "_commit_index": pa.scalar(0, pa.int32()),
    }
    for name, value in values.items():
        rows = rows.append_column(pa.field(name, value.type, nullable=False), pa.repeat(value, len(rows)))
    return rows
