"""Writer fencing, SQL and Iceberg, each running beside a writer while the table's committer fails."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from conftest import Cluster
from iceberg_engines import open_catalog
from pyiceberg.exceptions import ServiceUnavailableError

import foldlake

NODE_COUNT = 3
KEY_COUNT = 2000
TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("faults"))
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.run_command("stop")


class CounterJob:
    """Each commit adds 1 to the sum of every key, so a repetition or a loss stays visible."""

    def __init__(self, client, table_name, catalog):
        self.client = client
        self.table = client.open_table(table_name)
        self.catalog = catalog
        self.writer = self.table.resume_writer("job")
        self.positions_by_snapshot_id = {}
        self.acknowledged_position = 0
        self.iceberg_reads = []
        self.commit_next_position(self.writer)

    def commit_next_position(self, writer):
        position = int(writer.source_position or 0) + 1
        rows = {"id": range(KEY_COUNT), "total": [1] * KEY_COUNT}
        result = writer.upsert_rows(rows, source_position=str(position))
        self.positions_by_snapshot_id[result.snapshot_id] = position
        self.acknowledged_position = position

    def replace_writer(self):
        """Take over while the former instance commits."""
        with ThreadPoolExecutor() as executor:
            takeover = executor.submit(self.table.resume_writer, "job")
            # A refusal after an unanswered attempt is reported as an unknown outcome.
            with pytest.raises(
                (foldlake.SequenceError, foldlake.CommitUnknownError), match="SEQUENCE_REUSED"
            ):
                while not takeover.done():
                    self.commit_next_position(self.writer)
                self.commit_next_position(self.writer)
            self.writer = takeover.result()
        assert int(self.writer.source_position) == self.acknowledged_position
        self.commit_next_position(self.writer)
        return True

    def check_query(self):
        min_position = self.acknowledged_position
        sql = f"SELECT total, count(*) AS key_count FROM {self.table.name} GROUP BY total"
        (row,) = self.client.run_query(sql).to_pylist()
        assert row["key_count"] == KEY_COUNT
        assert min_position <= row["total"] <= self.acknowledged_position + 1
        return True

    def check_iceberg_scan(self):
        min_position = self.acknowledged_position
        with suppress(ServiceUnavailableError, OSError):
            loaded = self.catalog.load_table(("main", self.table.name))
            rows = loaded.scan().to_arrow()
            assert sorted(rows["id"].to_pylist()) == list(range(KEY_COUNT))
            (total,) = set(rows["total"].to_pylist())
            assert total >= min_position
            self.iceberg_reads.append((loaded.metadata.current_snapshot_id, total))
            return True
        return False

    def check_history(self):
        positions = self.positions_by_snapshot_id
        assert [positions[key] for key in sorted(positions)] == list(range(1, self.acknowledged_position + 1))
        for snapshot_id, total in self.iceberg_reads:
            assert total == sum(key <= snapshot_id for key in positions)
        assert self.table.scan_rows().to_arrow()["total"].to_pylist() == [len(positions)] * KEY_COUNT


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_fences_writers_and_reads_exact_snapshots_while_the_committer_fails(cluster, client, signal_number):
    options = {"merge_rule": "aggregation", "aggregate.total": "sum"}
    table = client.create_table(signal_number.name, {"id": [0], "total": [0]}, "id", options=options)
    table.resume_writer("job")
    committer_index = int(table.describe_table()["committer"].removeprefix("n"))
    # An Iceberg client uses one address, so its gateway does not fail.
    job = CounterJob(client, table.name, open_catalog(cluster, (committer_index + 1) % NODE_COUNT))
    success_counts = dict.fromkeys([job.replace_writer, job.check_query, job.check_iceberg_scan], 0)
    is_finished = threading.Event()

    def repeat_step(run_step):
        while not is_finished.wait(0.01):
            success_counts[run_step] += run_step()

    def wait_for_progress(tasks):
        initial_counts = dict(success_counts)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while any(success_counts[step] < count + 3 for step, count in initial_counts.items()):
            for task in tasks:
                if task.done():
                    task.result()
            assert time.monotonic() < deadline, success_counts
            time.sleep(0.01)

    with ThreadPoolExecutor(len(success_counts)) as executor:
        tasks = [executor.submit(repeat_step, step) for step in success_counts]
        try:
            wait_for_progress(tasks)
            cluster.send_signal(committer_index, signal_number)
            try:
                wait_for_progress(tasks)
            finally:
                if signal_number == signal.SIGSTOP:
                    cluster.send_signal(committer_index, signal.SIGCONT)
                cluster.start_nodes()
            wait_for_progress(tasks)
        finally:
            is_finished.set()
        for task in tasks:
            task.result()
    job.check_history()
