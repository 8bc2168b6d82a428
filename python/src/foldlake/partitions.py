"""Changelog streams to the owners of a table's buckets, merged into the order of a single stream."""

from __future__ import annotations

from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import pyarrow as pa

from foldlake.calls import run_in_background
from foldlake.planner import Assignment, PartitionPlanner
from foldlake.reference import TableReference
from foldlake.streams import read_sections


class _Partition:
    """One stream of a reader, which has some of the files of every snapshot."""

    def __init__(
        self, table: TableReference, fields: Mapping[str, Any], assignment: Assignment, position: int
    ) -> None:
        self._table = table
        self._fields = {
            **fields,
            "first_buckets": assignment.first_buckets,
            "first_bucket_count": assignment.bucket_count,
        }
        self._assignment = assignment
        self._position = position
        self._call_count = 0
        self._open_error: Exception | None = None
        self._stream = read_sections(table.pool, self._encode_ticket, "end_of_snapshot", assignment.endpoint)

    def open_stream(self) -> None:
        """Wait until a gateway accepts the request. `read_snapshot` raises the error of a refusal."""
        try:
            next(self._stream)
        except Exception as error:
            self._open_error = error

    def has_moved(self) -> bool:
        """Return whether the stream has failed over from the gateway that it was assigned."""
        return self._assignment.endpoint is not None and self._call_count > 1

    def read_snapshot(self) -> list[tuple[pa.RecordBatch, dict[str, Any]]]:
        """Return the batches of the next snapshot with their metadata, or none after the end snapshot."""
        if self._open_error is not None:
            raise self._open_error
        batches = []
        for batch, metadata in self._stream:
            batches.append((batch, metadata))
            if "end_of_snapshot" in metadata:
                self._position = metadata["end_of_snapshot"]
                return batches
        return []

    def close(self) -> None:
        # After an interrupt, the abandoned thread of `open_stream` can still be in the generator.
        with suppress(ValueError):
            self._stream.close()

    def _encode_ticket(self) -> bytes:
        self._call_count += 1
        return self._table.encode_request(**self._fields, after_snapshot_id=self._position)


class PartitionedReader:
    """Reads each snapshot from its streams in turn, while gRPC's flow control bounds what they buffer."""

    def __init__(self, table: TableReference, fields: Mapping[str, Any], position: int) -> None:
        self._table = table
        self._fields = fields
        self._position = position
        self._planner = PartitionPlanner(table, fields["buckets"], position)
        self._partitions: dict[Assignment, _Partition] = {}
        self._routing_version: int | None = None

    def read_snapshot(self) -> tuple[pa.Table, dict[str, Any]] | None:
        """Return the rows and the end marker of the next snapshot, or None after the end snapshot."""
        self._follow_owners()
        batches = []
        for partition in self._partitions.values():
            if not (part := partition.read_snapshot()):
                return None
            batches += part
        last_batch, marker = batches[-1]
        self._position = marker["end_of_snapshot"]
        self._routing_version = marker.get("routing_version")
        if marker.get("schema_changed"):
            # An Arrow stream has one schema, so each change of columns needs new calls.
            self.close()
        # The sort is stable, and files with the same first bucket are in the same partition.
        batches.sort(key=lambda item: item[1].get("first_bucket", 0))
        rows = pa.Table.from_batches([batch for batch, _ in batches if len(batch)] or [last_batch])
        if len(rows):
            self._table.read_columns.record_schema(rows.schema)
        return rows.replace_schema_metadata(), marker

    def close(self) -> None:
        while self._partitions:
            self._partitions.popitem()[1].close()

    def _follow_owners(self) -> None:
        assignments = self._planner.plan_partitions(self._position, self._routing_version)
        for assignment, partition in list(self._partitions.items()):
            if partition.has_moved() or assignment not in assignments:
                self._partitions.pop(assignment).close()
        added = {
            assignment: _Partition(self._table, self._fields, assignment, self._position)
            for assignment in assignments
            if assignment not in self._partitions
        }
        self._partitions.update(added)
        if len(added) > 1:
            run_in_background([partition.open_stream for partition in added.values()])
