"""Times followers, history by time and key, renames and column types on the cluster at FOLDLAKE_ENDPOINT."""

import argparse
import datetime
import random
import time
import uuid
from collections.abc import Callable
from functools import partial

import pyarrow as pa

import foldlake

COMMIT_ROW_COUNT = 10_000
REPEAT_COUNT = 3


def print_times(label: str, action: Callable[[], object]) -> None:
    """Print the fastest and the slowest run after a first one."""
    action()
    durations = []
    for _ in range(REPEAT_COUNT):
        start = time.perf_counter()
        action()
        durations.append(1000 * (time.perf_counter() - start))
    print(f"  {label}: {min(durations):.0f} to {max(durations):.0f} ms", flush=True)


def generate_values(type_name: str, row_count: int) -> pa.Array:
    generator = random.Random(1)
    numbers = [generator.randrange(86_400_000_000) for _ in range(row_count)]
    if type_name == "list":
        return pa.array([[number + index for index in range(4)] for number in numbers])
    if type_name == "struct":
        return pa.array([{"city": f"city {number % 1000}", "zip": number} for number in numbers])
    if type_name == "map":
        return pa.array([{"a": number, "b": 1} for number in numbers], pa.map_(pa.string(), pa.int64()))
    if type_name == "uuid":
        return pa.array([generator.randbytes(16) for _ in numbers], pa.uuid())
    return pa.array(numbers, pa.time64("us") if type_name == "time" else pa.int64())


def create_table(client: foldlake.Client, values: pa.Array) -> foldlake.Table:
    return client.create_table(
        f"timed_{uuid.uuid4().hex}", pa.schema({"id": pa.int64(), "value": values.type}), "id"
    )


def insert_rows(table: foldlake.Table, values: pa.Array, row_count: int) -> None:
    for start in range(0, row_count, len(values)):
        table.upsert_rows({"id": pa.arange(start, start + len(values)), "value": values})


def measure_type(client: foldlake.Client, type_name: str, row_count: int) -> None:
    values = generate_values(type_name, min(row_count, 10 * COMMIT_ROW_COUNT))
    tables = [create_table(client, values) for _ in range(REPEAT_COUNT + 1)]
    unfilled = iter(tables)
    table = tables[0]
    print(f"type={type_name} row_count={row_count}")
    print_times("insert", lambda: insert_rows(next(unfilled), values, row_count))
    print_times("scan", table.scan_rows().to_arrow)
    print_times("SQL", partial(client.run_query, f"SELECT max(hash(value)) FROM {table.name}"))
    description = table.describe_table()
    print(f"  stored: {description['data_bytes'] / description['stored_row_count']:.1f} bytes a row")
    for table in tables:
        table.drop_table()


def measure_history(client: foldlake.Client, row_count: int) -> None:
    values = generate_values("int64", min(row_count, COMMIT_ROW_COUNT))
    table = create_table(client, values)
    start = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(minutes=1)
    insert_rows(table, values, row_count)
    end = table.describe_table()["snapshot_id"]

    def follow_scan() -> None:
        next(batch for batch in table.follow_rows("timed") if batch.is_end_of_snapshot)

    def read_changes(filters: list[tuple[str, str, int]], commit_time: bool = False) -> None:
        for _ in table.read_changes(start, end, filters=filters, commit_time=commit_time):
            pass

    position = next(iter(table.follow_rows("timed"))).position
    query = f"SELECT _commit_time FROM changes('{table.name}', ?, NULL) WHERE "
    value = values[7].as_py()
    print(f"row_count={row_count} snapshot_count={end}")
    print_times("scan", lambda: sum(map(len, table.scan_rows().read_batches())))
    print_times("follower, to the end of its scan", follow_scan)
    print_times(
        "follower, first batch after a restart", lambda: next(iter(table.follow_rows("timed", position)))
    )
    print_times(
        "position of a time", lambda: table.find_position(datetime.datetime.now(datetime.timezone.utc))
    )
    print_times("all changes", lambda: read_changes([]))
    print_times("all changes with commit times", lambda: read_changes([], commit_time=True))
    print_times("changes by key", lambda: read_changes([("id", "=", 7)]))
    print_times("changes by another column", lambda: read_changes([("value", "=", value)]))
    print_times("SQL changes by key", lambda: client.run_query(query + "id = 7", [start]))
    print_times(
        "SQL changes by another column", lambda: client.run_query(query + f"value = {value}", [start])
    )
    print_times("two renames", lambda: table.rename_table(table.name + "_other").rename_table(table.name))
    table.drop_table()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--types", action="store_true", help="time the column types instead of history")
    options = parser.parse_args()
    with foldlake.connect() as client:
        if not options.types:
            measure_history(client, options.rows)
        for type_name in ("int64", "time", "uuid", "list", "struct", "map") if options.types else ():
            measure_type(client, type_name, options.rows)


if __name__ == "__main__":
    main()
