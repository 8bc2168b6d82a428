"""The operations on one table."""

from __future__ import annotations

import datetime
import uuid
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import pyarrow as pa
from pyarrow import flight

from foldlake.calls import cancel_on_abandonment
from foldlake.changes import ChangeStream
from foldlake.conversion import Rows, convert_keys, create_empty_table, flatten_encodings, split_batches
from foldlake.errors import (
    ConflictError,
    InvalidArgumentError,
    SchemaChangedError,
    SnapshotNotFoundError,
    guard_follow_up,
)
from foldlake.follow import Follower
from foldlake.gateways import GatewayPool
from foldlake.positions import SnapshotId, resolve_position
from foldlake.reference import TableReference
from foldlake.scan import Scan
from foldlake.schema import ColumnChange, SchemaVersion
from foldlake.selection import Condition, copy_selection
from foldlake.streams import read_all_rows
from foldlake.writer import CommitResult, Writer, WriterDescription


class Table:
    """One table, bound to its id, so it never reaches a later table of the same name. Thread-safe."""

    def __init__(self, pool: GatewayPool, name: str, table_id: str | None = None) -> None:
        description = pool.run_action("describe_table", {"table": name, "table_id": table_id})
        self.pool = pool
        self.name = name
        self.table_id: str = description["table_id"]
        self.bucket_count: int = description["bucket_count"]
        self._reference = TableReference(
            pool, name, self.table_id, self.bucket_count, description["max_dropped_snapshot_id"]
        )
        self.schema_version = self._read_schema(description)
        self._idle_writers: list[Writer] = []

    @property
    def schema(self) -> pa.Schema:
        """The columns when the table was opened, or at the last `alter_table` or `refresh_schema`."""
        return self.schema_version.schema

    @property
    def key_schema(self) -> pa.Schema:
        return self.schema_version.key_schema

    def refresh_schema(self) -> None:
        """Move to the latest schema, which later writes, lookups and streams name their columns by."""
        self.schema_version = self._read_schema(self.describe_table())

    def alter_table(self, *changes: ColumnChange, options: Mapping[str, str] | None = None) -> int:
        """Apply all changes, in order, or none. Return the snapshot at which they take effect."""
        reply = self._reference.run_action(
            "alter_table",
            has_effect=True,
            changes=changes,
            options=options,
            writer_id=f"alter-{uuid.uuid4()}",
        )
        with guard_follow_up("alter_table"):
            self.refresh_schema()
        return SnapshotId(reply["snapshot_id"], self.table_id)

    def upsert_rows(self, rows: Rows, *, base_snapshot_id: int | str | None = None) -> CommitResult:
        """Commit whole rows atomically, with safe retries. Rows whose column `_op` is `D` are deletes.

        With `base_snapshot_id`, raise `ConflictError` if a key has another row than in that snapshot.
        """
        with self._borrow_writer() as writer:
            return writer.upsert_rows(rows, base_snapshot_id=base_snapshot_id)

    def delete_rows(self, keys: Rows, *, base_snapshot_id: int | str | None = None) -> CommitResult:
        """Delete keys atomically, given as rows with the key columns or as a sequence of keys."""
        with self._borrow_writer() as writer:
            return writer.delete_rows(keys, base_snapshot_id=base_snapshot_id)

    def open_writer(self, writer_id: str, next_sequence: int | None = None) -> Writer:
        """Return a writer that continues after its last published commit, or repeats from `next_sequence`."""
        if not isinstance(writer_id, str | uuid.UUID) or not writer_id:
            raise InvalidArgumentError(f"writer_id={writer_id!r} must be a text of 1 to 255 characters")
        if next_sequence is not None:
            return Writer(self._reference, self.schema_version, writer_id, next_sequence)
        last = self.describe_writer(writer_id)
        return Writer(
            self._reference, self.schema_version, writer_id, last.sequence + 1, last.source_position
        )

    def resume_writer(self, writer_id: str) -> Writer:
        """Return the writer of a job, which continues from the writer's `source_position`.

        It begins a new epoch of the writer id, so the commits of a former instance of the job, in flight or
        yet to come, fail with SEQUENCE_REUSED.
        """
        # The condition keeps an abandoned attempt from fencing this instance or a later one.
        epoch = 0
        while True:
            reply = self._reference.run_action(
                "resume_writer", has_effect=True, writer_id=writer_id, expected_epoch=epoch
            )
            epoch = reply["writer_epoch"]
            if reply["applied"]:
                last = reply["writer"]
                return Writer(
                    self._reference,
                    self.schema_version,
                    writer_id,
                    last["sequence"] + 1,
                    last.get("source_position"),
                    epoch,
                )

    def describe_writer(self, writer_id: str) -> WriterDescription:
        """Return the last published commit of a writer."""
        reply = self._reference.run_action("describe_writer", writer_id=writer_id)
        snapshot_id = SnapshotId(reply.get("snapshot_id", 0), self.table_id)
        return WriterDescription(reply["sequence"], snapshot_id, reply.get("source_position"))

    def scan_rows(
        self,
        columns: Sequence[str] | None = None,
        filters: Sequence[Condition] = (),
        *,
        snapshot_id: int | str | None = None,
        tag: str | None = None,
        buckets: Sequence[int] | None = None,
    ) -> Scan:
        """Select the rows that match all `filters`, from the latest snapshot and all buckets by default."""
        selection = copy_selection(columns, filters, buckets)
        return Scan(self._reference, self._resolve_snapshot(snapshot_id, tag), selection)

    def get_row(
        self,
        *key: Any,
        snapshot_id: int | str | None = None,
        tag: str | None = None,
        min_snapshot_id: int | str | None = None,
    ) -> dict[str, Any] | None:
        """Return the row whose key columns have the given values, or None."""
        rows = self.get_rows([key], snapshot_id=snapshot_id, tag=tag, min_snapshot_id=min_snapshot_id)
        return next(iter(rows.to_pylist()), None)

    def get_rows(
        self,
        keys: Rows,
        *,
        snapshot_id: int | str | None = None,
        tag: str | None = None,
        min_snapshot_id: int | str | None = None,
    ) -> pa.Table:
        """Return the rows of the keys that exist, from one snapshot and in the order of `keys`.

        With `min_snapshot_id`, that is any published snapshot from this one on, instead of the latest.
        """
        version = self.schema_version
        key_rows = flatten_encodings(convert_keys(keys, version.key_schema)).combine_chunks()
        batches = split_batches(key_rows)
        exact_id = self._resolve_snapshot(snapshot_id, tag)
        min_id = self._resolve_snapshot(min_snapshot_id, None)
        if exact_id is not None and min_id is not None:
            raise InvalidArgumentError(f"give snapshot_id={exact_id} or min_snapshot_id={min_id}, not both")
        if exact_id is None and len(batches) > 1:
            exact_id, min_id = max(self.describe_table()["snapshot_id"], min_id or 0), None
        fields = {
            "snapshot_id": exact_id,
            "min_snapshot_id": min_id,
            "schema_snapshot_id": version.snapshot_id,
        }
        parts = [self._look_up_batch(batch, fields) for batch in batches]
        return pa.concat_tables(parts) if parts else create_empty_table(self.schema)

    def read_changes(
        self,
        after_snapshot_id: int | str | datetime.datetime,
        end_snapshot_id: int | str | datetime.datetime | None = None,
        columns: Sequence[str] | None = None,
        buckets: Sequence[int] | None = None,
        *,
        filters: Sequence[Condition] = (),
        skip_unchanged_updates: bool = False,
        schema_snapshot_id: int | str | None = None,
        commit_time: bool = False,
    ) -> ChangeStream:
        """Iterate over the snapshots after a position. Without `end_snapshot_id`, follow new commits.

        The position is a snapshot id, or the text of its `format_position`. A plain number that a dropped
        table of this name can have issued raises `TableNotFoundError`. Both ends can also be times with a
        time zone, as in `find_position`. `commit_time` adds the column `_commit_time`.

        A row that enters `filters` arrives as an insert, and one that leaves them as a delete. Columns are
        named as at `schema_snapshot_id`, to whose schema earlier changes are converted. The default is
        `schema`, or the schema of an earlier `end_snapshot_id`.
        """
        selection = copy_selection(columns, filters, buckets)
        start = self._resolve_position(after_snapshot_id)
        end = None if end_snapshot_id is None else self._resolve_bound(end_snapshot_id)
        version = self.schema_version
        if schema_snapshot_id is not None:
            schema_snapshot_id = self._resolve_bound(schema_snapshot_id)
        else:
            schema_snapshot_id = version.snapshot_id if end is None else min(version.snapshot_id, end)
        if selection.filters:
            is_current = schema_snapshot_id == version.snapshot_id
            schema = version.schema if is_current else self._reference.read_schema(schema_snapshot_id)
            selection.check_filter_values(schema)
        fields = {
            "end_snapshot_id": end,
            "columns": selection.columns,
            "buckets": selection.buckets,
            "filter": selection.filters,
            "skip_unchanged_updates": skip_unchanged_updates,
            "schema_snapshot_id": schema_snapshot_id,
            "commit_time": commit_time,
        }
        return ChangeStream(self._reference, start, fields)

    def find_position(self, time: datetime.datetime) -> SnapshotId:
        """Return the position that exactly the changes after `time` follow. It needs a time zone."""
        return SnapshotId(
            self._reference.run_action("find_snapshot", time=time)["snapshot_id"], self.table_id
        )

    def follow_rows(
        self,
        consumer: str,
        position: str | None = None,
        columns: Sequence[str] | None = None,
        filters: Sequence[Condition] = (),
        *,
        buckets: Sequence[int] | None = None,
        skip_unchanged_updates: bool = False,
    ) -> Follower:
        """Iterate over the current rows and then over their changes, or continue from a stored `position`.

        It creates or moves `consumer`, which keeps what the position needs. A call that continues must select
        the same rows as the first. Columns are named as at the scanned snapshot.
        """
        selection = copy_selection(columns, filters, buckets)
        return Follower(self._reference, consumer, position, selection, skip_unchanged_updates)

    def set_consumer(
        self, consumer: str, snapshot_id: int | str | datetime.datetime, *, keep_snapshot: bool = False
    ) -> None:
        """Store a position. The table keeps the changelog after it, and with `keep_snapshot` its snapshot."""
        self._reference.update_consumer(
            "set_consumer",
            consumer,
            snapshot_id=self._resolve_position(snapshot_id),
            keep_snapshot=keep_snapshot,
        )

    def list_consumers(self) -> dict[str, int]:
        """Return the position of each consumer."""
        return {
            item["consumer"]: SnapshotId(item["snapshot_id"], self.table_id)
            for item in self._reference.run_action("list_consumers")["consumers"]
        }

    def delete_consumer(self, consumer: str) -> None:
        self._reference.update_consumer("delete_consumer", consumer)

    def pin_snapshot(self, pin: str, snapshot_id: int | str) -> None:
        """Keep a retained snapshot and the changelog after it for one hour. Repeat it to renew."""
        self._reference.run_conditional_action(
            "pin_snapshot", "pin", pin, snapshot_id=self._resolve_position(snapshot_id)
        )

    def unpin_snapshot(self, pin: str) -> None:
        self._reference.run_conditional_action("unpin_snapshot", "pin", pin)

    def create_tag(self, tag: str, snapshot_id: int | str | None = None) -> int:
        """Keep a snapshot, by default the latest, until the tag is deleted. Return its id."""
        tagged_id = self._resolve_position(
            self.describe_table()["snapshot_id"] if snapshot_id is None else snapshot_id
        )
        self._reference.run_conditional_action("create_tag", "tag", tag, snapshot_id=tagged_id)
        return tagged_id

    def list_tags(self) -> dict[str, int]:
        """Return the snapshot id of each tag."""
        return {
            item["tag"]: SnapshotId(item["snapshot_id"], self.table_id)
            for item in self._reference.run_action("list_tags")["tags"]
        }

    def delete_tag(self, tag: str) -> None:
        # Naming the snapshot keeps an abandoned attempt from deleting a later tag of the same name.
        if (snapshot_id := self.list_tags().get(tag)) is not None:
            self._reference.run_conditional_action("delete_tag", "tag", tag, snapshot_id=snapshot_id)

    def restore_table(self, *, snapshot_id: int | str | None = None, tag: str | None = None) -> int:
        """Publish a snapshot with exactly the rows of an earlier one, and return its id."""
        restored_id = self._resolve_snapshot(snapshot_id, tag)
        reply = self._reference.run_action(
            "restore_table",
            has_effect=True,
            snapshot_id=restored_id,
            writer_id=f"restore-{uuid.uuid4()}",
        )
        return SnapshotId(reply["snapshot_id"], self.table_id)

    def describe_table(self) -> dict[str, Any]:
        """Return the reply of the action `describe_table`."""
        reply = self._reference.run_action("describe_table")
        return {
            name: SnapshotId(value, self.table_id) if name.endswith("snapshot_id") else value
            for name, value in reply.items()
        }

    def rescale_table(self, bucket_count: int) -> None:
        """Raise the bucket count by a power of two, and return when done. After a failure, call it again."""
        self._reference.run_action("rescale_table", bucket_count=bucket_count)

    def rename_table(self, new_name: str) -> Table:
        """Return the table under a name that no table had. Users of the former one get TABLE_NOT_FOUND."""
        count = self.describe_table()["rename_count"]
        self._reference.run_action(
            "rename_table", has_effect=True, new_name=new_name, expected_rename_count=count
        )
        with guard_follow_up("rename_table"):
            return Table(self.pool, new_name, self.table_id)

    def drop_table(self) -> None:
        self._reference.run_action("drop_table", has_effect=True)

    def encode_request(self, **fields: Any) -> bytes:
        """Return a request of the Flight protocol on this table."""
        return self._reference.encode_request(**fields)

    def _read_schema(self, description: dict[str, Any]) -> SchemaVersion:
        snapshot_id = description["schema_snapshot_id"]
        schema = self._reference.read_schema(snapshot_id)
        key_schema = pa.schema(map(schema.field, description["primary_key"]))
        options = description["options"]
        return SchemaVersion(
            snapshot_id,
            schema,
            key_schema,
            options["merge_rule"],
            options.get("version_column"),
            {column["name"]: column["field_id"] for column in description["columns"]},
            self._reference.read_columns.begin_generation(),
        )

    @contextmanager
    def _borrow_writer(self) -> Iterator[Writer]:
        """Keep a writer after a success or a conflict. After other errors its sequence is unknown."""
        try:
            writer = self._idle_writers.pop()
        except IndexError:
            writer = Writer(self._reference, self.schema_version)
        writer.schema_version = self.schema_version
        try:
            yield writer
        except ConflictError:
            self._idle_writers.append(writer)
            raise
        self._idle_writers.append(writer)

    def _resolve_position(self, position: int | str | datetime.datetime) -> SnapshotId:
        if isinstance(position, datetime.datetime):
            return self.find_position(position)
        return self._reference.resolve_position(position)

    def _resolve_bound(self, position: int | str | datetime.datetime) -> SnapshotId:
        """Resolve a further snapshot of a stream. A plain number is of the same table as its start."""
        if isinstance(position, datetime.datetime):
            return self.find_position(position)
        return resolve_position(position, self.name, self.table_id, 0)

    def _resolve_snapshot(self, snapshot_id: int | str | None, tag: str | None) -> int | None:
        if tag is None:
            return None if snapshot_id is None else self._resolve_position(snapshot_id)
        if snapshot_id is not None:
            raise InvalidArgumentError(f"give tag={tag} or snapshot_id={snapshot_id}, not both")
        tags = self.list_tags()
        if tag not in tags:
            raise SnapshotNotFoundError(f"table={self.name} has no tag={tag}")
        return tags[tag]

    def _look_up_batch(self, keys: pa.RecordBatch, fields: Mapping[str, Any]) -> pa.Table:
        descriptor = flight.FlightDescriptor.for_command(self.encode_request(op="lookup", **fields))

        def exchange_keys(connection: flight.FlightClient) -> pa.Table:
            writer, reader = connection.do_exchange(descriptor)
            with writer, cancel_on_abandonment(reader.cancel):
                writer.begin(keys.schema)
                writer.write_batch(keys)
                writer.done_writing()
                return read_all_rows(reader)

        try:
            rows = self.pool.run_request(exchange_keys)
        except SchemaChangedError:
            # The table was altered after the reply's schema was sent. A new exchange has the new one.
            return self._look_up_batch(keys, fields)
        self._reference.read_columns.record_schema(rows.schema)
        return rows.sort_by("_request_index").drop_columns("_request_index").replace_schema_metadata()
