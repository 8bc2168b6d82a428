"""The division of a changelog among the owners of buckets, which are only a hint: any gateway serves."""

from __future__ import annotations

import itertools
import math
import threading
import time
from collections.abc import Sequence
from typing import NamedTuple

from foldlake.reference import TableReference

_REFRESH_INTERVAL_SECONDS = 2
# Bounds the connections of a reader. Any gateway serves the buckets of further owners.
_MAX_OWNER_COUNT = 64


class Assignment(NamedTuple):
    """The changelog files of one stream, by their first buckets (None for all), and its gateway (or any)."""

    endpoint: str | None
    first_buckets: tuple[int, ...] | None


class PartitionPlanner:
    """Divides the changelog files of a reader among the gateways of the nodes that write them."""

    def __init__(self, table: TableReference, selected_buckets: Sequence[int] | None, position: int) -> None:
        self._table = table
        self._selected_buckets = selected_buckets
        # The key None has the buckets for any gateway. Empty while a single stream is better.
        self._buckets_by_owner: dict[str | None, tuple[int, ...]] = {}
        self._next_refresh_time = 0.0
        self._refresh_owners(position)

    def plan_partitions(self, position: int) -> list[Assignment]:
        """Return assignments that include every file once, without waiting for the cluster."""
        if time.monotonic() >= self._next_refresh_time:
            self._next_refresh_time = math.inf
            threading.Thread(target=self._refresh_owners, args=(position,), name="foldlake-locate").start()
        groups: dict[str | None, tuple[int, ...]] = {}
        for owner, buckets in self._buckets_by_owner.items():
            endpoint = None if owner is None else self._table.pool.nodes.find_endpoint(owner)
            groups[endpoint] = groups.get(endpoint, ()) + buckets
        if not any(groups):
            return [Assignment(None, None)]
        return list(itertools.starmap(Assignment, groups.items()))

    def _refresh_owners(self, position: int) -> None:
        pool = self._table.pool
        if reply := pool.try_action("locate_buckets", self._table.encode_request(after_snapshot_id=position)):
            groups = self._group_buckets(reply["bucket_owners"] if reply["partitioned"] else [])
            pool.nodes.check_nodes(owner for owner in groups if owner is not None)
            self._buckets_by_owner = groups
        self._next_refresh_time = time.monotonic() + _REFRESH_INTERVAL_SECONDS

    def _group_buckets(self, owners: Sequence[str]) -> dict[str | None, tuple[int, ...]]:
        """Give the buckets of an owner without selected ones to another, since owners can change."""
        selected = range(len(owners)) if self._selected_buckets is None else set(self._selected_buckets)
        needed = list(dict.fromkeys(owner for bucket, owner in enumerate(owners) if bucket in selected))
        keys = {owner: owner if index < _MAX_OWNER_COUNT else None for index, owner in enumerate(needed)}
        groups: dict[str | None, list[int]] = {}
        for bucket, owner in enumerate(owners if needed else []):
            groups.setdefault(keys.get(owner, needed[0]), []).append(bucket)
        return {owner: tuple(buckets) for owner, buckets in groups.items()}
