"""Commands that get a signal while a gateway has their request."""

import subprocess
import time

import pytest
from conftest import PROJECT_ROOT
from pyarrow import flight


class InterruptingGateway(flight.FlightServerBase):
    """Forwards actions, but terminates `process` at the first attempt of one, and loses that attempt."""

    def __init__(self, connection, action_type):
        super().__init__("grpc://127.0.0.1:0")
        self.connection = connection
        self.action_type = action_type
        self.attempt_count = 0
        self.process = None

    def do_action(self, context, action):
        if action.type == "describe_cluster":
            return [b'{"nodes": []}']
        if action.type == self.action_type:
            self.attempt_count += 1
            if self.attempt_count == 1:
                self.process.terminate()
                time.sleep(1)
                raise flight.FlightUnavailableError("the reply is lost")
        return list(self.connection.do_action(action))


@pytest.mark.parametrize(
    ("action_type", "command"),
    [
        ("restore_table", "restore {0} --snapshot-id 1"),
        ("alter_table", "table alter {0} --add-column extra:int64"),
        ("rename_table", "table rename {0} {0}_renamed"),
        ("drop_table", "table drop {0}"),
    ],
)
def test_exits_only_after_a_sent_request_has_an_outcome(table, action_type, command):
    table.upsert_rows([{"id": 1, "value": "a"}])
    with InterruptingGateway(table.pool.get_connection()[1], action_type) as gateway:
        arguments = [*command.format(table.name).split(), "--endpoint", f"grpc://127.0.0.1:{gateway.port}"]
        with subprocess.Popen(
            [PROJECT_ROOT / "bin/foldlake", *arguments], stderr=subprocess.PIPE, text=True
        ) as gateway.process:
            errors = gateway.process.communicate()[1]
    assert gateway.attempt_count == 2
    assert "Interrupted, but the request took effect" in errors
