"""Measures a cluster with many tables. It needs the Python client, and nodes on the same machine.

Usage: many_tables.py ENDPOINT STEP TABLE_COUNT [THREAD_COUNT]

  create    creates tables of 4 buckets
  commit    commits one row to each of them, and checks it with a scan
  buckets   creates tables of 4,096 buckets, and commits 10,000 small rows to each, 30 times
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pyarrow as pa

import foldlake

SCHEMA = pa.schema([("id", pa.int64()), ("value", pa.int64())])
TABLE_COUNT = int(sys.argv[3])
THREAD_COUNT = int(sys.argv[4]) if len(sys.argv) > 4 else 8
COMMIT_ROW_COUNT = 10_000
COMMIT_COUNT = 30
CLIENT = foldlake.connect(sys.argv[1])


def visit_tables(label: str, visitor: Callable[[int], object]) -> None:
    def time_visit(index: int) -> float:
        start_seconds = time.monotonic()
        visitor(index)
        return time.monotonic() - start_seconds

    start_seconds = time.monotonic()
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        durations = sorted(pool.map(time_visit, range(TABLE_COUNT)))
    print(
        f"{label}: seconds={time.monotonic() - start_seconds:.1f}",
        f"median_ms={1000 * durations[len(durations) // 2]:.0f} max_ms={1000 * durations[-1]:.0f}",
        flush=True,
    )


def create_tables() -> None:
    visit_tables("create", lambda index: CLIENT.create_table(f"t{index}", SCHEMA, "id", bucket_count=4))


def commit_to_tables() -> None:
    def commit_row(index: int) -> None:
        table = CLIENT.open_table(f"t{index}")
        row = {"id": 1, "value": time.time_ns()}
        table.upsert_rows([row])
        rows = table.scan_rows().to_arrow().to_pylist()
        assert rows == [row], f"table=t{index} has {rows=}, not {row=}"

    visit_tables("commit", commit_row)


def fill_buckets() -> None:
    visit_tables("create", lambda index: CLIENT.create_table(f"b{index}", SCHEMA, "id", bucket_count=4096))
    tables = [CLIENT.open_table(f"b{index}") for index in range(TABLE_COUNT)]
    for commit_index in range(COMMIT_COUNT):
        keys = pa.arange(commit_index * COMMIT_ROW_COUNT, (commit_index + 1) * COMMIT_ROW_COUNT)
        rows = pa.table([keys, keys], schema=SCHEMA)
        visit_tables(f"commit {commit_index + 1}", partial(upsert_rows, tables, rows))
    for table in tables:
        row_count = table.scan_rows().to_arrow().num_rows
        assert row_count == COMMIT_COUNT * COMMIT_ROW_COUNT, f"table={table.name} has {row_count=}"


def upsert_rows(tables: list[foldlake.Table], rows: pa.Table, index: int) -> None:
    tables[index].upsert_rows(rows)


{"create": create_tables, "commit": commit_to_tables, "buckets": fill_buckets}[sys.argv[2]]()
