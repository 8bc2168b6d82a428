"""`table rescale` on node processes, compared with rows that the tests keep in a dictionary."""

import json
import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pyarrow as pa
import pytest
from conftest import Cluster
from iceberg_engines import PyIceberg
from pyarrow import flight
from pyiceberg.exceptions import ServiceUnavailableError
from test_partitions import wait_until

import foldlake

KEY_COUNT = 5000
SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False), ("value", pa.int64())])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("rescale"))
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.run_command("stop")


def convert_rows(rows):
    values = dict(zip(rows["id"].to_pylist(), rows["value"].to_pylist(), strict=True))
    assert len(values) == len(rows)
    return values


def fold_changes(values, rows):
    for row in rows.to_pylist():
        if row["_kind"].startswith("-"):
            assert values.pop(row["id"]) == row["value"]
        else:
            assert row["id"] not in values
            values[row["id"]] = row["value"]
    return values


class ModelTable:
    """A table of three buckets with one writer, and the rows that each of its snapshots must have."""

    def __init__(self, client):
        self.client = client
        self.table = client.create_table(f"test_{uuid.uuid4().hex}", SCHEMA, "id", bucket_count=3)
        self.generator = random.Random(1)
        self.history = [(0, {})]

    def commit_changes(self, change_count):
        keys = self.generator.sample(range(KEY_COUNT), change_count)
        operations = self.generator.choices("UD", [4, 1], k=change_count)
        value = len(self.history)
        values = dict(self.history[-1][1])
        for key, operation in zip(keys, operations, strict=True):
            values[key] = value
            if operation == "D":
                del values[key]
        result = self.table.upsert_rows({"id": keys, "value": [value] * change_count, "_op": operations})
        self.history.append((result.snapshot_id, values))
        return result.snapshot_id

    def get_values(self, snapshot_id):
        return next(values for commit_id, values in reversed(self.history) if commit_id <= snapshot_id)

    def read_stream(self, **fields):
        """Send a request as a stock Flight client does."""
        ticket = flight.Ticket(self.table.encode_request(**fields))
        return self.table.pool.run_request(lambda connection: connection.do_get(ticket).read_all())

    def check_snapshot(self, snapshot_id):
        expected = self.get_values(snapshot_id)
        assert convert_rows(self.table.scan_rows(snapshot_id=snapshot_id).to_arrow()) == expected
        assert (
            convert_rows(self.table.get_rows({"id": range(KEY_COUNT)}, snapshot_id=snapshot_id)) == expected
        )
        verification = self.table.pool.run_action(
            "verify_table", {"table": self.table.name, "snapshot_id": snapshot_id}
        )
        assert (verification["violations"], verification["row_count"]) == ([], len(expected))
        folded = {}
        for bucket in range(3):
            rows = self.read_stream(
                op="changes", after_snapshot_id=0, end_snapshot_id=snapshot_id, buckets=[bucket]
            )
            bucket_values = fold_changes({}, rows)
            scan = self.table.scan_rows(snapshot_id=snapshot_id, buckets=[bucket])
            assert convert_rows(scan.to_arrow()) == bucket_values
            folded |= bucket_values
        assert folded == expected

    def check_latest_snapshot(self, cluster):
        expected = self.history[-1][1]
        self.check_snapshot(self.table.describe_table()["snapshot_id"])
        assert self.table.describe_table()["row_count"] == len(expected)
        assert convert_rows(PyIceberg(cluster).read_table(self.table.name, SCHEMA)[1]) == expected
        totals = self.client.run_query(f"SELECT count(*) AS n, sum(value) AS total FROM {self.table.name}")
        assert totals.to_pylist() == [{"n": len(expected), "total": sum(expected.values())}]


def test_serves_every_reader_during_a_rescale_whose_committer_is_killed(cluster, client, run_command):
    model = ModelTable(client)
    table = model.table
    tagged_id = model.commit_changes(KEY_COUNT)
    table.create_tag("before")
    is_finished = threading.Event()
    iceberg_reads, scans = [], []

    def write_changes():
        while not is_finished.wait(0.05):
            model.commit_changes(200)

    def read_rows():
        scan = table.scan_rows()
        scans.append((scan.snapshot_id, scan.to_arrow()))
        scans.append(
            (scan.snapshot_id, table.get_rows({"id": range(KEY_COUNT)}, snapshot_id=scan.snapshot_id))
        )
        with suppress(ServiceUnavailableError):
            iceberg_reads.append(PyIceberg(cluster).read_table(table.name, SCHEMA))

    changes = iter(table.read_changes(0))
    folded = fold_changes({}, next(changes).rows)
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_changes)
        try:
            for bucket_count in (12, 96):
                rescale = executor.submit(
                    run_command, "table", "rescale", table.name, "--bucket-count", str(bucket_count)
                )
                if bucket_count == 96:
                    wait_until(lambda: table.describe_table()["current_bucket_count"] > 12)
                    cluster.kill_node(int(table.describe_table()["committer"].removeprefix("n")))
                    cluster.start_nodes()
                while not rescale.done():
                    read_rows()
                assert rescale.result().stdout == f"Table {table.name} has {bucket_count} buckets\n"
        finally:
            is_finished.set()
        writer.result()

    end_id = model.commit_changes(200)
    for snapshot in changes:
        assert fold_changes(folded, snapshot.rows) == model.get_values(snapshot.snapshot_id)
        if snapshot.snapshot_id == end_id:
            break
    assert iceberg_reads
    for snapshot_id, rows in scans + iceberg_reads:
        assert convert_rows(rows) == model.get_values(snapshot_id)
    model.check_snapshot(tagged_id)
    model.check_latest_snapshot(cluster)
    table.restore_table(tag="before")
    assert convert_rows(table.scan_rows().to_arrow()) == model.get_values(tagged_id)


def test_reads_shared_slices_and_resumes_after_all_nodes_crash(cluster, monkeypatch):
    def restart_nodes():
        for index in range(3):
            cluster.kill_node(index)
        cluster.run_command("stop")
        cluster.start_nodes()

    with monkeypatch.context() as patch:
        patch.setenv("FOLDLAKE_JAVA_OPTIONS", "-Dfoldlake.compactionDelayMillis=3600000")
        restart_nodes()
    endpoint = cluster.get_node(0)["endpoint"]
    with foldlake.connect(endpoint, retry_timeout_seconds=600) as client, ThreadPoolExecutor() as executor:
        model = ModelTable(client)
        model.commit_changes(KEY_COUNT)
        model.commit_changes(500)
        rescale = executor.submit(model.table.rescale_table, 12)
        try:
            wait_until(lambda: model.table.describe_table()["current_bucket_count"] == 6)
            model.commit_changes(500)
            model.check_latest_snapshot(cluster)
            assert not rescale.done()
        finally:
            restart_nodes()
        rescale.result()
        description = model.table.describe_table()
        assert (description["bucket_count"], description["current_bucket_count"]) == (3, 12)
        assert len(description["bucket_owners"]) == 3
        model.check_latest_snapshot(cluster)


def test_numbers_buckets_by_the_count_in_a_request(client):
    model = ModelTable(client)
    first_id = model.commit_changes(KEY_COUNT)
    model.table.rescale_table(12)
    start_id = model.table.describe_table()["snapshot_id"]
    end_id = model.commit_changes(KEY_COUNT)

    def scan_values(snapshot_id, bucket_count, *buckets):
        fields = {"snapshot_id": snapshot_id, "bucket_count": bucket_count, "buckets": buckets}
        return convert_rows(model.read_stream(op="scan", **fields))

    def read_changes(after_snapshot_id, **fields):
        return model.read_stream(
            op="changes", after_snapshot_id=after_snapshot_id, end_snapshot_id=end_id, **fields
        )

    assert scan_values(end_id, 12, 4, 5, 6, 7) == scan_values(end_id, 6, 2, 3) == scan_values(end_id, None, 1)
    folded = fold_changes(scan_values(start_id, 12, 5), read_changes(start_id, bucket_count=12, buckets=[5]))
    assert folded == scan_values(end_id, 12, 5)
    assert 200 < len(folded) < 500
    partitions = [read_changes(0, first_bucket_count=12, first_buckets=[bucket]) for bucket in range(12)]
    assert sum(map(len, partitions)) == len(read_changes(0))
    key, value = next(iter(model.get_values(end_id).items()))
    assert fold_changes({}, read_changes(0, filter=[["id", "=", key]])) == {key: value}
    assert convert_rows(model.table.scan_rows(filters=[("id", "=", key)]).to_arrow()) == {key: value}
    for request in [
        lambda: scan_values(first_id, 12, 0),
        lambda: scan_values(end_id, 9, 0),
        lambda: scan_values(end_id, None, 3),
        lambda: read_changes(0, bucket_count=12),
    ]:
        with pytest.raises(foldlake.InvalidArgumentError, match="bucket"):
            request()


def test_refuses_other_counts_and_accepts_the_current_one(table, run_command):
    for bucket_count in (2, 12, 8192):
        result = run_command("table", "rescale", table.name, "--bucket-count", str(bucket_count))
        assert result.returncode != 0
        assert f"bucket_count={bucket_count}" in result.stderr
    result = run_command("table", "rescale", table.name, "--bucket-count", "4", "--format", "json")
    assert json.loads(result.stdout)["current_bucket_count"] == 4
