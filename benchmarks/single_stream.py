"""Measures the single change stream of a stock Flight client on a running cluster.

Usage: PYTHONPATH=python/src python benchmarks/single_stream.py {input,bulk,bulk-client} ENDPOINT...

The endpoints are those of all nodes. The readers use the last one, except in `bulk-client`, which repeats
`bulk` with the reader of the Python client.
"""

import json
import sys
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import flight

import foldlake

ROW_COUNT = 300_000
SMALL_COMMIT_ROW_COUNT = 1_000
SMALL_COMMIT_INTERVAL_SECONDS = 0.05
SELECTIONS: dict[str, dict[str, Any]] = {
    "all": {},
    "4 columns": {"columns": ["id", "number0", "number1", "number2"]},
    "4 of 64 buckets": {"buckets": [0, 16, 32, 48]},
}


def generate_rows(generator: np.random.Generator, ids: Any, text_bytes: int) -> pa.Table:
    """Return rows of 12 numbers and two texts of `text_bytes`, which compress to about half."""
    columns = {"id": pa.array(ids)}
    for index in range(11):
        columns[f"number{index}"] = pa.array(generator.integers(1_000_000, size=len(ids)))
    offsets = pa.py_buffer(np.arange(len(ids) + 1, dtype=np.int32) * text_bytes)
    for index in range(2):
        letters = generator.integers(97, 113, size=len(ids) * text_bytes, dtype=np.uint8)
        columns[f"text{index}"] = pa.Array.from_buffers(
            pa.string(), len(ids), [None, offsets, pa.py_buffer(letters)]
        )
    return pa.table(columns)


def generate_updates(generator: np.random.Generator, row_count: int, text_bytes: int) -> pa.Table:
    """Return rows of skewed keys."""
    ids = (generator.random(row_count) ** 2 * ROW_COUNT).astype(np.int64)
    return generate_rows(generator, ids, text_bytes)


def read_snapshots(node: flight.FlightClient, request: dict[str, Any]) -> Iterator[tuple[int, int]]:
    """Yield the id and the row count of each snapshot, when it is complete."""
    row_count = 0
    for chunk in node.do_get(flight.Ticket(json.dumps({"op": "changes", **request}))):
        row_count += chunk.data.num_rows
        if chunk.app_metadata is not None:
            yield json.loads(chunk.app_metadata.to_pybytes())["end_of_snapshot"], row_count
            row_count = 0


def read_counters(nodes: list[flight.FlightClient]) -> Any:
    """Return the CPU seconds of all nodes, and the bytes that the last one received and sent."""
    replies = [json.loads(next(node.do_action(("describe_node", b"{}"))).body.to_pybytes()) for node in nodes]
    counters = replies[-1]["counters"]
    cpu_seconds = sum(reply["cpu_ms"] for reply in replies) / 1000
    return np.array([cpu_seconds, counters["transport_received_bytes"], counters["gateway_sent_bytes"]])


def measure_input(table: foldlake.Table, nodes: list[flight.FlightClient], after_id: int) -> None:
    """Read a history that exceeds the cache with each selection, and report all runs but the first."""
    generator = np.random.default_rng()
    for _ in range(100):
        end_id = table.upsert_rows(generate_updates(generator, 10_000, 30)).snapshot_id
    request = {"table": table.name, "after_snapshot_id": after_id, "end_snapshot_id": end_id}
    time.sleep(5)  # Compaction would count as input.
    for run in range(4):
        for name, selection in SELECTIONS.items():
            before, start = read_counters(nodes), time.perf_counter()
            row_count = sum(count for _, count in read_snapshots(nodes[-1], request | selection))
            seconds = time.perf_counter() - start
            cpu_seconds, received_bytes, sent_bytes = read_counters(nodes) - before
            if run > 0:
                print(
                    f"{name}: {row_count} rows in {seconds:.2f} s and {cpu_seconds:.2f} CPU s;"
                    f" {received_bytes / 1e6:.1f} MB in, {sent_bytes / 1e6:.1f} MB out"
                )


def measure_bulk_commit(
    table: foldlake.Table, nodes: list[flight.FlightClient], after_id: int, is_stock: bool
) -> None:
    """Report the delivery of small commits around one that updates every row."""
    generator = np.random.default_rng()
    small_commits = [generate_updates(generator, SMALL_COMMIT_ROW_COUNT, 327) for _ in range(200)]
    bulk_rows = generate_rows(generator, np.arange(ROW_COUNT), 327)
    arrival_times: dict[int, float] = {}

    def record_arrivals() -> None:
        request = {"table": table.name, "after_snapshot_id": after_id}
        for snapshot_id in (
            (snapshot_id for snapshot_id, _ in read_snapshots(nodes[-1], request))
            if is_stock
            else (snapshot.snapshot_id for snapshot in table.read_changes(after_id))
        ):
            arrival_times[snapshot_id] = time.perf_counter()

    def commit_rows(rows: pa.Table, send_time: float) -> tuple[float, float, int]:
        snapshot_id = table.upsert_rows(rows).snapshot_id
        return send_time, time.perf_counter(), snapshot_id

    executor = ThreadPoolExecutor(64)
    executor.submit(record_arrivals)  # Ends when the table is dropped.
    for _ in range(3):
        start, results = time.perf_counter(), []
        for index, rows in enumerate(small_commits):
            send_time = start + index * SMALL_COMMIT_INTERVAL_SECONDS
            time.sleep(max(0, send_time - time.perf_counter()))
            results.append(executor.submit(commit_rows, rows, send_time))
            if index == 20:
                bulk = executor.submit(commit_rows, bulk_rows, send_time)
        commits = [result.result() for result in results]
        bulk_send_time, bulk_end_time, bulk_id = bulk.result()
        while max(bulk_id, *(commit[2] for commit in commits)) not in arrival_times:
            time.sleep(0.1)
        commit_seconds = [end - sent for sent, end, _ in commits]
        delivery_seconds = [arrival_times[snapshot_id] - sent for sent, _, snapshot_id in commits]
        print(
            f"small commits: p99 {np.percentile(commit_seconds, 99):.2f} s, delivery p50"
            f" {np.median(delivery_seconds):.2f} s and p99 {np.percentile(delivery_seconds, 99):.2f} s;"
            f" bulk commit: {bulk_end_time - bulk_send_time:.2f} s,"
            f" delivered {arrival_times[bulk_id] - bulk_end_time:.2f} s later"
        )
        small_commits.reverse()
        bulk_rows = generate_rows(generator, np.arange(ROW_COUNT), 327)
    for _ in range(3):
        _, end_time, bulk_id = commit_rows(generate_rows(generator, np.arange(ROW_COUNT), 327), 0)
        before = read_counters(nodes)
        while bulk_id not in arrival_times:
            time.sleep(0.01)
        print(
            f"bulk commit alone: delivered {arrival_times[bulk_id] - end_time:.2f} s later,"
            f" in {(read_counters(nodes) - before)[0]:.2f} CPU s"
        )
    executor.shutdown(wait=False)


def main() -> None:
    mode, *endpoints = sys.argv[1:]
    text_bytes = {"input": 30, "bulk": 327, "bulk-client": 327}[mode]
    nodes = [flight.connect(endpoint) for endpoint in endpoints]
    rows = generate_rows(np.random.default_rng(), np.arange(ROW_COUNT), text_bytes)
    with foldlake.connect(endpoints[0]) as client:
        table = client.create_table(f"stream_{uuid.uuid4().hex}", rows, primary_key="id", bucket_count=64)
        try:
            after_id = table.upsert_rows(rows).snapshot_id
            if mode == "input":
                measure_input(table, nodes, after_id)
            else:
                measure_bulk_commit(table, nodes, after_id, is_stock=mode == "bulk")
        finally:
            table.drop_table()


if __name__ == "__main__":
    main()
