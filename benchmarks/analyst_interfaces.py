"""Times SQL, Python, CSV import, Iceberg and a derived table during the `host` profile's load.

Needs the packages of python/requirements-test.txt, and python/src in PYTHONPATH. Prints a line for each
phase. A phase that outlasts the load is repeated during a new one. Exits with 0 only if every answer is
right and every load was verified.
"""

import argparse
import csv
import json
import math
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlparse

import duckdb
import pyarrow as pa
from alerting_lag import measure_lags
from pyarrow import flight
from pyiceberg.catalog.rest import RestCatalog

import foldlake
from foldlake.sql import execute_statement

Result = TypeVar("Result")

LAUNCHER = Path(__file__).resolve().parents[1] / "bin" / "foldlake"
QUERIES = [
    "SELECT count(*), sum(charge) FROM {} WHERE status = 'DELIVERED'",
    "SELECT count(*), round(avg(weight_kg), 6) FROM {} WHERE charge BETWEEN 10 AND 20",
    "SELECT carrier, status, count(*), sum(charge) FROM {} GROUP BY ALL ORDER BY ALL",
    "SELECT origin, epoch_us(max(updated_at)) FROM {} WHERE weight_kg < 10 GROUP BY ALL ORDER BY ALL",
    "SELECT shipment_id, charge FROM {} ORDER BY charge DESC, shipment_id LIMIT 10",
]
HTTP_PORT_OFFSET = 3
# From the driver's message to second 0 of its time series.
TRAFFIC_DELAY_SECONDS = 1.5
REPEAT_COUNT = 5
LOOKUP_COUNT = 300
CONNECTION_COUNT = 200
SMALL_COMMIT_ROW_COUNT = 500_000


def run_query(connection: flight.FlightClient, sql: str) -> list[tuple[Any, ...]]:
    rows = execute_statement(connection, sql)
    return list(zip(*(column.to_pylist() for column in rows.columns), strict=True))


def run_command(*arguments: object) -> None:
    subprocess.run([LAUNCHER, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def time_call(call: Callable[[], Result]) -> tuple[float, Result]:
    start = time.perf_counter()
    result = call()
    return time.perf_counter() - start, result


def check_answer(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"wrong answer of {subject}: actual={actual!s:.300} expected={expected!s:.300}")


def format_latencies(latencies_seconds: list[float]) -> str:
    if len(latencies_seconds) < 2:
        return f"count={len(latencies_seconds)}"
    percentiles = statistics.quantiles(latencies_seconds, n=100, method="inclusive")
    count = len(latencies_seconds)
    return f"count={count} p50_ms={percentiles[49] * 1000:.1f} p99_ms={percentiles[98] * 1000:.1f}"


def format_rate(row_count: int, seconds: float) -> str:
    return f"million_rows_per_second={row_count / seconds / 1e6:.2f}"


class Phases:
    """The measurements, in the order of `list_phases`. The first two create the inputs of the others."""

    def __init__(self, endpoints: list[str], table_name: str, directory: Path, options: argparse.Namespace):
        self.endpoints = endpoints
        self.options = options
        self.client = foldlake.connect(endpoints)
        self.table = self.client.open_table(table_name)
        self.connection = flight.connect(endpoints[0])
        self.database = duckdb.connect(config={"threads": pa.cpu_count()})
        self.export = f"'{directory / 'export.parquet'}'"
        self.csv_path = directory / "sample.csv"
        self.tag = ""
        self.sample_rows = self.table.schema.empty_table()
        self.lookup_rows: list[tuple[Any, ...]] = []

    def list_phases(self) -> dict[str, Callable[[], str]]:
        return {
            "python_scan": self.measure_scan,
            "preparation": self.prepare_sample,
            "sql_mix": self.measure_mix,
            "sql_connections": self.measure_connections,
            "sql_lookup": self.measure_lookups,
            "iceberg_load": self.measure_iceberg,
            "python_one_commit": partial(self.measure_writes, self.options.sample_rows * 2),
            "python_small_commits": partial(self.measure_writes, SMALL_COMMIT_ROW_COUNT),
            "csv_import": partial(self.measure_import, has_table=True),
            "csv_import_new_table": partial(self.measure_import, has_table=False),
            "alerting_lag": self.measure_alerting,
        }

    def measure_scan(self) -> str:
        """Read all columns of a new tag, and export them. `measure_mix` compares the export with the tag."""
        self.tag = f"analysts_{uuid.uuid4().hex}"
        self.table.create_tag(self.tag)
        seconds, rows = time_call(lambda: self.table.scan_rows(tag=self.tag).to_arrow())
        self.database.from_arrow(rows).write_parquet(self.export.strip("'"))
        return format_rate(len(rows), seconds)

    def prepare_sample(self) -> str:
        """Write a sample of the export in random key order, for the writes and imports."""
        [(row_count,)] = self.database.execute(f"SELECT count(*) FROM {self.export}").fetchall()
        sample = self.database.sql(
            f"FROM {self.export} WHERE hash(shipment_id) % {row_count} < {self.options.sample_rows}"
            " ORDER BY tracking_number"
        )
        self.sample_rows = pa.table(sample).cast(self.table.schema)
        self.database.from_arrow(self.sample_rows).write_csv(str(self.csv_path))
        lookup_rows = self.sample_rows.slice(0, 20_000).select(["shipment_id", "tracking_number"])
        self.lookup_rows = [tuple(row.values()) for row in lookup_rows.to_pylist()]
        return f"export_rows={row_count} sample_rows={len(self.sample_rows)}"

    def measure_mix(self) -> str:
        """Check each query on the tag, then alternate it between the latest snapshot and the export."""

        def query_export(query: str) -> list[tuple[Any, ...]]:
            return self.database.execute(query.format(self.export)).fetchall()

        live_ms, export_ms = [], []
        for query in QUERIES:
            tagged_table = f"at_tag('{self.table.name}', '{self.tag}')"
            tagged_rows = run_query(self.connection, query.format(tagged_table))
            check_answer(query, tagged_rows, query_export(query))
            live_seconds, export_seconds = [], []
            for _ in range(REPEAT_COUNT):
                live_query = query.format(self.table.name)
                live_seconds.append(time_call(partial(run_query, self.connection, live_query))[0])
                export_seconds.append(time_call(partial(query_export, query))[0])
            live_ms.append(round(statistics.median(live_seconds) * 1000))
            export_ms.append(round(statistics.median(export_seconds) * 1000))
        return f"ratio={sum(live_ms) / sum(export_ms):.2f} live_ms={live_ms} export_ms={export_ms}"

    def time_lookup(self, connection: flight.FlightClient) -> float:
        """Look up a random key. The load changes no tracking number, but it can have deleted the key."""
        key, tracking_number = random.choice(self.lookup_rows)
        sql = f"FROM {self.table.name} WHERE shipment_id = {key}"
        seconds, rows = time_call(partial(run_query, connection, sql))
        column_index = self.table.schema.get_field_index("tracking_number")
        if rows:
            check_answer(sql, [(row[0], row[column_index]) for row in rows], [(key, tracking_number)])
        else:
            check_answer(sql, None, self.table.get_row(key))
        return seconds

    def measure_lookups(self) -> str:
        return format_latencies([self.time_lookup(self.connection) for _ in range(LOOKUP_COUNT)])

    def measure_connections(self) -> str:
        """Each connection pauses 2 s on average between queries, of which one in 100 is from the mix."""
        deadline = time.monotonic() + self.options.phase_seconds

        def run_analyst(index: int) -> list[float]:
            endpoint = self.endpoints[index % len(self.endpoints)]
            latencies_seconds = []
            with flight.connect(
                endpoint, generic_options=[("grpc.use_local_subchannel_pool", 1)]
            ) as connection:
                while time.monotonic() + (pause_seconds := random.uniform(0, 4)) < deadline:
                    time.sleep(pause_seconds)
                    if random.randrange(100) == 0:
                        run_query(connection, random.choice(QUERIES).format(self.table.name))
                    else:
                        latencies_seconds.append(self.time_lookup(connection))
                time.sleep(max(0, deadline - time.monotonic()))
            return latencies_seconds

        with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            results = pool.map(run_analyst, range(CONNECTION_COUNT))
            return format_latencies([latency for result in results for latency in result])

    def measure_iceberg(self) -> str:
        """Load the table from each gateway and plan a scan, which reads all manifests."""

        def plan_scan(endpoint: str) -> tuple[int | None, int]:
            uri = f"http://127.0.0.1:{(urlparse(endpoint).port or 0) + HTTP_PORT_OFFSET}/iceberg"
            table = RestCatalog("foldlake", uri=uri).load_table(("main", self.table.name))
            row_count = sum(
                task.file.record_count - sum(vector.record_count for vector in task.delete_files)
                for task in table.scan().plan_files()
            )
            return table.metadata.current_snapshot_id, row_count

        load_ms = []
        for endpoint in self.endpoints:
            seconds, (snapshot_id, row_count) = time_call(partial(plan_scan, endpoint))
            source = f"at_snapshot('{self.table.name}/{self.table.table_id}', {snapshot_id})"
            sql = f"SELECT count(*) FROM {source}"
            check_answer(sql, [(row_count,)], run_query(self.connection, sql))
            load_ms.append(round(seconds * 1000))
        return f"{load_ms=}"

    def measure_writes(self, commit_row_count: int) -> str:
        rows = self.sample_rows
        table = self.client.create_table("written", rows.schema, "shipment_id")
        offsets = range(0, len(rows), commit_row_count)
        seconds, _ = time_call(
            lambda: [table.upsert_rows(rows.slice(offset, commit_row_count)) for offset in offsets]
        )
        self.check_and_drop_table(table)
        return format_rate(len(rows), seconds)

    def measure_import(self, has_table: bool) -> str:
        """Time the whole command, with the start of its JVM."""
        if has_table:
            self.client.create_table("imported", self.sample_rows.schema, "shipment_id")
        arguments = [
            "imported",
            self.csv_path,
            "--primary-key=shipment_id",
            f"--endpoint={self.endpoints[0]}",
        ]
        seconds, _ = time_call(partial(run_command, "import", *arguments))
        self.check_and_drop_table(self.client.open_table("imported"))
        return format_rate(len(self.sample_rows), seconds)

    def measure_alerting(self) -> str:
        return format_latencies(measure_lags(self.endpoints, self.table.name, self.options.phase_seconds))

    def check_and_drop_table(self, table: foldlake.Table) -> None:
        def compute_digest(rows: pa.Table) -> list[tuple[Any, ...]]:
            relation = self.database.from_arrow(rows.cast(self.sample_rows.schema))
            return relation.aggregate("count(*), sum(hash(shipment_id, COLUMNS(*)))").fetchall()

        check_answer(
            table.name, compute_digest(table.scan_rows().to_arrow()), compute_digest(self.sample_rows)
        )
        table.drop_table()


@contextmanager
def start_cluster(directory: Path, options: argparse.Namespace) -> Iterator[list[str]]:
    """Yield the endpoints of a cluster like the one that the `host` profile starts."""
    try:
        sizes = ["--nodes=4", f"--memory={options.memory}", f"--base-port={options.base_port}"]
        run_command("cluster", "start", f"--data-dir={directory}", *sizes)
        yield [node["endpoint"] for node in json.loads((directory / "cluster.json").read_text())["nodes"]]
    finally:
        run_command("cluster", "stop", f"--data-dir={directory}")


@contextmanager
def run_load(
    endpoints: list[str], seed: int, duration_seconds: int, directory: Path, options: argparse.Namespace
) -> Iterator[float]:
    """Yield the monotonic time of the traffic's second 0 after the warm-up, then wait for the report."""
    command = [str(LAUNCHER), "bench", "--profile=host", f"--endpoint={','.join(endpoints)}", "--keep-table"]
    command += [f"--{name}={getattr(options, name)}" for name in ("rows", "rate", "warmup")]
    command += [f"--seed={seed}", f"--duration={duration_seconds}", f"--lookup-rate={options.rate // 10}"]
    command += [f"--output-directory={directory}"]
    log_path, report_path = directory / "bench.log", directory / "report.json"
    report_path.unlink(missing_ok=True)
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as load:
        try:
            while "Starting the traffic" not in log_path.read_text():
                if load.poll() is not None:
                    raise RuntimeError(f"the load failed: {log_path.read_text()}")
                time.sleep(0.1)
            start = time.monotonic() + TRAFFIC_DELAY_SECONDS
            time.sleep(TRAFFIC_DELAY_SECONDS + options.warmup)
            yield start
            load.wait()
            if not report_path.exists():
                raise RuntimeError(f"the load wrote no report: {log_path.read_text()}")
        finally:
            load.terminate()


def run_benchmark(endpoints: list[str], directory: Path, options: argparse.Namespace) -> bool:
    """Start loads on one table until each phase has run entirely within one."""
    seed = random.randrange(1 << 31)
    duration_seconds = options.duration
    is_verified = True
    pending_phases: dict[str, Callable[[], str]] | None = None
    while pending_phases is None or pending_phases:
        results = {}
        with run_load(endpoints, seed, duration_seconds, directory, options) as start:
            if pending_phases is None:
                phases = Phases(endpoints, f"shipments_{seed}", directory, options).list_phases()
                pending_phases = {name: phases[name] for name in phases if name not in options.skip}
            for name, measure_phase in list(pending_phases.items()):
                start_second = int(time.monotonic() - start)
                figures = measure_phase()
                end_second = math.ceil(time.monotonic() - start)
                if end_second > options.warmup + duration_seconds:
                    print(f"{name} outlasted the load at second={end_second} and is repeated", flush=True)
                    break
                results[name] = figures, slice(start_second, end_second)
                del pending_phases[name]
        is_verified &= report_load(directory, results)
        if not results:
            duration_seconds *= 2
    return is_verified


def report_load(directory: Path, results: dict[str, tuple[str, slice]]) -> bool:
    """Print each phase with the highest delivery p99 of one second, which bounds the p99 of that phase."""
    with (directory / "time-series.csv").open() as file:
        p99_ms = [float(line["delivery_p99_ms"] or 0) for line in csv.DictReader(file)]
    for name, (figures, window) in results.items():
        worst_ms = max(p99_ms[window], default=math.nan)
        print(f"{name} {figures} seconds={window.start}-{window.stop} max_delivery_p99_ms={worst_ms:.0f}")
    report = json.loads((directory / "report.json").read_text())
    fields = ("changes_per_second", "delivery_p99_ms", "server_cores", "verified", "violations")
    print("load", *(f"{field}={report[field]}" for field in fields), flush=True)
    return bool(report["verified"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--rows", type=int, default=20_000_000, help="of the table; the scan holds them all")
    parser.add_argument("--sample-rows", type=int, default=5_000_000, help="of each write and import")
    parser.add_argument("--rate", type=int, default=200_000, help="changes a second; lookups are a tenth")
    parser.add_argument("--warmup", type=int, default=30, help="seconds of load before the first phase")
    parser.add_argument("--duration", type=int, default=150, help="seconds of each load after its warm-up")
    parser.add_argument("--phase-seconds", type=int, default=20, help="of sql_connections and alerting_lag")
    parser.add_argument("--memory", default="15g", help="of each of the four nodes")
    parser.add_argument("--base-port", type=int, default=7400, help="the first of 40 ports")
    parser.add_argument("--data-dir", help="the parent of the temporary directory, on a real disk")
    parser.add_argument("--skip", nargs="+", default=[], metavar="PHASE", help="any but the first two")
    options = parser.parse_args()
    # The catalog hands out credentials. This stops the S3 library from looking for others.
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    with (
        tempfile.TemporaryDirectory(dir=options.data_dir) as directory,
        start_cluster(Path(directory) / "cluster", options) as endpoints,
    ):
        is_verified = run_benchmark(endpoints, Path(directory), options)
    sys.exit(0 if is_verified else 1)


if __name__ == "__main__":
    main()
