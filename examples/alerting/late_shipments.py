"""The job: keeps a table of the late shipments in step with the shipments table, exactly once."""

import json
import logging
import threading
from contextlib import suppress
from dataclasses import asdict, dataclass, replace

import pyarrow as pa
import pyarrow.compute as pc

import foldlake

WRITER_ID = "alerting"
COLUMNS = ["shipment_id", "customer_id", "status", "carrier", "eta", "updated_at"]
IS_LATE = (pc.field("status") == "EXCEPTION") | (
    (pc.field("status") != "DELIVERED") & (pc.field("updated_at") > pc.field("eta"))
)
MAX_COMMIT_BYTES = 8 << 20
CONSUMER_INTERVAL_SECONDS = 5


@dataclass(frozen=True)
class Position:
    """The state of the source that the alerts reflect.

    `scanned_row_count` is set during the initial scan. After that, `schema_snapshot_id` is the scanned
    snapshot, whose columns the job follows.
    """

    table_id: str
    snapshot_id: int
    scanned_row_count: int | None = None
    schema_snapshot_id: int | None = None

    def get_snapshot_id(self) -> foldlake.SnapshotId:
        return foldlake.SnapshotId(self.snapshot_id, self.table_id)

    def encode_text(self) -> str:
        return json.dumps(asdict(self))


def decode_position(text: str, source: foldlake.Table) -> Position:
    position = Position(**json.loads(text))
    if position.table_id != source.table_id:
        raise foldlake.InvalidArgumentError(
            f"the alerts come from table_id={position.table_id}, but table={source.name} has"
            f" table_id={source.table_id}; drop the alerts table to compute it again"
        )
    return position


def open_target(client: foldlake.Client, source: foldlake.Table, name: str) -> foldlake.Table:
    """Return the alerts table, which is created if it is missing."""
    schema = source.scan_rows(COLUMNS).schema
    try:
        return client.create_table(name, schema, "shipment_id", bucket_count=source.bucket_count)
    except foldlake.TableExistsError:
        return client.open_table(name)


class AlertingJob:
    """One instance of the job. Creating it stops the former instance at that one's next commit."""

    def __init__(self, source: foldlake.Table, target: foldlake.Table) -> None:
        self.source = source
        # Names the job's consumer, which also keeps the snapshot of the initial scan.
        self.name = target.name
        self.writer = target.resume_writer(WRITER_ID)
        if self.writer.source_position is not None:
            self.position = decode_position(self.writer.source_position, source)
            return
        if target.describe_table()["row_count"] > 0:
            raise foldlake.InvalidArgumentError(
                f"table={target.name} has rows, but no position of writer_id={WRITER_ID};"
                " drop it to compute it again"
            )
        self.position = Position(source.table_id, source.describe_table()["snapshot_id"], scanned_row_count=0)
        source.set_consumer(self.name, self.position.get_snapshot_id(), keep_snapshot=True)
        self.writer.commit_position(self.position.encode_text())

    def complete_initial_scan(self) -> None:
        """Copy the late rows of the first snapshot. Its row order is fixed, so a count is a position."""
        committed_row_count = self.position.scanned_row_count
        if committed_row_count is not None:
            row_count = 0
            alerts = []
            for batch in self.source.scan_rows(
                COLUMNS, snapshot_id=self.position.get_snapshot_id()
            ).read_batches():
                new_rows = batch.slice(min(max(0, committed_row_count - row_count), len(batch)))
                alerts.append(pa.table(new_rows).filter(IS_LATE))
                row_count += len(batch)
                if sum(part.nbytes for part in alerts) >= MAX_COMMIT_BYTES:
                    self.commit_alerts(alerts, replace(self.position, scanned_row_count=row_count))
                    alerts = []
            self.commit_alerts(alerts, replace(self.position, scanned_row_count=None))
        self.source.set_consumer(self.name, self.position.get_snapshot_id())
        # Up to version 0.2.0, a tag kept the snapshot.
        with suppress(foldlake.PermissionDeniedError):
            self.source.delete_tag(self.name)

    def follow_changes(self) -> None:
        """Run until an error."""
        is_stopped = threading.Event()
        threading.Thread(target=self.advance_consumer, args=[is_stopped], daemon=True).start()
        try:
            self.commit_changes()
        finally:
            is_stopped.set()

    def advance_consumer(self, is_stopped: threading.Event) -> None:
        """The consumer only keeps the changelog, so it may be behind the position but never ahead."""
        saved_snapshot_id = None
        while not is_stopped.wait(CONSUMER_INTERVAL_SECONDS):
            if (snapshot_id := self.position.get_snapshot_id()) != saved_snapshot_id:
                try:
                    self.source.set_consumer(self.name, snapshot_id)
                    saved_snapshot_id = snapshot_id
                except foldlake.FoldlakeError as error:
                    logging.getLogger(__name__).warning("Cannot set consumer=%s: %s", self.name, error)

    def commit_changes(self) -> None:
        """A commit takes all snapshots that were published during the previous one."""
        alerts = []
        latest_snapshot_id = 0
        start = self.position.get_snapshot_id()
        # In the current schema, a column that was dropped and added again would have null before-images.
        if self.position.schema_snapshot_id is None:
            self.position = replace(self.position, schema_snapshot_id=start)
        for snapshot in self.source.read_changes(
            start, columns=COLUMNS, schema_snapshot_id=self.position.schema_snapshot_id
        ):
            if (names := snapshot.rows.column_names[: len(COLUMNS)]) != COLUMNS:
                raise foldlake.SchemaChangedError(
                    f"columns={COLUMNS} were renamed to {names}; drop the alerts table to compute it again"
                )
            alerts.append(convert_changes(snapshot.rows))
            if (
                snapshot.snapshot_id < latest_snapshot_id
                and sum(part.nbytes for part in alerts) < MAX_COMMIT_BYTES
            ):
                continue
            self.commit_alerts(alerts, replace(self.position, snapshot_id=snapshot.snapshot_id))
            alerts = []
            latest_snapshot_id = self.source.describe_table()["snapshot_id"]

    def commit_alerts(self, alerts: list[pa.Table], position: Position) -> None:
        # A column can be widened between two snapshots.
        rows = pa.concat_tables(alerts, promote_options="permissive").combine_chunks() if alerts else []
        self.writer.upsert_rows(rows, source_position=position.encode_text())
        self.position = position


def convert_changes(changes: pa.Table) -> pa.Table:
    """Delete each late before-image and upsert each late after-image. A commit applies rows in order."""
    late_changes = changes.filter(IS_LATE)
    operations = pc.if_else(pc.starts_with(late_changes["_kind"], "-"), "D", "U")
    return late_changes.select(COLUMNS).append_column("_op", operations)
