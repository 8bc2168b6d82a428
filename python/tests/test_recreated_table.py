"""Positions of a table that was dropped and created again, through each interface."""

import copy
import json

import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake

DROPPED_SNAPSHOT_COUNT = 2


def commit_keys(table, keys):
    return [table.upsert_rows([{"id": key, "value": "a"}]).snapshot_id for key in keys]


def recreate_table(client, table):
    table.drop_table()
    return client.create_table(table.name, table.schema, "id", bucket_count=1)


@pytest.fixture
def successor(client, table):
    """Return the third table of a name. The first reached snapshot 2, and the second only snapshot 1."""
    commit_keys(table, range(DROPPED_SNAPSHOT_COUNT))
    second = recreate_table(client, table)
    commit_keys(second, [0])
    third = recreate_table(client, second)
    commit_keys(third, [11, 12, 13, 14])
    return third


def read_keys(table, position):
    return [key for snapshot in table.read_changes(position, 4) for key in snapshot.rows["id"].to_pylist()]


def test_refuses_stored_positions_of_a_dropped_table(table, successor):
    for position in [1, 2, "2", f"{table.table_id}:1", f"{table.table_id}:3"]:
        with pytest.raises(foldlake.TableNotFoundError, match="restart from a scan"):
            read_keys(successor, position)
        with pytest.raises(foldlake.TableNotFoundError):
            successor.set_consumer("job", position)
    with pytest.raises(foldlake.InvalidArgumentError, match="position=latest"):
        read_keys(successor, "latest")
    assert successor.list_consumers() == {}
    assert read_keys(successor, 0) == [11, 12, 13, 14]
    assert read_keys(successor, 3) == [14]


def test_accepts_the_positions_that_the_table_returns(client, table):
    commit_keys(table, range(5))
    successor = recreate_table(client, table)
    [committed_id] = commit_keys(successor, [11])
    stream = successor.read_changes(0, 1)
    [snapshot] = stream
    stream.save_position("job")
    positions = [
        committed_id,
        copy.deepcopy(committed_id + 1 - 1),
        snapshot.snapshot_id,
        snapshot.snapshot_id.format_position(),
        stream.position,
        successor.describe_table()["snapshot_id"],
        successor.scan_rows().snapshot_id,
        successor.list_consumers()["job"],
        successor.create_tag("first"),
        successor.list_tags()["first"],
    ]
    commit_keys(successor, [12, 13, 14])
    for position in positions:
        assert read_keys(client.open_table(table.name), position) == [12, 13, 14]


def test_refuses_a_stock_client_without_the_table_id(cluster, successor):
    def encode_request(**fields):
        return json.dumps({"table": successor.name, **fields}).encode()

    def read_after(snapshot_id, **fields):
        request = encode_request(op="changes", after_snapshot_id=snapshot_id, end_snapshot_id=4, **fields)
        return connection.do_get(flight.Ticket(request)).read_all()["id"].to_pylist()

    with flight.connect(cluster.get_node(1)["endpoint"]) as connection:
        with pytest.raises(pa.ArrowException, match="TABLE_NOT_FOUND: snapshot_id=2 can be of a dropped"):
            read_after(2)
        with pytest.raises(pa.ArrowException, match="TABLE_NOT_FOUND"):
            list(connection.do_action(("set_consumer", encode_request(consumer="job", snapshot_id=1))))
        with pytest.raises(pa.ArrowException, match="TABLE_NOT_FOUND"):
            connection.do_get(flight.Ticket(encode_request(op="scan", snapshot_id=1))).read_all()
        for action, fields in {
            "create_tag": {"tag": "a"},
            "pin_snapshot": {"pin": "a"},
            "restore_table": {},
        }.items():
            with pytest.raises(pa.ArrowException, match="TABLE_NOT_FOUND"):
                list(connection.do_action((action, encode_request(snapshot_id=1, **fields))))
        assert read_after(2, table_id=successor.table_id) == [13, 14]
        assert read_after(3) == [14]
        assert read_after(0) == [11, 12, 13, 14]


def test_refuses_sql_without_the_table_id(client, table, successor):
    for name in [successor.name, f"{table.name}/{table.table_id}"]:
        with pytest.raises(foldlake.TableNotFoundError):
            client.run_query(f"SELECT id FROM changes('{name}', 2, 4)")
    rows = client.run_query(f"SELECT id FROM changes('{successor.name}/{successor.table_id}', 2, 4)")
    assert rows["id"].to_pylist() == [13, 14]


def test_refuses_commands_without_the_table_id(run_command, table, successor):
    for arguments in [
        ("changes", successor.name, "--after", "2"),
        ("changes", successor.name, "--after", f"{table.table_id}:3"),
        ("consumer", "set", successor.name, "job", "2"),
    ]:
        result = run_command(*arguments)
        assert result.returncode != 0
        assert "TABLE_NOT_FOUND" in result.stderr
    run_command("consumer", "set", successor.name, "job", f"{successor.table_id}:2").check_returncode()
    result = run_command("changes", successor.name, "--consumer", "job", "--format", "json")
    assert [row["id"] for row in json.loads(result.stdout)] == [13, 14]


def test_refuses_a_snapshot_id_of_a_dropped_table_in_every_call(table, successor):
    calls = [
        lambda snapshot_id: successor.scan_rows(snapshot_id=snapshot_id),
        lambda snapshot_id: successor.get_row(11, snapshot_id=snapshot_id),
        lambda snapshot_id: successor.create_tag("saved", snapshot_id),
        lambda snapshot_id: successor.pin_snapshot("job", snapshot_id),
        lambda snapshot_id: successor.restore_table(snapshot_id=snapshot_id),
    ]
    foreign_id = foldlake.SnapshotId(3, table.table_id)
    with pytest.raises(foldlake.TableNotFoundError):
        successor.read_changes(0, foreign_id)
    for call in calls:
        for snapshot_id in (2, foreign_id, foreign_id.format_position()):
            with pytest.raises(foldlake.TableNotFoundError):
                call(snapshot_id)
        call(f"{successor.table_id}:1")
    assert successor.scan_rows().to_arrow()["id"].to_pylist() == [11]


def test_refuses_a_base_snapshot_id_of_a_dropped_table(cluster, successor):
    rows = [{"id": 11, "value": "stale"}]
    with pytest.raises(foldlake.TableNotFoundError):
        successor.open_writer("stale").upsert_rows(rows, base_snapshot_id=1)
    base = {"base_snapshot_id": 1}
    with flight.connect(cluster.get_node(0)["endpoint"]) as connection:
        for command_fields, marker_fields in [(base, {}), ({}, base)]:
            command = json.dumps({"op": "commit", "table": successor.name, **command_fields})
            stream, _ = connection.do_put(flight.FlightDescriptor.for_command(command), successor.schema)
            with pytest.raises(pa.ArrowException, match="TABLE_NOT_FOUND"), stream:
                stream.write_with_metadata(
                    pa.RecordBatch.from_pylist(rows, successor.schema),
                    json.dumps({"commit": True, **marker_fields}).encode(),
                )
    assert successor.get_row(11) == {"id": 11, "value": "a"}


def test_refuses_a_snapshot_id_of_a_dropped_table_in_commands(run_command, table, successor):
    for arguments in [
        ("scan", successor.name, "--snapshot-id=2"),
        ("restore", successor.name, f"--snapshot-id={table.table_id}:3"),
        ("tag", "create", successor.name, "saved", "2"),
    ]:
        assert "TABLE_NOT_FOUND" in run_command(*arguments).stderr
    result = run_command("scan", successor.name, f"--snapshot-id={successor.table_id}:1", "--format=json")
    assert [row["id"] for row in json.loads(result.stdout)] == [11]
