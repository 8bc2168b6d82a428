"""Requests with an effect that get SIGINT while their gateway is paused, each in its own process."""

import os
import signal
import subprocess
import sys
import uuid

import pytest
from conftest import PROJECT_ROOT

PREAMBLE = """
import contextlib, os, signal, sys, threading, time, foldlake
client = foldlake.connect(sys.argv[1])
table = client.open_table(sys.argv[2])
ROWS = [{"id": 1, "total": 1}]
signal.signal(signal.SIGINT, signal.default_int_handler)

@contextlib.contextmanager
def expect_interrupt(signal_count=1):
    # A health check shows that the request waits for its reply, and precedes the failover.
    def send_interrupts(endpoint):
        del table.pool.check_health
        for _ in range(signal_count):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            time.sleep(0.5)
        return table.pool.check_health(endpoint)

    table.pool.leave_endpoint(table.pool.get_endpoint(), sys.argv[1])
    os.kill(int(sys.argv[3]), signal.SIGSTOP)
    table.pool.check_health = send_interrupts
    try:
        yield
    except KeyboardInterrupt as error:
        print("interrupted", getattr(error.__cause__, "code", None))

def resume_gateway():
    os.kill(int(sys.argv[3]), signal.SIGCONT)

def publish_abandoned_commit(writer):
    resume_gateway()
    deadline = time.monotonic() + 10
    while table.describe_writer(writer.writer_id).sequence < writer.next_sequence:
        time.sleep(0.05)
        if time.monotonic() > deadline:
            # The gateway need not publish the abandoned attempt. A repetition has the same effect.
            table.open_writer(writer.writer_id, writer.next_sequence).upsert_rows(ROWS)
"""


@pytest.fixture
def totals(client):
    options = {"merge_rule": "aggregation", "aggregate.total": "sum"}
    return client.create_table(f"totals_{uuid.uuid4().hex}", {"id": [0], "total": [0]}, "id", options=options)


@pytest.fixture
def run_program(cluster, totals):
    def run(program):
        node = cluster.get_node(0)
        command = [sys.executable, "-c", PREAMBLE + program, node["endpoint"], totals.name, str(node["pid"])]
        environment = {**os.environ, "PYTHONPATH": str(PROJECT_ROOT / "python/src")}
        try:
            return subprocess.check_output(command, env=environment, text=True, timeout=120).splitlines()
        finally:
            cluster.send_signal(0, signal.SIGCONT)

    return run


def test_keeps_a_commit_that_follows_an_interrupted_restore(run_program):
    output = run_program("""
snapshot_id = table.upsert_rows(ROWS).snapshot_id
table.upsert_rows([{"id": 2, "total": 1}])
with expect_interrupt():
    table.restore_table(snapshot_id=snapshot_id)
print(table.get_row(2))
table.upsert_rows([{"id": 3, "total": 1}])
resume_gateway()
time.sleep(4)
print(sorted(table.scan_rows().to_arrow()["id"].to_pylist()))
""")
    assert output == ["interrupted None", "None", "[1, 3]"]


def test_settles_an_interrupted_drop(run_program):
    output = run_program("""
with expect_interrupt():
    table.drop_table()
print(table.name in client.list_tables())
""")
    assert output == ["interrupted None", "False"]


def test_advances_a_writer_whose_interrupted_commit_is_published(run_program, totals):
    output = run_program("""
writer = table.open_writer("job")
with expect_interrupt():
    writer.upsert_rows(ROWS)
print(writer.next_sequence, writer.upsert_rows(ROWS * 2).is_duplicate, writer.upsert_rows(ROWS).is_duplicate)
""")
    assert output == ["interrupted None", "2 False False"]
    assert totals.get_row(1)["total"] == 4


def test_refuses_the_rows_of_an_interrupted_commit_without_a_source_position(run_program, totals):
    output = run_program("""
writer = table.open_writer("job")
with expect_interrupt():
    writer.upsert_rows(ROWS)
for _ in range(2):
    try:
        writer.upsert_rows(ROWS)
    except foldlake.InvalidArgumentError as error:
        print("resume_writer" in error.detail, table.get_row(1)["total"])
print(table.resume_writer("job").upsert_rows(ROWS).is_duplicate)
""")
    assert output == ["interrupted None", "True 1", "True 1", "False"]
    assert totals.get_row(1)["total"] == 2


@pytest.mark.parametrize(
    ("arguments", "expected_output", "expected_total"),
    [
        ('ROWS, source_position="b"', "False 4", 2),
        ('ROWS * 2, source_position="a"', "False 4", 3),
        ('ROWS, source_position="a"', "True 3", 1),
    ],
)
def test_continues_from_the_source_position_of_an_interrupted_commit(
    run_program, totals, arguments, expected_output, expected_total
):
    output = run_program(f"""
writer = table.resume_writer("job")
with expect_interrupt():
    writer.upsert_rows(ROWS, source_position="a")
print(writer.source_position)
print(writer.upsert_rows({arguments}).is_duplicate, writer.next_sequence)
""")
    assert output == ["interrupted None", "a", expected_output]
    assert totals.get_row(1)["total"] == expected_total


def test_accepts_only_a_repetition_after_a_second_interrupt(run_program, totals):
    output = run_program("""
writer = table.open_writer("job")
with expect_interrupt(signal_count=2):
    writer.upsert_rows(ROWS)
publish_abandoned_commit(writer)
for rows in (ROWS * 2, ROWS, ROWS):
    try:
        print(writer.upsert_rows(rows).is_duplicate)
    except foldlake.SequenceError as error:
        print(error.code)
""")
    assert output == ["interrupted COMMIT_UNKNOWN", "SEQUENCE_REUSED", "True", "False"]
    assert totals.get_row(1)["total"] == 2


def test_reports_an_unknown_outcome_after_the_retry_timeout(run_program, totals):
    output = run_program("""
writer = table.resume_writer("job")
table.pool.retry_timeout_seconds = 0
with expect_interrupt():
    writer.upsert_rows(ROWS, source_position="a")
table.pool.retry_timeout_seconds = 60
resume_gateway()
print(writer.source_position)
writer.upsert_rows(ROWS, source_position="a")
print(writer.next_sequence)
""")
    assert output == ["interrupted COMMIT_UNKNOWN", "None", "3"]
    assert totals.get_row(1)["total"] == 1


def test_repeats_no_interrupted_request_that_reached_no_gateway(run_program, cluster):
    output = run_program(f"""
from foldlake.gateways import GatewayPool
pool = GatewayPool(["grpc://127.0.0.1:{cluster.base_port + 9}"], 600, table.pool._connections._credentials)
threading.Timer(1, signal.pthread_kill, [threading.main_thread().ident, signal.SIGINT]).start()
try:
    pool.run_action("drop_table", {{"table": table.name}}, has_effect=True)
except KeyboardInterrupt as error:
    print("interrupted", error.__cause__)
""")
    assert output == ["interrupted None"]
