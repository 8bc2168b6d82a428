"""Where the commits of a table go best. It is only a hint: any gateway serves any request."""

from __future__ import annotations

import random
import sys
import threading
import time
from collections.abc import Sequence

from foldlake.calls import start_thread
from foldlake.gateways import GatewayPool

_REFRESH_INTERVAL_SECONDS = 4


class TableLocator:
    """The last reply of `locate_buckets`. No method waits for the cluster. Thread-safe."""

    def __init__(self, pool: GatewayPool, request: bytes) -> None:
        self._pool = pool
        self._request = request
        self._seed = random.getrandbits(64)
        self._commit_nodes: Sequence[str] = ()
        self._next_refresh_time: float | None = None

    def find_commit_endpoint(self) -> str | None:
        """Return a healthy gateway of those that the cluster prefers for small commits, or None for any."""
        self._start_refresh_if_due()
        return next(filter(None, map(self._pool.nodes.find_endpoint, self._commit_nodes)), None)

    def _start_refresh_if_due(self) -> None:
        now = time.monotonic()
        if self._next_refresh_time is None:
            # A program that ends soon would gain nothing from further connections.
            self._next_refresh_time = now + _REFRESH_INTERVAL_SECONDS / 4
        elif now >= self._next_refresh_time and not sys.is_finalizing():
            self._next_refresh_time = now + _REFRESH_INTERVAL_SECONDS
            start_thread(
                threading.Thread(target=self._refresh_locations, name="foldlake-locate", daemon=False)
            )

    def _refresh_locations(self) -> None:
        reply = self._pool.try_action("locate_buckets", self._request)
        if reply is None:
            return
        # Rendezvous hashing keeps most writers on their gateway when the list changes.
        self._commit_nodes = sorted(
            reply["commit_gateways"], key=lambda node_id: hash(f"{self._seed}{node_id}")
        )
        self._pool.nodes.check_nodes(self._commit_nodes[:2])
