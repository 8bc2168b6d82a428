"""Raises KeyboardInterrupt at each point of the readers and writers in turn, and continues as documented."""

import linecache
import os
import signal
import subprocess
import sys
import threading
import time
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from pyarrow import flight

import foldlake
from foldlake.credentials import Credentials
from foldlake.gateways import GatewayPool, RetryPolicy

PACKAGE_DIRECTORY = str(Path(foldlake.__file__).parent)
TIMEOUT_SECONDS = 60


class Interrupter:
    """Interrupts each block once, at the first line, or return of a native call, that it has not tried."""

    def __init__(self):
        self.points = set()
        self.has_raised = True
        self.location = None

    def raise_if_new(self, frame, event):
        caller = frame.f_back
        point = (event, frame.f_code, frame.f_lasti, caller.f_code, caller.f_lasti)
        # Python runs no handler at `try` or just before `__exit__`, and ignores the error of a finalizer.
        line = linecache.getline(frame.f_code.co_filename, frame.f_lineno).lstrip()
        if (event == "line" and line.startswith(("with ", "try:"))) or sys.exc_info()[0] is GeneratorExit:
            return
        if not self.has_raised and point not in self.points:
            self.points.add(point)
            self.location = f"{event} at {frame.f_code.co_filename}:{frame.f_lineno}"
            self.has_raised = True
            raise KeyboardInterrupt

    def trace_lines(self, frame, event, _):
        if not frame.f_code.co_filename.startswith(PACKAGE_DIRECTORY):
            return None
        if event == "line":
            self.raise_if_new(frame, event)
        return self.trace_lines

    def trace_calls(self, frame, event, _):
        if event == "c_return" and frame.f_code.co_filename.startswith(PACKAGE_DIRECTORY):
            self.raise_if_new(frame, event)

    @contextmanager
    def interrupt_block(self):
        self.has_raised = False
        sys.settrace(self.trace_lines)
        sys.setprofile(self.trace_calls)
        try:
            with suppress(KeyboardInterrupt):
                yield
        finally:
            sys.setprofile(None)
            sys.settrace(None)


def create_totals(client):
    options = {"merge_rule": "aggregation", "aggregate.total": "sum"}
    return client.create_table(f"totals_{uuid.uuid4().hex}", {"id": [0], "total": [0]}, "id", options=options)


def run_in_child(cluster, function, *arguments):
    """An interrupt can leave a call counted as open, which would fail the forks of other tests."""
    program = (
        "import sys, foldlake, test_interrupted_lines as tests;"
        f"tests.{function.__name__}(foldlake.connect(sys.argv[1]), *sys.argv[2:])"
    )
    paths = [str(Path(PACKAGE_DIRECTORY).parent), str(Path(__file__).parent)]
    subprocess.run(
        [sys.executable, "-c", program, cluster.get_node(0)["endpoint"], *arguments],
        env={**os.environ, "PYTHONPATH": os.pathsep.join(paths)},
        check=True,
        timeout=10 * TIMEOUT_SECONDS,
    )


def check_reader(client, kind, resumption):
    table = client.create_table(f"test_{uuid.uuid4().hex}", {"id": [0]}, "id", bucket_count=2)
    for keys in (range(10), range(10, 20)):
        scanned_id = table.upsert_rows({"id": list(keys)}).snapshot_id
    start = table.follow_rows("job").position
    end = table.upsert_rows({"id": list(range(20, 30))}).snapshot_id
    scan = table.scan_rows()
    open_reader = {
        "scan": scan.read_batches,
        "changes": lambda: table.read_changes(0, end),
        "follower": lambda: table.follow_rows("job", start),
    }[kind]
    assert end > scanned_id
    interrupter = Interrupter()
    while interrupter.has_raised:
        reader = open_reader()
        iterator = iter(reader)
        items = []

        def read_items():
            for item in iterator:  # noqa: B023
                items.append(item)  # noqa: B023
                if kind == "follower" and item.snapshot_id == end:
                    break

        with interrupter.interrupt_block():
            read_items()
        if resumption == "new_iterator":
            iterator = iter(reader)
        if kind != "follower" or not items or items[-1].snapshot_id != end:
            read_items()
        keys = [key for item in items for key in getattr(item, "rows", item)["id"].to_pylist()]
        assert sorted(keys) == list(range(30)), interrupter.location
    assert len(interrupter.points) > 100


@pytest.mark.parametrize(
    ("kind", "resumption"),
    [
        ("scan", "same_iterator"),
        ("changes", "same_iterator"),
        ("changes", "new_iterator"),
        ("follower", "new_iterator"),
    ],
)
def test_reader_delivers_each_row_once(cluster, kind, resumption):
    run_in_child(cluster, check_reader, kind, resumption)


def check_writer(client, method):
    table = create_totals(client)
    writer = table.resume_writer("job")
    interrupter = Interrupter()
    count = 0
    while interrupter.has_raised:
        count += 1
        position = str(count)
        sequence = writer.next_sequence
        commit = {
            "upsert": lambda: writer.upsert_rows({"id": [1], "total": [1]}, source_position=position),  # noqa: B023
            "delete": lambda: writer.delete_rows([1], source_position=position),  # noqa: B023
            "position": lambda: writer.commit_position(position),  # noqa: B023
        }[method]
        with interrupter.interrupt_block():
            commit()
        stored = table.describe_writer("job")
        assert (writer.next_sequence, writer.source_position) == (stored.sequence + 1, stored.source_position)
        if interrupter.has_raised:
            assert commit().is_duplicate == (stored.sequence == sequence), interrupter.location
        assert writer.next_sequence == sequence + 1, interrupter.location
    assert count > 100
    assert table.get_row(1) == ({"id": 1, "total": count} if method == "upsert" else None)


def check_conflict(client):
    table = create_totals(client)
    table.upsert_rows({"id": [1], "total": [1]})
    writer = table.open_writer("job")
    interrupter = Interrupter()
    while interrupter.has_raised:
        with interrupter.interrupt_block(), suppress(foldlake.ConflictError):
            writer.upsert_rows({"id": [1], "total": [1]}, base_snapshot_id=0)
        assert writer.next_sequence == table.describe_writer("job").sequence + 1
    assert len(interrupter.points) > 100


@pytest.mark.parametrize("method", ["upsert", "delete", "position"])
def test_writer_applies_a_repeated_commit_once(cluster, method):
    run_in_child(cluster, check_writer, method)


def test_writer_follows_the_sequence_of_a_conflict(cluster):
    run_in_child(cluster, check_conflict)


def test_refuses_to_sum_the_rows_and_position_of_a_commit_that_has_returned(client):
    table = create_totals(client)
    writer = table.resume_writer("job")
    writer.upsert_rows({"id": [1], "total": [1]}, source_position="a")
    with pytest.raises(foldlake.InvalidArgumentError, match="do not repeat it"):
        writer.upsert_rows({"id": [1], "total": [1]}, source_position="a")
    writer.upsert_rows({"id": [1], "total": [2]}, source_position="a")
    assert table.get_row(1)["total"] == 3


@contextmanager
def expect_signal(is_ready):
    """Send a signal to the main thread once `is_ready`, and require that its handler ends the body."""

    def send_signal():
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_ready() and time.monotonic() < deadline:
            time.sleep(0.05)
        time.sleep(0.3)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    threading.Thread(target=send_signal).start()
    try:
        with pytest.raises(KeyboardInterrupt):
            yield
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)


def test_interrupts_the_reader_of_an_idle_table(table):
    iterator = iter(table.read_changes(0))
    table.upsert_rows({"id": [1], "value": ["a"]})
    next(iterator)
    # Without it, a reader that ignores the signal would wait for ever.
    late_commit = threading.Timer(TIMEOUT_SECONDS, table.delete_rows, [[1]])
    late_commit.start()
    with expect_signal(lambda: True):
        next(iterator)
    late_commit.cancel()
    assert table.upsert_rows({"id": [2], "value": ["b"]}).snapshot_id == 2
    assert next(iterator).rows["id"].to_pylist() == [2]


def test_cancels_an_interrupted_query(client):
    sql = "SELECT sum(range) FROM range(999999999999999)"

    def list_query_ids():
        return [query["query_id"] for query in client.list_queries() if query["statement"] == sql]

    with expect_signal(list_query_ids):
        client.run_query(sql)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while query_ids := list_query_ids():
        if time.monotonic() > deadline:
            client.cancel_query(query_ids[0])
            pytest.fail("the query is still running")
        time.sleep(0.05)


def test_interrupts_the_parallel_scan_of_a_gateway_that_keeps_refusing(table, monkeypatch):
    scan = table.scan_rows()
    refusals = []

    def refuse_attempt(*_):
        refusals.append(None)
        raise flight.FlightUnavailableError("TEMPORARILY_REFUSED: no coordinator leader")

    monkeypatch.setattr(table.pool, "run_attempt", refuse_attempt)
    start_time = time.monotonic()
    with expect_signal(lambda: refusals):
        scan.to_arrow()
    assert time.monotonic() - start_time < table.pool.retry_timeout_seconds


def test_counts_no_pause_of_the_process_in_the_retry_timeout(monkeypatch):
    retry = RetryPolicy(GatewayPool(["grpc://127.0.0.1:0"], 60, Credentials()))
    failure = flight.FlightUnavailableError("connection refused")
    retry.wait_for_retry("grpc://127.0.0.1:0", failure)
    get_time = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: get_time() + 70)
    retry.wait_for_retry("grpc://127.0.0.1:0", failure)
