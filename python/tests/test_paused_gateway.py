"""Requests of a stock Flight client that wait through a pause of their gateway."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake

PAUSED_INDEX = 2


def commit_value(connection, table, value):
    command = json.dumps({"op": "commit", "table": table.name}).encode()
    writer, replies = connection.do_put(flight.FlightDescriptor.for_command(command), table.schema)
    with writer:
        writer.write_with_metadata(pa.record_batch([[1], [value]], table.schema), b'{"commit": true}')
        writer.done_writing()
        return replies.read()


def run_action(connection, name, **fields):
    return list(connection.do_action(flight.Action(name, json.dumps(fields).encode())))


def create_table(connection, name, schema):
    command = json.dumps({"op": "create_table", "table": name, "primary_key": ["id"]}).encode()
    writer, _ = connection.do_put(flight.FlightDescriptor.for_command(command), schema)
    writer.close()


def test_restore_that_a_pause_interrupts_deletes_no_later_row(cluster, table):
    empty_id = table.describe_table()["snapshot_id"]
    table.upsert_rows({"id": range(1, 500_000), "value": ["restored away"] * 499_999})
    with (
        flight.connect(cluster.get_node(PAUSED_INDEX)["endpoint"]) as connection,
        ThreadPoolExecutor() as executor,
    ):
        run_action(connection, "describe_table", table=table.name)
        restore = executor.submit(
            run_action, connection, "restore_table", table=table.name, snapshot_id=empty_id
        )
        time.sleep(0.05)
        cluster.send_signal(PAUSED_INDEX, signal.SIGSTOP)
        try:
            time.sleep(1.5)
            table.upsert_rows({"id": [0], "value": ["later"]})
        finally:
            cluster.send_signal(PAUSED_INDEX, signal.SIGCONT)
        restore.exception()

    assert table.get_row(0) == {"id": 0, "value": "later"}


def test_requests_from_before_a_pause_do_not_follow_later_ones(cluster, client, table):
    staging_name = f"{table.name}_staging"
    client.create_table(staging_name, table.schema, "id")
    with (
        flight.connect(cluster.get_node(PAUSED_INDEX)["endpoint"]) as connection,
        ThreadPoolExecutor() as executor,
    ):
        run_action(connection, "check_health")
        cluster.send_signal(PAUSED_INDEX, signal.SIGSTOP)
        try:
            late_requests = [
                executor.submit(create_table, connection, f"{table.name}_late", table.schema),
                executor.submit(commit_value, connection, table, "abandoned"),
                executor.submit(run_action, connection, "drop_table", table=staging_name),
                executor.submit(
                    run_action, connection, "set_consumer", table=table.name, consumer="job", snapshot_id=0
                ),
            ]
            time.sleep(1.5)
            snapshot_id = table.upsert_rows({"id": [1], "value": ["later"]}).snapshot_id
            table.set_consumer("job", snapshot_id)
            client.open_table(staging_name).drop_table()
            staging = client.create_table(staging_name, table.schema, "id")
            staging.upsert_rows({"id": [1], "value": ["loaded"]})
        finally:
            cluster.send_signal(PAUSED_INDEX, signal.SIGCONT)

        for request in late_requests:
            with pytest.raises(flight.FlightError, match="TEMPORARILY_REFUSED"):
                request.result()
    assert table.get_row(1) == {"id": 1, "value": "later"}
    assert staging.get_row(1) == {"id": 1, "value": "loaded"}
    assert table.list_consumers()["job"] == snapshot_id

    with foldlake.connect(cluster.get_node(PAUSED_INDEX)["endpoint"]) as resumed:
        resumed.open_table(staging_name).drop_table()
    assert staging_name not in client.list_tables()
