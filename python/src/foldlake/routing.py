"""Sends changelog streams and lookups to the owners of buckets, which are only a hint: any gateway serves."""

from __future__ import annotations

import itertools
import math
import threading
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, NamedTuple

import pyarrow as pa

from foldlake.buckets import find_bucket

if TYPE_CHECKING:
    from foldlake.table import Table

_REFRESH_INTERVAL_SECONDS = 2
# Bounds the connections for one table. Any gateway serves the buckets of further owners.
_MAX_OWNER_COUNT = 64


class _PeriodicRefresh:
    """Runs a refresh in the background while its result is in use, the first after one interval."""

    def __init__(self) -> None:
        self._due_time = time.monotonic() + _REFRESH_INTERVAL_SECONDS

    def start_if_due(self, refresh: Callable[[], None]) -> None:
        def run_refresh() -> None:
            refresh()
            self._due_time = time.monotonic() + _REFRESH_INTERVAL_SECONDS

        if time.monotonic() >= self._due_time:
            self._due_time = math.inf
            threading.Thread(target=run_refresh, name="foldlake-locate").start()


class LookupRouter:
    """Finds the gateway on the owner of a key. Thread-safe."""

    def __init__(self, table: Table) -> None:
        self._table = table
        self._owners: list[str] = []
        self._refresh = _PeriodicRefresh()

    def find_endpoint(self, keys: pa.RecordBatch, key_schema: pa.Schema) -> str | None:
        """Return None for any gateway. Several keys need one snapshot of several owners."""
        if len(keys) != 1:
            return None
        self._refresh.start_if_due(self._refresh_owners)
        owners = self._owners
        bucket = find_bucket(keys, key_schema, len(owners)) if owners else None
        return None if bucket is None else self._table.pool.nodes.find_endpoint(owners[bucket])

    def _refresh_owners(self) -> None:
        if reply := self._table.pool.try_action("locate_buckets", self._table.encode_request()):
            self._owners = reply["bucket_owners"]
            self._table.pool.nodes.check_nodes(list(dict.fromkeys(self._owners))[:_MAX_OWNER_COUNT])


class Assignment(NamedTuple):
    """The changelog files of one stream, by their first buckets (None for all), and its gateway (or any)."""

    endpoint: str | None
    first_buckets: tuple[int, ...] | None


class PartitionPlanner:
    """Divides the changelog files of a reader among the gateways of the nodes that write them."""

    def __init__(self, table: Table, selected_buckets: Sequence[int] | None, position: int) -> None:
        self._table = table
        self._selected_buckets = selected_buckets
        # The key None has the buckets for any gateway. Empty while a single stream is better.
        self._buckets_by_owner: dict[str | None, tuple[int, ...]] = {}
        self._refresh_owners(position)
        self._refresh = _PeriodicRefresh()

    def plan_partitions(self, position: int) -> list[Assignment]:
        """Return assignments that include every file once, without waiting for the cluster."""
        self._refresh.start_if_due(lambda: self._refresh_owners(position))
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

    def _group_buckets(self, owners: Sequence[str]) -> dict[str | None, tuple[int, ...]]:
        """Give the buckets of an owner without selected ones to another, since owners can change."""
        selected = range(len(owners)) if self._selected_buckets is None else set(self._selected_buckets)
        needed = list(dict.fromkeys(owner for bucket, owner in enumerate(owners) if bucket in selected))
        keys = {owner: owner if index < _MAX_OWNER_COUNT else None for index, owner in enumerate(needed)}
        groups: dict[str | None, list[int]] = {}
        for bucket, owner in enumerate(owners if needed else []):
            groups.setdefault(keys.get(owner, needed[0]), []).append(bucket)
        return {owner: tuple(buckets) for owner, buckets in groups.items()}
