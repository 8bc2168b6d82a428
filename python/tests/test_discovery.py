"""A client learns of gateways that were added after it connected."""

import json
import time

from pyarrow import flight

import foldlake

TIMEOUT_SECONDS = 60


class ListingGateway(flight.FlightServerBase):
    """Answers every action with the current nodes and its own endpoint."""

    def __init__(self, nodes):
        super().__init__("grpc://127.0.0.1:0")
        self.endpoint = f"grpc://127.0.0.1:{self.port}"
        self.nodes = nodes
        nodes.append({"id": f"n{len(nodes)}", "endpoint": self.endpoint})

    def do_action(self, context, action):
        return [json.dumps({"nodes": self.nodes, "connected": True, "endpoint": self.endpoint}).encode()]


def test_client_without_streams_fails_over_to_an_added_gateway(monkeypatch):
    monkeypatch.setattr("foldlake.nodes._DISCOVERY_INTERVAL_SECONDS", 0)
    nodes = []
    with ListingGateway(nodes) as first:
        client = foldlake.connect(first.endpoint)
        pool = client._pool
        added = ListingGateway(nodes)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while added.endpoint not in pool.list_endpoints():
            assert time.monotonic() < deadline
            pool.run_action("set_consumer", {}, has_effect=True)

    with added, client:
        assert pool.run_action("set_consumer", {}, has_effect=True)["endpoint"] == added.endpoint
