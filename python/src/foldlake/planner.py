"""The division of a changelog among the owners of buckets, which are only a hint: any gateway serves."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Sequence
from typing import NamedTuple

from foldlake.calls import run_in_background, start_thread
from foldlake.reference import TableReference

_REFRESH_INTERVAL_SECONDS = 2
# A routing version does not tell whether a table has become too quiet for partitions.
_MAX_CONFIRMED_AGE_SECONDS = 30


class Assignment(NamedTuple):
    """The changelog files of one stream, by their first buckets (None for all), and its gateway (or any)."""

    endpoint: str | None
    first_buckets: tuple[int, ...] | None
    bucket_count: int | None = None


class PartitionPlanner:
    """Divides the changelog files of a reader among the gateways of the nodes that write them."""

    def __init__(self, table: TableReference, selected_buckets: Sequence[int] | None, position: int) -> None:
        self._table = table
        self._selected_buckets = selected_buckets
        # Empty while a single stream is better.
        self._buckets_by_owner: dict[str, tuple[int, ...]] = {}
        self._next_refresh_time = 0.0
        self._routing_version: int | None = None
        self._expiry_time = 0.0
        run_in_background([lambda: self._refresh_owners(position)])

    def plan_partitions(self, position: int, routing_version: int | None = None) -> list[Assignment]:
        """Return assignments that include every file once, without waiting for the cluster.

        `routing_version` is that of the last snapshot's marker.
        """
        is_confirmed = routing_version is not None and routing_version == self._routing_version
        if time.monotonic() >= max(self._next_refresh_time, self._expiry_time if is_confirmed else 0):
            self._next_refresh_time = math.inf
            start_thread(
                threading.Thread(target=self._refresh_owners, args=(position,), name="foldlake-locate")
            )
        groups: dict[str | None, tuple[int, ...]] = {}
        for owner, buckets in self._buckets_by_owner.items():
            endpoint = self._table.pool.nodes.find_endpoint(owner)
            groups[endpoint] = groups.get(endpoint, ()) + buckets
        if not any(groups):
            return [Assignment(None, None)]
        bucket_count = sum(map(len, groups.values()))
        return [Assignment(endpoint, buckets, bucket_count) for endpoint, buckets in groups.items()]

    def _refresh_owners(self, position: int) -> None:
        pool = self._table.pool
        request = self._table.encode_request(after_snapshot_id=position, current=True)
        if reply := pool.try_action("locate_buckets", request):
            groups = self._group_buckets(reply["bucket_owners"] if reply["partitioned"] else [])
            pool.nodes.check_nodes(groups)
            self._buckets_by_owner = groups
            self._routing_version = reply.get("routing_version")
            self._expiry_time = time.monotonic() + _MAX_CONFIRMED_AGE_SECONDS
        self._next_refresh_time = time.monotonic() + _REFRESH_INTERVAL_SECONDS

    def _group_buckets(self, owners: Sequence[str]) -> dict[str, tuple[int, ...]]:
        """Give the buckets of an owner without selected ones to another, since owners can change."""
        initial_count = self._table.bucket_count
        selected = range(initial_count) if self._selected_buckets is None else set(self._selected_buckets)
        split_factor = len(owners) // initial_count
        needed = list(
            dict.fromkeys(owner for bucket, owner in enumerate(owners) if bucket // split_factor in selected)
        )
        groups: dict[str, list[int]] = {owner: [] for owner in needed}
        for bucket, owner in enumerate(owners if needed else []):
            groups[owner if owner in groups else needed[0]].append(bucket)
        return {owner: tuple(buckets) for owner, buckets in groups.items()}
