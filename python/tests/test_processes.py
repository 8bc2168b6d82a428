"""Forks, closes and exits, each in an interpreter of its own."""

import os
import subprocess
import sys
import uuid

import numpy as np
import pytest
from conftest import PROJECT_ROOT

PREAMBLE = """
import multiprocessing, signal, sys, foldlake
client = foldlake.connect(sys.argv[1])
table = client.open_table(sys.argv[2])
ROWS = [{"id": 1, "total": 1}]

def run_children(commit_rows):
    def run_child():
        signal.alarm(60)
        try:
            commit_rows()
        except foldlake.FoldlakeError as error:
            print(error, flush=True)

    children = [multiprocessing.get_context("fork").Process(target=run_child) for _ in range(3)]
    for child in children:
        child.start()
    for child in children:
        child.join()
        assert child.exitcode == 0
"""


@pytest.fixture
def totals(client):
    options = {"merge_rule": "aggregation", "aggregate.total": "sum"}
    return client.create_table(f"totals_{uuid.uuid4().hex}", {"id": [0], "total": [0]}, "id", options=options)


@pytest.fixture
def run_program(cluster, totals):
    def run(program):
        command = [sys.executable, "-c", PREAMBLE + program, cluster.get_node(0)["endpoint"], totals.name]
        environment = {**os.environ, "PYTHONPATH": str(PROJECT_ROOT / "python/src")}
        return subprocess.check_output(command, env=environment, text=True, timeout=90)

    return run


@pytest.mark.parametrize("preparation", ["", "client.close()"])
def test_applies_the_commit_of_each_forked_process(run_program, totals, preparation):
    output = run_program(f"""
table.upsert_rows(ROWS)
assert len(table.scan_rows().to_arrow()) == len(next(iter(table.read_changes(0))).rows) == 1
try:
    table.upsert_rows([{{"id": "text"}}])
except foldlake.InvalidArgumentError as error:
    retained_error = error
{preparation}
run_children(lambda: table.upsert_rows(ROWS))
table.upsert_rows(ROWS)
""")
    assert (output, totals.get_row(1)["total"]) == ("", 5)


def test_refuses_a_named_writer_in_a_forked_process(run_program, totals):
    output = run_program("""
writer = table.open_writer("job")
run_children(lambda: writer.upsert_rows(ROWS))
writer.upsert_rows(ROWS)
""")
    assert (output.count("writer_id=job was opened before a fork"), totals.get_row(1)["total"]) == (3, 1)


def test_refuses_calls_in_a_process_that_was_forked_during_a_stream(run_program):
    output = run_program("""
table.upsert_rows(ROWS)
stream = iter(table.read_changes(0))
next(stream)
run_children(lambda: foldlake.connect(sys.argv[1]))
table.upsert_rows(ROWS)
next(stream)
""")
    assert output.count("use the start method spawn") == 3


def test_closes_a_connection_only_after_its_calls(run_program):
    output = run_program("""
def close_and_call(connection):
    client.close()
    return list(connection.do_action(("list_tables", b"{}")))

table.pool.retry_timeout_seconds = 0
print(len(table.pool.run_request(close_and_call)))
""")
    assert output == "1\n"


def test_exits_while_pyarrow_reads_ahead_of_a_duckdb_limit(run_program, totals):
    totals.upsert_rows({"id": np.arange(1_000_000), "total": np.ones(1_000_000, np.int64)})
    output = run_program("""
import duckdb
scan = table.scan_rows()
print(duckdb.sql("SELECT total FROM scan LIMIT 1").fetchall())
""")
    assert output == "[(1,)]\n"


def test_commits_from_a_finalizer_at_exit(run_program, totals):
    run_program("""
import pyarrow

class Buffer:
    rows = pyarrow.Table.from_pylist(ROWS)

    def __del__(self):
        table.upsert_rows(self.rows)

table.upsert_rows(ROWS)
buffer = Buffer()
""")
    assert totals.get_row(1)["total"] == 2


def test_publishes_no_interrupted_commit(run_program, totals):
    output = run_program("""
import threading, time

def split_batches(rows):
    global sender
    sender = threading.current_thread()
    yield from rows.to_batches()
    signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
    time.sleep(5)

foldlake.writer.split_batches = split_batches
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    table.upsert_rows(ROWS)
except KeyboardInterrupt:
    sender.join()
    print("interrupted")
run_children(lambda: table.get_row(1))
""")
    assert (output, totals.get_row(1)) == ("interrupted\n", None)


def test_raises_an_interrupt_only_after_a_sent_request_has_ended(run_program):
    output = run_program("""
import threading, time

def send_request(_):
    time.sleep(0.2)
    signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
    time.sleep(1)
    print("ended", flush=True)

signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    table.pool.run_request(send_request, has_effect=True)
except KeyboardInterrupt:
    print("interrupted")
""")
    assert output == "ended\ninterrupted\n"


def test_forks_during_a_health_check(run_program, totals):
    output = run_program("""
import socket, threading
server = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=table.pool.check_health, args=[f"grpc://127.0.0.1:{server.getsockname()[1]}"]).start()
connection = server.accept()[0]
server.close()
threading.Timer(0.5, connection.close).start()
run_children(lambda: table.upsert_rows(ROWS))
""")
    assert output == ""
    assert totals.get_row(1)["total"] == 3


def test_settles_an_interrupted_commit_whose_reply_is_lost(run_program):
    output = run_program("""
run_attempt = table.pool.run_attempt
results = []

def lose_first_reply(*arguments):
    results.append(run_attempt(*arguments))
    if len(results) == 1:
        raise KeyboardInterrupt
    return results[-1]

table.pool.run_attempt = lose_first_reply
try:
    table.upsert_rows(ROWS)
except KeyboardInterrupt:
    print([int(result.snapshot_id) for result in results])
""")
    assert output == "[1, 1]\n"
