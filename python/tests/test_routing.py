"""Commits go to the gateways that the cluster names, and to any other if those fail."""

import json
import time
from contextlib import ExitStack

import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake

TIMEOUT_SECONDS = 60
SCHEMA = pa.schema({"id": pa.int64()})


class RecordingGateway(flight.FlightServerBase):
    """Serves one table, whose commit gateway is n1, and counts its commits."""

    def __init__(self, nodes):
        super().__init__("grpc://127.0.0.1:0")
        self.endpoint = f"grpc://127.0.0.1:{self.port}"
        self.nodes = nodes
        self.commit_count = 0
        self.is_refusing = False
        nodes.append({"id": f"n{len(nodes)}", "endpoint": self.endpoint})

    def do_action(self, context, action):
        reply = {
            "nodes": self.nodes,
            "connected": not self.is_refusing,
            "table_id": "ab",
            "bucket_count": 2,
            "max_dropped_snapshot_id": 0,
            "schema_snapshot_id": 0,
            "columns": [{"name": "id", "field_id": 1}],
            "primary_key": ["id"],
            "options": {"merge_rule": "last_write"},
            "bucket_owners": ["n1", "n2"],
            "commit_gateways": ["n1"],
        }
        return [json.dumps(reply).encode()]

    def get_schema(self, context, descriptor):
        return flight.SchemaResult(SCHEMA)

    def do_put(self, context, descriptor, reader, writer):
        list(reader)
        if self.is_refusing:
            raise flight.FlightUnavailableError("TEMPORARILY_REFUSED: the gateway is stopping")
        self.commit_count += 1
        writer.write(pa.py_buffer(b'{"snapshot_id": 1, "commit_index": 0, "duplicate": false}'))


@pytest.fixture
def gateways():
    nodes = []
    with ExitStack() as stack:
        yield [stack.enter_context(RecordingGateway(nodes)) for _ in range(3)]


@pytest.fixture
def mock_table(gateways):
    with foldlake.connect(gateways[0].endpoint) as client:
        yield client.open_table("mock")


def repeat_until(action, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        action()


def test_sends_small_commits_to_a_commit_gateway(gateways, mock_table):
    repeat_until(lambda: mock_table.upsert_rows({"id": [1]}), lambda: gateways[1].commit_count)
    gateways[0].commit_count = gateways[1].commit_count = 0

    mock_table.upsert_rows({"id": [1]})
    assert [gateway.commit_count for gateway in gateways] == [0, 1, 0]

    mock_table.upsert_rows({"id": list(range(200_000))})
    assert [gateway.commit_count for gateway in gateways] == [1, 1, 0]

    gateways[1].is_refusing = True
    mock_table.upsert_rows({"id": [1]})
    assert [gateway.commit_count for gateway in gateways] == [2, 1, 0]
