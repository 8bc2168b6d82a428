import itertools
import random
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pyarrow as pa
import pytest
from cutting_proxy import CuttingProxy

import foldlake

ROW_COUNT = 400_000


def build_large_rows():
    """Return more incompressible bytes than the connection can buffer, so that a stream is interrupted."""
    generator = random.Random(1)
    return pa.table(
        {"id": range(ROW_COUNT), "value": [generator.randbytes(100).hex() for _ in range(ROW_COUNT)]}
    )


def test_resumes_scans_and_changes_after_the_gateway_is_killed(cluster, table):
    snapshot_id = table.upsert_rows(build_large_rows()).snapshot_id
    batches = table.scan_rows().read_batches()
    keys = next(batches)["id"].to_pylist()
    stream = iter(table.read_changes(0))
    changes = [next(stream)]

    cluster.kill_node(0)
    try:
        keys += [key for batch in batches for key in batch["id"].to_pylist()]
        last_id = table.delete_rows([7]).snapshot_id
        while changes[-1].snapshot_id < last_id:
            changes.append(next(stream))
    finally:
        cluster.start_nodes()

    assert sorted(keys) == list(range(ROW_COUNT))
    assert [snapshot.snapshot_id for snapshot in changes] == list(range(1, last_id + 1))
    row_counts = {snapshot.snapshot_id: len(snapshot.rows) for snapshot in changes if len(snapshot.rows)}
    assert row_counts == {snapshot_id: ROW_COUNT, last_id: 1}


def test_commits_once_through_a_paused_gateway(cluster, table):
    table.upsert_rows([{"id": 1, "value": "a"}])
    cluster.send_signal(0, signal.SIGSTOP)
    try:
        table.upsert_rows([{"id": 1, "value": "b"}])
        table.upsert_rows([{"id": 1, "value": "c"}])
    finally:
        cluster.send_signal(0, signal.SIGCONT)
    last_id = table.upsert_rows([{"id": 1, "value": "d"}]).snapshot_id

    rows = pa.concat_tables(snapshot.rows for snapshot in table.read_changes(0, last_id))
    assert rows["value"].to_pylist() == ["a", "a", "b", "b", "c", "c", "d"]


def test_reports_an_unreachable_cluster(cluster):
    with pytest.raises(foldlake.TemporarilyRefusedError, match=str(cluster.base_port + 9)):
        foldlake.connect(f"grpc://127.0.0.1:{cluster.base_port + 9}", retry_timeout_seconds=0.1)


def generate_name():
    return f"name_{uuid.uuid4().hex}"


def set_and_read_consumer(table):
    table.set_consumer("job", 1)
    position = table.list_consumers()["job"]
    table.delete_consumer("job")
    return position


def create_and_read_tag(table):
    table.create_tag("first", 1)
    snapshot_id = table.list_tags()["first"]
    table.delete_tag("first")
    return snapshot_id


# Each returns 1 for a table whose first snapshot has the one row with id=1.
CALLS = {
    "create_table": lambda client, _: len(client.create_table(generate_name(), {"id": [0]}, "id").schema),
    "open_table": lambda client, table: len(client.open_table(table.name).key_schema),
    "list_tables": lambda client, table: client.list_tables().count(table.name),
    "run_query": lambda client, table: len(client.run_query(f"SELECT id FROM {table.name}")),
    "alter_table": lambda _, table: table.alter_table(foldlake.add_column(generate_name(), "int8")) > 1,
    "upsert_rows": lambda _, table: table.upsert_rows([{"id": 1, "value": "b"}]).snapshot_id > 1,
    "resume_writer": lambda _, table: table.resume_writer("job").commit_position("1").snapshot_id > 1,
    "restore_table": lambda _, table: table.restore_table(snapshot_id=1) > 1,
    "get_row": lambda _, table: table.get_row(1)["id"],
    "scan_rows": lambda _, table: len(table.scan_rows().to_arrow()),
    "read_changes": lambda _, table: sum(len(snapshot.rows) for snapshot in table.read_changes(0, 1)),
    "consumers": lambda _, table: set_and_read_consumer(table),
    "tags": lambda _, table: create_and_read_tag(table),
}


@pytest.mark.parametrize("name", CALLS)
def test_fails_over_at_every_point_of_a_call(cluster, table, name):
    table.upsert_rows([{"id": 1, "value": "a"}])
    for chunk_count in itertools.count():
        with closing(CuttingProxy(cluster.base_port)) as proxy, foldlake.connect(proxy.endpoint) as client:
            handle = client.open_table(table.name)
            proxy.remaining_chunk_count = chunk_count
            assert CALLS[name](client, handle) == 1
            if not proxy.is_cut:
                break
    assert chunk_count > 1


def test_reports_a_refusal_after_a_gateway_that_was_never_reached(cluster, table):
    with closing(CuttingProxy(cluster.base_port)) as proxy, foldlake.connect(proxy.endpoint) as client:
        proxy.close()
        with pytest.raises(pa.ArrowException):
            # Lets the channel notice that its connection is closed.
            client._pool.get_connection()[1].list_actions()
        with pytest.raises(foldlake.TableExistsError):
            client.create_table(table.name, table.schema, "id")


def test_does_not_report_an_applied_alteration_as_refused(table, monkeypatch):
    def refuse_call(*_):
        raise foldlake.TemporarilyRefusedError("no gateway answered")

    monkeypatch.setattr(foldlake.Table, "_read_schema", refuse_call)
    with pytest.raises(foldlake.CommitUnknownError, match="took effect"):
        table.alter_table(foldlake.drop_column("value"))


def test_continues_an_idle_stream_after_failures_that_are_a_retry_timeout_apart(cluster, table):
    with (
        closing(CuttingProxy(cluster.base_port)) as first,
        closing(CuttingProxy(cluster.base_port)) as second,
        foldlake.connect([first.endpoint, second.endpoint], retry_timeout_seconds=0.5) as client,
        ThreadPoolExecutor() as executor,
    ):
        stream = iter(client.open_table(table.name).read_changes(0))
        table.upsert_rows([{"id": 1, "value": "a"}])
        next(stream)
        first.close()
        rows = executor.submit(lambda: next(snapshot.rows for snapshot in stream if len(snapshot.rows)))
        time.sleep(2)
        second.close()
        table.delete_rows([1])
        assert rows.result()["_kind"].to_pylist() == ["-D"]
