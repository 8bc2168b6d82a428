"""Reply streams that continue through another gateway after a failure."""

from __future__ import annotations

import json
from collections.abc import Callable, Generator
from typing import Any

import pyarrow as pa
from pyarrow import flight

from foldlake.gateways import GatewayPool, RetryPolicy

# gRPC leaves buffers unaligned, for each of which pyarrow's scanner logs a warning when DuckDB reads it.
CALL_OPTIONS = flight.FlightCallOptions(
    read_options=pa.ipc.IpcReadOptions(ensure_alignment=pa.ipc.Alignment.DataTypeSpecific)
)


def read_sections(
    pool: GatewayPool, encode_ticket: Callable[[], bytes]
) -> Generator[tuple[pa.RecordBatch, dict[str, Any]], None, None]:
    """Yield each batch of a DoGet call, with its metadata, and no row twice.

    Metadata ends a section, that is a bucket or a snapshot. `encode_ticket` must ask for the sections whose
    end has not been yielded. Every gateway sends the rows of a section in the same order, so a new call
    skips those that were yielded.
    """
    retry = RetryPolicy(pool)
    yielded_row_count = 0
    while True:
        endpoint, connection = pool.get_connection()
        reader = None
        try:
            reader = connection.do_get(flight.Ticket(encode_ticket()), CALL_OPTIONS)
            received_row_count = 0
            for chunk in reader:
                metadata = json.loads(chunk.app_metadata.to_pybytes()) if chunk.app_metadata else {}
                batch = chunk.data.slice(min(yielded_row_count - received_row_count, len(chunk.data)))
                received_row_count = 0 if metadata else received_row_count + len(chunk.data)
                yielded_row_count = 0 if metadata else yielded_row_count + len(batch)
                if metadata or len(batch):
                    retry = RetryPolicy(pool)
                    yield batch, metadata
            return
        except pa.ArrowException as error:
            retry.wait_for_retry(endpoint, error)
        finally:
            if reader is not None:
                reader.cancel()
