"""Commits with a base snapshot."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake

TIMEOUT_SECONDS = 120


def test_conflict_writes_no_row_and_uses_its_sequence(table):
    base = table.upsert_rows([{"id": 1, "value": "a"}]).snapshot_id
    latest = table.upsert_rows([{"id": 1, "value": "b"}]).snapshot_id
    writer = table.open_writer("job")
    rows = [{"id": 1, "value": "c"}, {"id": 2, "value": "c"}]

    with pytest.raises(foldlake.ConflictError, match=f"key_count=1 .* base_snapshot_id={base}"):
        writer.upsert_rows(rows, base_snapshot_id=base, source_position="line 2")
    with pytest.raises(foldlake.ConflictError):
        table.delete_rows([1], base_snapshot_id=base)

    assert (writer.next_sequence, writer.source_position) == (2, None)
    assert table.get_rows([1, 2]).to_pylist() == [{"id": 1, "value": "b"}]
    writer.upsert_rows(rows, base_snapshot_id=latest)
    assert table.get_rows([1, 2]).to_pylist() == rows


def test_stream_continues_after_a_conflict(cluster, table):
    command = table.encode_request(op="commit_stream", writer_id="stream", sequence=1)
    with flight.connect(cluster.get_node(0)["endpoint"]) as connection:
        writer, reader = connection.do_put(flight.FlightDescriptor.for_command(command), table.schema)
        with writer:
            for index, (key, condition) in enumerate(
                [(1, {}), (1, {"base_snapshot_id": 0}), (2, {"base_snapshot_id": 0}), (2, {})]
            ):
                batch = pa.record_batch([[key], [str(index)]], table.schema)
                writer.write_with_metadata(batch, json.dumps({"commit": True, **condition}).encode())
            replies = [json.loads(reader.read().to_pybytes()) for _ in range(4)]

    assert [reply["sequence"] for reply in replies] == [1, 2, 3, 4]
    assert ["snapshot_id" in reply for reply in replies] == [True, False, True, True]
    assert replies[1]["error"].startswith("CONFLICT: ")
    assert table.get_rows([1, 2])["value"].to_pylist() == ["0", "3"]


def test_conflict_does_not_end_a_stream_with_more_commits_in_flight_than_the_gateway_admits(cluster, table):
    table.upsert_rows({"id": [0], "value": ["first"]})
    commit_count = 200
    with flight.connect(cluster.get_node(0)["endpoint"]) as connection:
        for writer_index in range(10):
            command = table.encode_request(op="commit_stream", writer_id=f"stream-{writer_index}", sequence=1)
            writer, reader = connection.do_put(flight.FlightDescriptor.for_command(command), table.schema)
            with writer:
                for key in range(commit_count):
                    metadata = {"commit": True, **({} if key % 10 else {"base_snapshot_id": 0})}
                    batch = pa.record_batch([[key if key % 10 else 0], ["later"]], table.schema)
                    writer.write_with_metadata(batch, json.dumps(metadata).encode())
                replies = [json.loads(reader.read().to_pybytes()) for _ in range(commit_count)]

            assert [(reply["sequence"], "error" in reply) for reply in replies] == [
                (key + 1, key % 10 == 0) for key in range(commit_count)
            ]


def test_counters_neither_lose_nor_repeat_an_increment_when_the_committer_is_killed(cluster, table):
    keys = [0, 1, 2]
    table.upsert_rows([{"id": key, "value": "0"} for key in keys])
    increments = []
    conflicts = []
    is_stopping = threading.Event()

    def increment_counters(own_keys):
        while not is_stopping.is_set():
            base = table.describe_table()["snapshot_id"]
            rows = table.get_rows(own_keys, snapshot_id=base).to_pylist()
            try:
                table.upsert_rows(
                    [{**row, "value": str(int(row["value"]) + 1)} for row in rows], base_snapshot_id=base
                )
                increments.extend(own_keys)
            except foldlake.ConflictError as error:
                conflicts.append(error)

    def wait_for_increments():
        expected_count = len(increments) + 40
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(increments) < expected_count:
            assert time.monotonic() < deadline
            time.sleep(0.05)

    with ThreadPoolExecutor(4) as executor:
        tasks = [executor.submit(increment_counters, own) for own in ([0, 1], [1, 2], [2, 0], [0])]
        try:
            wait_for_increments()
            cluster.kill_node(int(table.describe_table()["committer"].removeprefix("n")))
            wait_for_increments()
        finally:
            is_stopping.set()
            cluster.start_nodes()
        for task in tasks:
            task.result()

    assert conflicts
    assert table.get_rows(keys)["value"].to_pylist() == [str(increments.count(key)) for key in keys]
