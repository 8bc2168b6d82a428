"""Reply streams that continue through another gateway after a failure."""

from __future__ import annotations

import base64
import json
import time
from collections.abc import Callable, Generator
from typing import Any

import pyarrow as pa
from pyarrow import flight

from foldlake.errors import parse_error
from foldlake.gateways import CALL_ERRORS, GatewayPool, RetryPolicy

_ESTABLISHED_STREAM_SECONDS = 1

# gRPC leaves buffers unaligned, for each of which pyarrow's scanner logs a warning when DuckDB reads it.
CALL_OPTIONS = flight.FlightCallOptions(
    read_options=pa.ipc.IpcReadOptions(ensure_alignment=pa.ipc.Alignment.DataTypeSpecific)
)


def _apply_row_mask(rows: pa.RecordBatch, row_mask: str | None) -> pa.RecordBatch:
    """Return the rows whose bit is set in `row_mask`, which lacks its trailing zero bytes."""
    if row_mask is None:
        return rows
    bits = base64.b64decode(row_mask).ljust((len(rows) + 7) // 8, b"\0")
    return rows.filter(pa.Array.from_buffers(pa.bool_(), len(rows), [None, pa.py_buffer(bits)]))


def read_sections(
    pool: GatewayPool, encode_ticket: Callable[[], bytes], end_field: str, first_endpoint: str | None = None
) -> Generator[tuple[pa.RecordBatch, dict[str, Any]], None, None]:
    """Yield each batch of a DoGet call, with its metadata, and no row twice.

    Metadata with `end_field` ends a section, that is a bucket or a snapshot. `encode_ticket` must ask for the
    sections whose end has not been yielded. Every gateway sends the rows of a section in the same order, so a
    new call skips those that were yielded. The first call goes to `first_endpoint`, if there is one.

    The first batch is empty, and is yielded as soon as a gateway has accepted the request.
    """
    retry = RetryPolicy(pool)
    yielded_row_count = 0
    is_accepted = False
    while True:
        endpoint, connection = pool.get_connection(first_endpoint)
        first_endpoint = None
        reader = None
        accepted_time = None
        try:
            reader = connection.do_get(flight.Ticket(encode_ticket()), CALL_OPTIONS)
            accepted_time = time.monotonic()
            if not is_accepted:
                is_accepted = True
                yield pa.record_batch([]), {}
            received_row_count = 0
            for chunk in reader:
                metadata = json.loads(chunk.app_metadata.to_pybytes()) if chunk.app_metadata else {}
                rows = _apply_row_mask(chunk.data, metadata.pop("row_mask", None))
                batch = rows.slice(min(yielded_row_count - received_row_count, len(rows)))
                is_end = end_field in metadata
                received_row_count = 0 if is_end else received_row_count + len(rows)
                yielded_row_count = 0 if is_end else yielded_row_count + len(batch)
                if is_end or len(batch):
                    retry = RetryPolicy(pool)
                    yield batch, metadata
            return
        except CALL_ERRORS as error:
            # A stream of an idle table delivers nothing, but one that stayed open was not a failed attempt.
            if (
                accepted_time is not None
                and time.monotonic() - accepted_time > _ESTABLISHED_STREAM_SECONDS
                and parse_error(str(error)) is None
            ):
                retry = RetryPolicy(pool)
            retry.wait_for_retry(endpoint, error)
            pool.nodes.record_failure(endpoint)
        finally:
            if reader is not None:
                reader.cancel()
