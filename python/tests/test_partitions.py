"""Changelog readers with a stream for each owner, compared with the single stream of a stock client."""

import itertools
import json
import random
import signal
import socket
import time
import uuid

import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake
from foldlake import partitions, planner, streams

KEY_COUNT = 20_000


def commit_rows(table, row_count, seed, value_bytes=20):
    generator = random.Random(seed)
    keys = generator.sample(range(max(KEY_COUNT, row_count)), row_count)
    rows = {
        "id": keys,
        "amount": [generator.randrange(4) for _ in keys],
        "value": [generator.randbytes(value_bytes).hex() for _ in keys],
        "_op": [generator.choice("UUUD") for _ in keys],
    }
    return table.upsert_rows(rows).snapshot_id


def wait_until(condition):
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.fixture
def busy_table(client):
    """A table with three owners, each of which has a file in most of the recent snapshots."""
    rows = {"id": [0], "amount": [0], "value": [""]}
    table = client.create_table(f"test_{uuid.uuid4().hex}", rows, "id", bucket_count=12)
    seeds = itertools.count()

    def commit_and_count_owners():
        commit_rows(table, 5000, next(seeds))
        return len(set(table.describe_table()["bucket_owners"]))

    wait_until(lambda: commit_and_count_owners() == 3)
    table.create_tag("start")
    for seed in range(16):
        commit_rows(table, 300, 100 + seed)
    return table


@pytest.fixture
def opened_assignments(monkeypatch):
    """Records the streams that readers open."""
    assignments = []

    class RecordedPartition(partitions._Partition):
        def __init__(self, table, fields, assignment, position):
            assignments.append(assignment)
            super().__init__(table, fields, assignment, position)

    monkeypatch.setattr(partitions, "_Partition", RecordedPartition)
    return assignments


def get_start(table):
    return table.list_tags()["start"]


def read_single_stream(table, start, end, **fields):
    ticket = table.encode_request(op="changes", after_snapshot_id=start, end_snapshot_id=end, **fields)
    rows = table.pool.run_request(lambda connection: connection.do_get(flight.Ticket(ticket)).read_all())
    return rows.replace_schema_metadata()


def concatenate_rows(snapshots, start, end):
    snapshots = list(snapshots)
    assert [snapshot.snapshot_id for snapshot in snapshots] == list(range(start + 1, end + 1))
    return pa.concat_tables(snapshot.rows for snapshot in snapshots)


def test_applies_a_row_mask_that_lacks_its_trailing_zero_bytes():
    rows = pa.record_batch({"id": range(100), "value": [None, "text"] * 50})
    assert streams._apply_row_mask(rows, "BQI=").equals(rows.take([0, 2, 9]))


def test_reads_the_rows_of_the_single_stream_in_its_order(busy_table, opened_assignments):
    start = get_start(busy_table)
    commit_rows(busy_table, 100_000, 1, value_bytes=100)
    end = commit_rows(busy_table, 1, 2)
    filters = [("amount", "<", 2)]
    for options, fields in [
        ({}, {}),
        ({"columns": ["value"]}, {"columns": ["value"]}),
        ({"buckets": [0, 1, 4, 6, 8, 11]}, {"buckets": [0, 1, 4, 6, 8, 11]}),
        (
            {"columns": ["amount"], "filters": filters, "skip_unchanged_updates": True},
            {"columns": ["amount"], "filter": filters, "skip_unchanged_updates": True},
        ),
    ]:
        opened_assignments.clear()
        rows = concatenate_rows(busy_table.read_changes(start, end, **options), start, end)
        assert rows.equals(read_single_stream(busy_table, start, end, **fields))
        assert len({assignment.endpoint for assignment in opened_assignments}) > 1
    # The first snapshots had other owners.
    assert concatenate_rows(busy_table.read_changes(0, end), 0, end).equals(
        read_single_stream(busy_table, 0, end)
    )
    assert list(busy_table.read_changes(end, end)) == []


def test_follows_schema_changes_and_reports_errors(busy_table, opened_assignments):
    start = get_start(busy_table)
    with pytest.raises(foldlake.InvalidArgumentError, match="absent"):
        next(iter(busy_table.read_changes(start, columns=["absent"])))
    with pytest.raises(foldlake.SnapshotNotFoundError):
        next(iter(busy_table.read_changes(10**6)))
    all_columns = iter(busy_table.read_changes(start))
    dropped_column = busy_table.read_changes(start, columns=["value"])
    alteration_id = busy_table.alter_table(foldlake.drop_column("value"))
    end = busy_table.upsert_rows({"id": range(500), "amount": [9] * 500}).snapshot_id

    snapshots = list(itertools.islice(all_columns, end - start))
    assert [snapshot.snapshot_id for snapshot in snapshots if snapshot.is_schema_change] == [alteration_id]
    assert snapshots[-1].rows.equals(read_single_stream(busy_table, end - 1, end))
    with pytest.raises(foldlake.SchemaChangedError):
        list(dropped_column)
    assert dropped_column.position == alteration_id
    assert opened_assignments[-1].first_buckets is not None

    busy_table.drop_table()
    with pytest.raises(foldlake.TableNotFoundError):
        list(all_columns)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_continues_inside_a_snapshot_of_a_failed_owner(
    cluster, busy_table, opened_assignments, monkeypatch, signal_number
):
    start = get_start(busy_table)
    large_id = commit_rows(busy_table, 400_000, 1, value_bytes=100)
    endpoint = cluster.get_node(1)["endpoint"]
    read_sections = partitions.read_sections
    signals = []

    def fail_owner_inside_snapshot(pool, encode_ticket, end_field, first_endpoint):
        for batch, metadata in read_sections(pool, encode_ticket, end_field, first_endpoint):
            is_large = len(batch) and batch["_snapshot_id"][0].as_py() == large_id
            if is_large and first_endpoint == endpoint and not signals:
                signals.append(signal_number)
                cluster.send_signal(1, signal_number)
            yield batch, metadata

    monkeypatch.setattr(partitions, "read_sections", fail_owner_inside_snapshot)
    stream = iter(busy_table.read_changes(start))
    try:
        snapshots = list(itertools.islice(stream, large_id - start))
        snapshots += itertools.islice(stream, commit_rows(busy_table, 300, 2) - large_id)
    finally:
        if signal_number == signal.SIGSTOP:
            cluster.send_signal(1, signal.SIGCONT)
        cluster.start_nodes()
    assert signals
    opened_assignments.clear()

    def commit_and_list_endpoints():
        snapshot_id = commit_rows(busy_table, 300, len(snapshots))
        snapshots.extend(itertools.islice(stream, snapshot_id - snapshots[-1].snapshot_id))
        return [assignment.endpoint for assignment in opened_assignments]

    # A restarted node stays without buckets for ten seconds.
    if signal_number == signal.SIGSTOP:
        wait_until(lambda: endpoint in commit_and_list_endpoints())
    end = snapshots[-1].snapshot_id
    assert concatenate_rows(snapshots, start, end).equals(read_single_stream(busy_table, start, end))


@pytest.mark.parametrize("unreachable_count", [1, 3])
def test_reads_the_files_of_unreachable_owners_through_any_gateway(
    busy_table, opened_assignments, unreachable_count
):
    start, end = get_start(busy_table), busy_table.describe_table()["snapshot_id"]
    description = busy_table.pool.run_action("describe_cluster", {})
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        for node in description["nodes"][:unreachable_count]:
            node["endpoint"] = f"grpc://127.0.0.1:{silent_server.getsockname()[1]}"
        busy_table.pool.nodes.update_nodes(description)
        rows = concatenate_rows(busy_table.read_changes(start, end), start, end)
    assert rows.equals(read_single_stream(busy_table, start, end))
    endpoints = [assignment.endpoint for assignment in opened_assignments]
    assert (endpoints.count(None), len(endpoints)) == (1, 4 - unreachable_count)


def test_does_not_poll_owners_that_its_streams_confirm(busy_table, monkeypatch):
    monkeypatch.setattr(planner, "_REFRESH_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(planner, "_MAX_CONFIRMED_AGE_SECONDS", 3600)
    refresh_owners = planner.PartitionPlanner._refresh_owners
    refresh_positions = []
    seeds = itertools.count(1000)

    def record_refresh(self, position):
        refresh_positions.append(position)
        refresh_owners(self, position)

    monkeypatch.setattr(planner.PartitionPlanner, "_refresh_owners", record_refresh)
    stream = iter(busy_table.read_changes(busy_table.describe_table()["snapshot_id"]))

    def read_and_count_snapshots_since_refresh():
        snapshot_id = commit_rows(busy_table, 300, next(seeds))
        while next(stream).snapshot_id < snapshot_id:
            pass
        return snapshot_id - refresh_positions[-1]

    wait_until(lambda: read_and_count_snapshots_since_refresh() >= 16)


def test_returns_to_one_stream_for_small_commits(busy_table, opened_assignments, monkeypatch):
    monkeypatch.setattr(planner, "_MAX_CONFIRMED_AGE_SECONDS", 0)
    monkeypatch.setattr(planner, "_REFRESH_INTERVAL_SECONDS", 0)
    start = get_start(busy_table)
    stream = iter(busy_table.read_changes(start))
    snapshots = [next(stream)]
    assert len(opened_assignments) == 3

    def commit_and_get_last_assignment():
        snapshot_id = commit_rows(busy_table, 1, len(snapshots))
        snapshots.extend(itertools.islice(stream, snapshot_id - snapshots[-1].snapshot_id))
        return opened_assignments[-1]

    wait_until(lambda: commit_and_get_last_assignment() == planner.Assignment(None, None))
    end = snapshots[-1].snapshot_id
    assert concatenate_rows(snapshots, start, end).equals(read_single_stream(busy_table, start, end))


def test_reports_a_file_that_stays_unavailable_after_the_first_of_its_snapshot():
    class FailingGateway(flight.FlightServerBase):
        def do_get(self, context, ticket):
            rows = pa.record_batch({"id": [1]})

            def generate_batches():
                yield rows, pa.py_buffer(json.dumps({"first_bucket": 0}).encode())
                raise flight.FlightUnavailableError("DATA_UNAVAILABLE: the second file")

            return flight.GeneratorStream(rows.schema, generate_batches())

    with FailingGateway("grpc://127.0.0.1:0") as server:
        endpoints = [f"grpc://127.0.0.1:{server.port}"]
        pool = foldlake.gateways.GatewayPool(endpoints, 0.2, foldlake.credentials.Credentials())
        row_count = 0
        with pytest.raises(foldlake.DataUnavailableError):
            for batch, _ in partitions.read_sections(pool, lambda: b"{}", "end_of_snapshot"):
                row_count += len(batch)
    assert row_count == 1
