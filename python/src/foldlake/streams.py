"""Reply streams that continue through another gateway after a failure."""

from __future__ import annotations

import base64
import json
import threading
import time
from collections.abc import Callable, Generator
from contextlib import closing
from typing import Any

import pyarrow as pa
from pyarrow import flight

from foldlake.calls import cancel_on_abandonment, check_abandonment, run_in_background
from foldlake.errors import TemporarilyRefusedError, parse_error
from foldlake.gateways import CALL_ERRORS, MAX_PING_TIMEOUT_SECONDS, GatewayPool, RetryPolicy, is_ping_timeout

_ESTABLISHED_STREAM_SECONDS = 1

# gRPC leaves buffers unaligned, for each of which pyarrow's scanner logs a warning when DuckDB reads it.
CALL_OPTIONS = flight.FlightCallOptions(
    read_options=pa.ipc.IpcReadOptions(ensure_alignment=pa.ipc.Alignment.DataTypeSpecific)
)


def read_all_rows(reader: flight.FlightStreamReader) -> pa.Table:
    """Replace `reader.read_all()`, which simulates a SIGINT for the main thread if its call is cancelled."""
    return flight.MetadataRecordBatchReader.read_all(reader)


def _apply_row_mask(rows: pa.RecordBatch, row_mask: str | None) -> pa.RecordBatch:
    """Return the rows whose bit is set in `row_mask`, which lacks its trailing zero bytes."""
    if row_mask is None:
        return rows
    bits = base64.b64decode(row_mask).ljust((len(rows) + 7) // 8, b"\0")
    return rows.filter(pa.Array.from_buffers(pa.bool_(), len(rows), [None, pa.py_buffer(bits)]))


def _read_chunks(
    pool: GatewayPool, endpoint: str, ping_timeout_seconds: int, ticket: flight.Ticket
) -> Generator[Any, None, None]:
    """Yield None once the gateway has accepted a DoGet call, and then the messages of the call."""
    with pool.use_connection(endpoint, ping_timeout_seconds):
        # Keeping `client` keeps the transport of `reader`, also if the pool was closed in between.
        _client, reader = pool.run_attempt(
            endpoint, ping_timeout_seconds, lambda client: (client, client.do_get(ticket, CALL_OPTIONS))
        )
        try:
            yield None
            chunks = iter(reader)
            while True:
                with pool.watchdog.watch_call(endpoint, reader.cancel), cancel_on_abandonment(reader.cancel):
                    # Only the main thread runs signal handlers.
                    if threading.get_ident() == threading.main_thread().ident:
                        (chunk,) = run_in_background([lambda: next(chunks, None)], reader.cancel)
                    else:
                        chunk = next(chunks, None)
                check_abandonment()
                if chunk is None:
                    return
                yield chunk
        finally:
            reader.cancel()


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
    has_ping_timeout_since_progress = False
    while True:
        endpoint = first_endpoint or pool.get_endpoint()
        first_endpoint = None
        accepted_time = None
        start_time = message_time = time.monotonic()
        ticket = flight.Ticket(encode_ticket())
        try:
            with closing(_read_chunks(pool, endpoint, retry.get_ping_timeout_seconds(), ticket)) as chunks:
                next(chunks)
                accepted_time = time.monotonic()
                if not is_accepted:
                    is_accepted = True
                    yield pa.record_batch([]), {}
                received_row_count = 0
                for chunk in chunks:
                    message_time = time.monotonic()
                    metadata = json.loads(chunk.app_metadata.to_pybytes()) if chunk.app_metadata else {}
                    rows = _apply_row_mask(chunk.data, metadata.pop("row_mask", None))
                    batch = rows.slice(min(yielded_row_count - received_row_count, len(rows)))
                    is_end = end_field in metadata
                    received_row_count = 0 if is_end else received_row_count + len(rows)
                    yielded_row_count = 0 if is_end else yielded_row_count + len(batch)
                    if is_end or len(batch):
                        retry.record_progress()
                        has_ping_timeout_since_progress = False
                        yield batch, metadata
            return
        except CALL_ERRORS as error:
            # The changelog of an idle table delivers nothing, but a stream that stayed open between two
            # snapshots was not a failed attempt: a gateway accepts one only if it reaches the coordinator.
            if (
                end_field == "end_of_snapshot"
                and yielded_row_count == 0
                and accepted_time is not None
                and time.monotonic() - accepted_time > _ESTABLISHED_STREAM_SECONDS
                and isinstance(parse_error(str(error)), TemporarilyRefusedError | None)
            ):
                retry.record_progress()
            # On a slow link, a ping times out while messages arrive, or else soon after the call's start.
            timeout_seconds, now = retry.get_ping_timeout_seconds(), time.monotonic()
            can_be_slow = now - message_time < timeout_seconds / 2 or now - start_time < 1.5 * timeout_seconds
            # It can also time out at any moment of one long message, which then fails each retry.
            can_be_slow |= has_ping_timeout_since_progress and now - message_time < MAX_PING_TIMEOUT_SECONDS
            has_ping_timeout_since_progress |= is_ping_timeout(error)
            retry.wait_for_retry(endpoint, error, can_be_slow=can_be_slow)
            pool.nodes.record_failure(endpoint)
