"""Runs memory-hungry workloads against one node, and checks that it survives within its limit.

Usage: memory_stress.py ENDPOINT LIMIT_MIB [SCENARIO...]
"""

import json
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pyarrow as pa
from pyarrow import flight

MIB = 1 << 20
SCHEMA = pa.schema([("id", pa.int64()), ("value", pa.binary())])
RETENTION = {"snapshot_retention": "2s", "changelog_retention": "2s"}
ENDPOINT = sys.argv[1]


def encode_request(**fields: Any) -> bytes:
    return json.dumps(fields).encode()


def run_action(name: str, **fields: Any) -> Any:
    (result,) = flight.connect(ENDPOINT).do_action(flight.Action(name, encode_request(**fields)))
    return json.loads(result.body.to_pybytes())


def retry_backpressure(request: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + 180
    while True:
        try:
            return request()
        except pa.ArrowException as error:
            if "BACKPRESSURE" not in str(error) or time.monotonic() > deadline:
                raise
            time.sleep(0.3)


def create_table(table: str, bucket_count: int) -> None:
    command = encode_request(
        op="create_table", table=table, primary_key=["id"], bucket_count=bucket_count, options=RETENTION
    )
    flight.connect(ENDPOINT).do_put(flight.FlightDescriptor.for_command(command), SCHEMA)[0].close()


def commit_rows(table: str, ids: range, value_bytes: int) -> None:
    batch_row_count = min(len(ids), max(1, 4 * MIB // (value_bytes + 12)))
    content = pa.py_buffer(os.urandom(batch_row_count * value_bytes))
    values = pa.Array.from_buffers(pa.binary(value_bytes), batch_row_count, [None, content]).cast(pa.binary())

    def send_commit() -> None:
        command = flight.FlightDescriptor.for_command(encode_request(op="commit", table=table))
        writer, replies = flight.connect(ENDPOINT).do_put(command, SCHEMA)
        with writer:
            for start in range(0, len(ids), batch_row_count):
                batch_ids = ids[start : start + batch_row_count]
                keys = pa.arange(batch_ids.start, batch_ids.stop, batch_ids.step)
                writer.write_batch(pa.record_batch([keys, values[: len(keys)]], schema=SCHEMA))
            writer.write_metadata(pa.py_buffer(b'{"commit": true}'))
            writer.done_writing()
            replies.read()

    retry_backpressure(send_commit)


def run_concurrently(task_count: int, thread_count: int, task: Callable[[int], Any]) -> None:
    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(task, range(task_count)))


def check_scan(table: str, expected_row_count: int) -> None:
    def count_rows() -> int:
        reader = flight.connect(ENDPOINT).do_get(flight.Ticket(encode_request(op="scan", table=table)))
        return sum(chunk.data.num_rows for chunk in reader if chunk.data is not None)

    row_count = retry_backpressure(count_rows)
    assert row_count == expected_row_count, f"{table=} has {row_count=}, not {expected_row_count=}"


def finish_table(table: str, row_count: int, scan_count: int) -> None:
    """Compacts the table while scans read it, and drops it."""
    run_concurrently(
        scan_count + 1,
        scan_count + 1,
        lambda index: (
            check_scan(table, row_count)
            if index
            else run_action("run_maintenance", table=table, task="compact")
        ),
    )
    run_action("drop_table", table=table)


def run_bulk_load() -> None:
    """32 writers load 1.7 GB in interleaved key order, and 16 scans run during a full compaction."""
    create_table("bulk", 16)
    run_concurrently(128, 32, lambda index: commit_rows("bulk", range(index, 128 * 120_000, 128), 100))
    finish_table("bulk", 128 * 120_000, 16)


def run_stalled_scans() -> None:
    """300 scans of a 500 MB table read one batch and stall, while a writer goes on."""
    create_table("stalled", 16)
    commit_rows("stalled", range(4_500_000), 100)
    readers = []

    def start_scan(_: int) -> None:
        client = flight.connect(ENDPOINT)
        try:
            reader = client.do_get(flight.Ticket(encode_request(op="scan", table="stalled")))
            readers.append((client, reader))
            reader.read_chunk()
        except pa.ArrowException as error:
            if "BACKPRESSURE" not in str(error):
                raise

    run_concurrently(300, 100, start_scan)
    commit_rows("stalled", range(1000), 100)
    for _, reader in readers:
        reader.cancel()
    finish_table("stalled", 4_500_000, 1)


def run_large_commit() -> None:
    """A 1 GB commit, and another that updates all its rows."""
    create_table("large", 16)
    for _ in range(2):
        commit_rows("large", range(9_000_000), 100)
    finish_table("large", 9_000_000, 1)


def run_large_rows() -> None:
    """8 writers insert and update rows of 16 MiB, which one commit then replaces by small ones."""
    create_table("rows", 2)
    run_concurrently(128, 8, lambda index: commit_rows("rows", range(index % 80, index % 80 + 1), 16 * MIB))
    run_concurrently(8, 8, lambda _: check_scan("rows", 80))
    commit_rows("rows", range(40), 1)
    finish_table("rows", 80, 4)


def run_many_tables() -> None:
    """1,000 tables of 16 buckets get 1.3 GB from 64 writers."""
    run_concurrently(1000, 16, lambda index: create_table(f"t{index}", 16))
    run_concurrently(
        6000, 64, lambda index: commit_rows(f"t{index % 1000}", range(index // 1000, 12_000, 6), 100)
    )
    run_concurrently(1000, 16, lambda index: check_scan(f"t{index}", 12_000))
    run_concurrently(1000, 16, lambda index: run_action("drop_table", table=f"t{index}"))


SCENARIOS = {
    "bulk_load": run_bulk_load,
    "stalled_scans": run_stalled_scans,
    "large_commit": run_large_commit,
    "large_rows": run_large_rows,
    "many_tables": run_many_tables,
}


def read_peak_mib(pid: int) -> int:
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


for scenario in sys.argv[3:] or SCENARIOS:
    start_seconds = time.monotonic()
    SCENARIOS[scenario]()
    peak_mib = read_peak_mib(run_action("describe_node")["pid"])
    print(f"{scenario}: seconds={time.monotonic() - start_seconds:.0f} {peak_mib=}", flush=True)
    assert peak_mib <= int(sys.argv[2]), f"{peak_mib=} exceeds the limit"
