"""Times filtered change streams and alterations on a running one-node cluster.

Usage: PYTHONPATH=python/src python benchmarks/stream_filters.py [ROW_COUNT]
"""

import statistics
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pyarrow as pa

import foldlake

COMMIT_ROW_COUNT = 20_000
STATUSES = ["created", "sent", "customs", "delivered", "lost"]
BILLING = ["id", "status", "number0", "number1"]
LOST = [("status", "=", "lost")]
HALF = [("number0", "<", 500_000)]
STREAMS: dict[str, dict[str, Any]] = {
    "no filter": {},
    "every row matches": {"filters": [("id", ">=", 0)]},
    "no row matches": {"filters": [("id", "<", 0)]},
    "1% match": {"filters": LOST},
    "50% match": {"filters": HALF},
    "4 columns, no filter": {"columns": BILLING},
    "4 columns, 1% match": {"columns": BILLING, "filters": LOST},
    "4 columns, 50% match": {"columns": BILLING, "filters": HALF},
    "2 constant columns, skipping": {"columns": ["id", "text0"], "skip_unchanged_updates": True},
}


def generate_rows(generator: np.random.Generator, ids: Any) -> pa.Table:
    """Return rows of 20 columns, whose texts depend only on the id."""
    columns = {"id": pa.array(ids)}
    columns["status"] = pa.array(STATUSES).take(generator.choice(5, len(ids), p=[0.3, 0.3, 0.09, 0.3, 0.01]))
    for index in range(12):
        columns[f"number{index}"] = pa.array(generator.integers(1_000_000, size=len(ids)))
    for index in range(6):
        columns[f"text{index}"] = pa.array(ids * 7919 * (index + 1)).cast(pa.string())
    return pa.table(columns)


def time_commits(table: foldlake.Table, commits: list[pa.Table]) -> list[float]:
    durations = []
    for rows in commits:
        start = time.perf_counter()
        table.upsert_rows(rows)
        durations.append(1000 * (time.perf_counter() - start))
    return durations


def time_streams(table: foldlake.Table, after_snapshot_id: int, reader_count: int) -> None:
    """Read each stream six times, alternately, and report all runs but the first."""
    end_snapshot_id = table.describe_table()["snapshot_id"]

    def count_changes(arguments: dict[str, Any]) -> int:
        stream = table.read_changes(after_snapshot_id, end_snapshot_id, **arguments)
        return sum(len(snapshot.rows) for snapshot in stream)

    change_count = reader_count * count_changes({})
    results: dict[str, list[tuple[float, float, float]]] = {name: [] for name in STREAMS}
    with ThreadPoolExecutor(reader_count) as executor:
        for _ in range(6):
            for name, arguments in STREAMS.items():
                before = table.pool.run_action("describe_node", {})
                start = time.perf_counter()
                list(executor.map(count_changes, [arguments] * reader_count))
                seconds = time.perf_counter() - start
                after = table.pool.run_action("describe_node", {})
                sent_bytes = (
                    after["counters"]["gateway_sent_bytes"] - before["counters"]["gateway_sent_bytes"]
                )
                results[name].append((seconds, after["cpu_ms"] - before["cpu_ms"], sent_bytes))
    for name, (_, *runs) in results.items():
        rates = [change_count / seconds / 1e6 for seconds, _, _ in runs]
        cpu_nanos = statistics.median(cpu_ms * 1e6 / change_count for _, cpu_ms, _ in runs)
        print(
            f"{reader_count} readers, {name}: {statistics.median(rates):.1f} million changes/s"
            f" (worst {min(rates):.1f}); a change takes {cpu_nanos:.0f} ns of node CPU"
            f" and {runs[0][2] / change_count:.1f} bytes"
        )


def main() -> None:
    row_count = int(sys.argv[1]) if len(sys.argv) > 1 else 2_000_000
    generator = np.random.default_rng()

    def generate_updates(commit_count: int) -> list[pa.Table]:
        """Return commits of skewed keys."""
        draws = (generator.random(COMMIT_ROW_COUNT) ** 2 * row_count for _ in range(commit_count))
        return [generate_rows(generator, ids.astype(np.int64)) for ids in draws]

    with foldlake.connect() as client:
        rows = generate_rows(generator, np.arange(row_count))
        table = client.create_table(f"filters_{uuid.uuid4().hex}", rows, primary_key="id")
        try:
            loaded_id = table.upsert_rows(rows).snapshot_id
            time_commits(table, generate_updates(50))
            time_streams(table, loaded_id, 1)
            time_streams(table, loaded_id, 8)
            earlier_handle = client.open_table(table.name)
            for index in range(3):
                before = time_commits(earlier_handle, generate_updates(20))
                start = time.perf_counter()
                table.alter_table(foldlake.add_column(f"added{index}", "int64"))
                alter_ms = 1000 * (time.perf_counter() - start)
                after = time_commits(earlier_handle, generate_updates(20))
                print(
                    f"alteration {alter_ms:.0f} ms; median commit before {statistics.median(before):.0f} ms,"
                    f" first after {after[0]:.0f} ms, median after {statistics.median(after):.0f} ms"
                )
        finally:
            table.drop_table()


if __name__ == "__main__":
    main()
