"""Changes by time and by key, and renames."""

import datetime
import json

import pyarrow as pa
import pytest
from conftest import expire_snapshots
from iceberg_engines import open_catalog
from pyarrow import flight

import foldlake

MILLISECOND = datetime.timedelta(milliseconds=1)


def get_time():
    return datetime.datetime.now(datetime.timezone.utc)


def read_rows(stream):
    return pa.concat_tables(snapshot.rows for snapshot in stream).to_pylist()


def test_every_interface_reads_the_changes_between_two_times(client, table, run_command):
    for value, row_count in (("a", 1), ("b", 20_000), ("c", 1)):
        end = table.upsert_rows({"id": range(row_count), "value": [value] * row_count}).snapshot_id
        table.find_position(get_time())
    rows = read_rows(table.read_changes(0, end, commit_time=True))
    first, second, third = sorted({row["_commit_time"] for row in rows})
    expected = [row for row in rows if row["_commit_time"] == second]
    query = f"FROM changes('{table.name}', ?, ?)"

    assert abs(get_time() - third) < datetime.timedelta(minutes=1)
    assert read_rows(table.read_changes(first, third - MILLISECOND, commit_time=True)) == expected
    assert client.run_query(query, [first, second]).to_pylist() == expected
    assert client.run_query(query, [first.isoformat(), 2]).to_pylist() == expected
    assert client.run_query(query, [datetime.date(2000, 1, 1), None]).to_pylist() == rows
    assert table.find_position(first - datetime.timedelta(days=1)) == 0
    output = run_command(
        "changes", table.name, f"--after={second.isoformat()}", "--commit-time", "--format=json"
    )
    times = [row["_commit_time"].replace("Z", "+00:00") for row in json.loads(output.stdout)]
    assert list(map(datetime.datetime.fromisoformat, times)) == [third, third]


def test_refuses_a_time_that_is_expired_future_or_local(client, table):
    start = get_time()
    table.find_position(start)
    table.alter_table(options={"snapshot_retention": "1ms", "changelog_retention": "1ms"})
    table.upsert_rows({"id": [1], "value": ["a"]})
    expire_snapshots(table, "earliest_after_snapshot_id", 2)

    with pytest.raises(foldlake.SnapshotExpiredError):
        table.read_changes(start)
    with pytest.raises(foldlake.SnapshotExpiredError):
        client.run_query(f"FROM changes('{table.name}', ?, NULL)", [start])
    with pytest.raises(foldlake.SnapshotNotFoundError):
        table.read_changes(start + datetime.timedelta(days=1))
    with pytest.raises(foldlake.InvalidArgumentError, match="offset"):
        table.read_changes(start.replace(tzinfo=None))
    with pytest.raises(foldlake.InvalidArgumentError, match="snapshot id or a timestamp"):
        client.run_query(f"FROM changes('{table.name}', 1.5, NULL)")


def test_a_key_filter_reads_one_bucket(client, table):
    def measure_counter(name, read):
        def sum_counter():
            nodes = table.pool.run_action("describe_node", {"all": True})["nodes"]
            return sum(node["counters"][name] for node in nodes)

        before = sum_counter()
        assert [row["value"] for row in read()] == ["7"]
        return sum_counter() - before

    end = table.upsert_rows({"id": range(8000), "value": list(map(str, range(8000)))}).snapshot_id
    query = f"FROM changes('{table.name}', 0, NULL) WHERE id = 7"

    assert measure_counter("sql_input_rows", lambda: client.run_query(query).to_pylist()) < 2400
    key_bytes, value_bytes = (
        measure_counter(
            "gateway_fetched_changelog_bytes",
            lambda condition=condition: read_rows(table.read_changes(0, end, filters=[condition])),
        )
        for condition in (("id", "=", 7), ("value", "=", "7"))
    )
    assert 0 < key_bytes < value_bytes / 2


def test_rename_keeps_everything_but_the_name(client, table, run_command):
    first = table.open_writer("loader").upsert_rows({"id": [1], "value": ["a"]}).snapshot_id
    table.set_consumer("billing", first)
    table.create_tag("january")
    successor = client.create_table(table.name + "_new", table.schema, "id")
    with pytest.raises(foldlake.TableExistsError):
        table.rename_table(successor.name)
    with pytest.raises(foldlake.InvalidArgumentError):
        table.rename_table("a/b")

    assert run_command("table", "rename", table.name, table.name + "_old").returncode == 0
    successor = successor.rename_table(table.name)

    renamed = client.open_table(table.name + "_old")
    assert (renamed.list_consumers(), renamed.list_tags()) == ({"billing": first}, {"january": first})
    assert renamed.open_writer("loader", 1).upsert_rows({"id": [1], "value": ["a"]}).is_duplicate
    end = renamed.upsert_rows({"id": [2], "value": ["b"]}).snapshot_id
    assert [row["id"] for row in read_rows(renamed.read_changes(first.format_position(), end))] == [2]
    query = f"SELECT (SELECT count(*) FROM {renamed.name}) AS a, (SELECT count(*) FROM {successor.name}) AS b"
    assert client.run_query(query).to_pylist() == [{"a": 2, "b": 0}]
    with pytest.raises(foldlake.TableNotFoundError):
        table.upsert_rows({"id": [3], "value": ["c"]})
    with pytest.raises(foldlake.TableNotFoundError):
        successor.read_changes(int(first))


def test_rename_ends_a_commit_stream_and_moves_the_iceberg_table(cluster, table):
    catalog = open_catalog(cluster)
    table_uuid = catalog.load_table(("main", table.name)).metadata.table_uuid
    command = table.encode_request(op="commit_stream", writer_id="loader", sequence=1)
    connection = table.pool.get_connection()[1]
    writer, replies = connection.do_put(flight.FlightDescriptor.for_command(command), table.schema)
    renamed = None
    acknowledged_count = 0

    with pytest.raises(pa.ArrowException, match="was renamed"), writer:
        for key in range(100_000):
            rows = pa.record_batch({"id": [key], "value": [""]}, table.schema)
            writer.write_with_metadata(rows, b'{"commit": true}')
            if replies.read() is None:
                break
            acknowledged_count += 1
            renamed = renamed or table.rename_table(table.name + "_new")

    assert renamed.open_writer("loader").next_sequence - 1 in (acknowledged_count, acknowledged_count + 1)
    exported = catalog.load_table(("main", renamed.name))
    assert exported.metadata.table_uuid == table_uuid
    assert len(exported.scan().to_arrow()) >= acknowledged_count
    assert ("main", table.name) not in catalog.list_tables("main")
