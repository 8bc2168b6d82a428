"""The requests that `table rename` sends after its rename has taken effect."""

import json
import subprocess

from conftest import PROJECT_ROOT
from pyarrow import flight


class RecordingGateway(flight.FlightServerBase):
    """Forwards actions and records their types."""

    def __init__(self, connection):
        super().__init__("grpc://127.0.0.1:0")
        self.connection = connection
        self.action_types = []

    def do_action(self, context, action):
        if action.type == "describe_cluster":
            return [b'{"nodes": []}']
        self.action_types.append(action.type)
        return list(self.connection.do_action(action))


def test_sends_no_request_outside_the_shutdown_guard(table):
    """A signal during a second `describe_table` would end the command without any output."""
    new_name = f"{table.name}_renamed"
    with RecordingGateway(table.pool.get_connection()[1]) as gateway:
        options = ["--format", "json", "--endpoint", f"grpc://127.0.0.1:{gateway.port}"]
        output = subprocess.check_output(
            [PROJECT_ROOT / "bin/foldlake", "table", "rename", table.name, new_name, *options]
        )
    assert json.loads(output)["table"] == new_name
    assert gateway.action_types[gateway.action_types.index("rename_table") :].count("describe_table") == 1
