"""Scans of one snapshot."""

from __future__ import annotations

from collections.abc import Callable, Generator, Iterator, Sequence
from functools import partial
from typing import TYPE_CHECKING

import pyarrow as pa
from pyarrow import flight

from foldlake.calls import run_in_background
from foldlake.errors import InvalidArgumentError
from foldlake.exports import ExportedBatches
from foldlake.iterators import Cursor, Item, ResumableIterator
from foldlake.positions import SnapshotId
from foldlake.reference import TableReference
from foldlake.selection import Selection
from foldlake.streams import read_all_rows, read_sections

if TYPE_CHECKING:
    import pandas
    import polars

_PARALLEL_SPLIT_COUNT = 4


class Scan:
    """The selected rows of one snapshot, in no particular order. Each conversion reads them again.

    It implements the Arrow stream protocol, so DuckDB and Polars can query it directly.
    """

    def __init__(
        self,
        table: TableReference,
        snapshot_id: int | None,
        selection: Selection,
    ) -> None:
        buckets = selection.buckets
        all_buckets = range(table.bucket_count)
        if buckets is not None and not all(bucket in all_buckets for bucket in buckets):
            raise InvalidArgumentError(f"buckets={buckets} are not from 0 to {table.bucket_count - 1}")
        self.buckets = sorted(set(all_buckets if buckets is None else buckets))
        self._table = table
        self._fields = {"op": "scan", "columns": selection.columns, "filter": selection.filters}
        # A scan of no buckets validates the request, and names the snapshot and the schema.
        ticket = flight.Ticket(table.encode_request(**self._fields, snapshot_id=snapshot_id, buckets=[]))
        schema = table.pool.run_request(lambda connection: read_all_rows(connection.do_get(ticket))).schema
        self.snapshot_id = SnapshotId(int(schema.metadata[b"snapshot_id"]), table.table_id)
        self.schema: pa.Schema = schema.remove_metadata()
        if selection.filters:
            selection.check_filter_values(table.read_schema(self.snapshot_id))

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        """Yield the rows with bounded memory."""
        return self._create_iterator(self.buckets, lambda _, batch: batch)

    def to_arrow(self) -> pa.Table:
        splits = [self.buckets[index::_PARALLEL_SPLIT_COUNT] for index in range(_PARALLEL_SPLIT_COUNT)]
        parts = run_in_background([partial(self._read_split, split) for split in splits if split])
        return pa.Table.from_batches([batch for part in parts for batch in part], self.schema)

    def _read_split(self, buckets: Sequence[int]) -> list[pa.RecordBatch]:
        return [batch for _, batch, _ in self.generate_batches(buckets, 0)]

    def to_pandas(self) -> pandas.DataFrame:
        """Return a DataFrame with Arrow-backed columns, which keep 64-bit integers with nulls exact."""
        import pandas

        return self.to_arrow().to_pandas(types_mapper=pandas.ArrowDtype)

    def to_polars(self) -> polars.DataFrame:
        import polars

        return polars.DataFrame(self.to_arrow())

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        reader = pa.RecordBatchReader.from_batches(self.schema, ExportedBatches(self.read_batches()))
        return reader.__arrow_c_stream__(requested_schema)

    def read_buckets(self, buckets: Sequence[int]) -> Iterator[tuple[int, pa.RecordBatch]]:
        """Yield the batches of one bucket after another, with their bucket. Its row order is fixed."""
        return self._create_iterator(list(buckets), lambda bucket, batch: (bucket, batch))

    def _create_iterator(
        self, buckets: list[int], create_item: Callable[[int, pa.RecordBatch], Item]
    ) -> Iterator[Item]:
        # A position is an index in `buckets`, and the returned rows of that bucket.
        def generate_items(start: tuple[int, int]) -> Generator[tuple[Item, tuple[int, int]], None, None]:
            for bucket, batch, row_count in self.generate_batches(buckets[start[0] :], start[1]):
                yield create_item(bucket, batch), (buckets.index(bucket), row_count)

        return ResumableIterator(Cursor((0, 0)), generate_items)

    def generate_batches(
        self, buckets: Sequence[int], skipped_row_count: int
    ) -> Iterator[tuple[int, pa.RecordBatch, int]]:
        """Yield each batch with its bucket and that bucket's rows so far. Skip rows of the first bucket."""
        remaining_buckets = list(buckets)
        row_count = 0

        def encode_ticket() -> bytes:
            return self._table.encode_request(
                **self._fields, snapshot_id=self.snapshot_id, buckets=remaining_buckets, ordered=True
            )

        for batch, metadata in read_sections(self._table.pool, encode_ticket, "end_of_bucket"):
            rows = batch.slice(min(max(skipped_row_count - row_count, 0), len(batch)))
            row_count += len(batch)
            if len(rows):
                self._table.read_columns.record_schema(rows.schema)
                yield remaining_buckets[0], rows.replace_schema_metadata(), row_count
            if metadata:
                remaining_buckets.remove(metadata["end_of_bucket"])
                row_count = skipped_row_count = 0
