import random
import signal

import pyarrow as pa
import pytest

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
