"""Times SQL on the table of a running `foldlake bench`. Needs pyarrow with Flight, and duckdb.

Usage: sql_queries.py mix|lookups|connections TABLE ENDPOINT[,ENDPOINT...]
"""

import random
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import flight

QUERIES = [
    "SELECT count(*), sum(charge) FROM {} WHERE status = 'DELIVERED'",
    "SELECT count(*), avg(weight_kg) FROM {} WHERE charge BETWEEN 10 AND 20",
    "SELECT carrier, status, count(*), sum(charge) FROM {} GROUP BY ALL",
    "SELECT origin, max(updated_at) FROM {} WHERE weight_kg < 10 GROUP BY ALL",
    "SELECT shipment_id, charge FROM {} ORDER BY charge DESC, shipment_id LIMIT 10",
]
REPEAT_COUNT = 5
CONNECTION_COUNT = 200
CONNECTION_SECONDS = 40


def encode_field(number: int, value: bytes) -> bytes:
    """Encodes a length-delimited protobuf field of less than 16 KiB."""
    size = len(value)
    length = [size] if size < 128 else [size % 128 + 128, size // 128]
    return bytes([number << 3 | 2, *length]) + value


def run_query(client: flight.FlightClient, sql: str) -> pa.Table:
    type_url = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
    command = encode_field(1, type_url) + encode_field(2, encode_field(1, sql.encode()))
    info = client.get_flight_info(flight.FlightDescriptor.for_command(command))
    return client.do_get(info.endpoints[0].ticket).read_all()


def time_query(client: flight.FlightClient, sql: str) -> float:
    start = time.perf_counter()
    run_query(client, sql)
    return (time.perf_counter() - start) * 1000


def format_latencies(latencies_ms: list[float]) -> str:
    percentiles = statistics.quantiles(latencies_ms, n=100, method="inclusive")
    return f"count={len(latencies_ms)} p50_ms={percentiles[49]:.1f} p99_ms={percentiles[98]:.1f}"


def measure_mix(client: flight.FlightClient, table: str) -> None:
    """Alternates each query between the live table and a Parquet export, after one warm-up."""
    with tempfile.NamedTemporaryFile(suffix=".parquet") as export:
        pq.write_table(run_query(client, f"FROM {table}"), export.name, row_group_size=122_880)
        database = duckdb.connect(config={"threads": pa.cpu_count()})
        for query in QUERIES:
            live_ms, export_ms = [], []
            for _ in range(REPEAT_COUNT + 1):
                live_ms.append(round(time_query(client, query.format(table))))
                start = time.perf_counter()
                database.execute(query.format(f"'{export.name}'")).fetchall()
                export_ms.append(round((time.perf_counter() - start) * 1000))
            print(f"live_ms={sorted(live_ms[1:])} export_ms={sorted(export_ms[1:])} {query}")


def main() -> None:
    mode, table, endpoint_list = sys.argv[1:]
    endpoints = endpoint_list.split(",")
    client = flight.connect(endpoints[0])
    keys = run_query(client, f"SELECT shipment_id FROM {table} LIMIT 100000").column(0).to_pylist()

    def time_lookup(connection: flight.FlightClient) -> float:
        return time_query(connection, f"FROM {table} WHERE shipment_id = {random.choice(keys)}")

    def run_analyst(index: int) -> list[float]:
        """Pauses 2 s on average between queries, of which one in 100 is from the mix."""
        options = [("grpc.use_local_subchannel_pool", 1)]
        connection = flight.connect(endpoints[index % len(endpoints)], generic_options=options)
        deadline = time.monotonic() + CONNECTION_SECONDS
        latencies_ms = []
        while time.monotonic() < deadline:
            time.sleep(random.uniform(0, 4))
            if random.randrange(100) == 0:
                run_query(connection, random.choice(QUERIES).format(table))
            else:
                latencies_ms.append(time_lookup(connection))
        return latencies_ms

    if mode == "mix":
        measure_mix(client, table)
    elif mode == "lookups":
        print(format_latencies([time_lookup(client) for _ in range(300)][50:]))
    else:
        with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            results = pool.map(run_analyst, range(CONNECTION_COUNT))
            print(format_latencies([latency for result in results for latency in result]))


if __name__ == "__main__":
    main()
