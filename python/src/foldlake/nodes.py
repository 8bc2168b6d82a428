"""Discovers the gateway of each node, for failover and for streams that are best read on one node."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Protocol

from foldlake.calls import start_thread

_DISCOVERY_INTERVAL_SECONDS = 30
_DISCOVERY_RETRY_SECONDS = 2


class _Gateways(Protocol):
    def add_endpoints(self, endpoints: Sequence[str]) -> None: ...

    def try_action(self, name: str, body: bytes, endpoint: str | None = None) -> dict[str, Any] | None: ...


class NodeDirectory:
    """The endpoint of each node, and whether this client can use it. Thread-safe."""

    def __init__(self, pool: _Gateways) -> None:
        self._pool = pool
        self._endpoints_by_node_id: dict[str, str] = {}
        self._next_discovery_time = math.inf
        # An endpoint is absent until its first health check or failure.
        self._health_by_endpoint: dict[str, bool] = {}

    def update_nodes(self, cluster: Mapping[str, Any]) -> None:
        """Apply a reply of `describe_cluster`."""
        self._next_discovery_time = time.monotonic() + _DISCOVERY_INTERVAL_SECONDS
        endpoints = {node["id"]: node["endpoint"] for node in cluster["nodes"] if node.get("endpoint")}
        self._endpoints_by_node_id = endpoints
        self._pool.add_endpoints(list(endpoints.values()))

    def start_discovery_if_due(self) -> None:
        """Refresh the endpoints in the background, so that a silent gateway delays no request."""
        if time.monotonic() >= self._next_discovery_time:
            self._next_discovery_time = time.monotonic() + _DISCOVERY_RETRY_SECONDS
            start_thread(
                threading.Thread(target=self._discover_nodes, name="foldlake-discovery", daemon=False)
            )

    def find_endpoint(self, node_id: str) -> str | None:
        """Return the endpoint of a node, if that has passed a health check since its last failure."""
        endpoint = self._endpoints_by_node_id.get(node_id)
        return endpoint if endpoint is not None and self._health_by_endpoint.get(endpoint) else None

    def is_suspected(self, endpoint: str, health: Mapping[str, Any]) -> bool:
        """Return whether a reply of `check_health` lists an endpoint's node as suspected."""
        return endpoint in map(self._endpoints_by_node_id.get, health.get("suspected_nodes") or [])

    def record_failure(self, endpoint: str) -> None:
        self._health_by_endpoint[endpoint] = False

    def check_nodes(self, node_ids: Iterable[str]) -> None:
        """Check the nodes that are not known to be healthy, in parallel.

        Only the first check of a node is awaited, so an unreachable one delays a client once.
        """
        self.start_discovery_if_due()
        first_checks = []
        for endpoint in map(self._endpoints_by_node_id.get, node_ids):
            is_healthy = endpoint is None or self._health_by_endpoint.get(endpoint)
            if not is_healthy:
                check = threading.Thread(
                    target=self._check_health, args=(endpoint,), name="foldlake-health", daemon=False
                )
                check.start()
                if is_healthy is None:
                    first_checks.append(check)
        for check in first_checks:
            check.join()

    def _discover_nodes(self) -> None:
        if cluster := self._pool.try_action("describe_cluster", b"{}"):
            self.update_nodes(cluster)

    def _check_health(self, endpoint: str) -> None:
        reply = self._pool.try_action("check_health", b"{}", endpoint)
        self._health_by_endpoint[endpoint] = reply is not None and reply["connected"]
