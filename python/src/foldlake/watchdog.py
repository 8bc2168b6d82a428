"""Ends the calls of a gateway that is silent or cut off from the cluster, if another is healthy."""

from __future__ import annotations

import random
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Protocol, TypeVar

from foldlake.calls import BackgroundCall, cancel_on_abandonment, start_thread
from foldlake.clock import RunningClock
from foldlake.connections import LOCK
from foldlake.mutation import Mutation
from foldlake.nodes import NodeDirectory

Result = TypeVar("Result")

_POLL_INTERVAL_SECONDS = 0.1
# A call that has waited this long causes a health check, and so does each such interval after it.
_SILENCE_SECONDS = 0.3
# The unanswered checks that end the calls of a node that still sends heartbeats. Such a node is probably
# overloaded, which new connections would increase, so each time doubles the count.
_MIN_UNANSWERED_COUNT = 2
_MAX_UNANSWERED_COUNT = 8


class _Gateways(Protocol):
    nodes: NodeDirectory
    clock: RunningClock

    def list_endpoints(self) -> list[str]: ...

    def check_health(self, endpoint: str) -> dict[str, Any] | None: ...

    def leave_endpoint(self, endpoint: str, successor: str | None = None) -> None: ...


@dataclass(frozen=True, eq=False)
class _Wait:
    start_time: float
    cancel_call: Callable[[], None]


class Watchdog:
    """A gateway that passes its health checks keeps its calls, however long they take. Thread-safe."""

    def __init__(self, pool: _Gateways) -> None:
        self._pool = pool
        self._monitors: dict[str, _Monitor] = {}

    @contextmanager
    def watch_call(self, endpoint: str, cancel_call: Callable[[], None]) -> Iterator[None]:
        """Call `cancel_call`, on another thread, if the gateway fails while the body waits for it."""
        # A finalizing interpreter starts no thread, but a `__del__` can still commit or read.
        if sys.is_finalizing():
            yield
            return
        self._pool.nodes.start_discovery_if_due()
        wait = _Wait(time.monotonic(), cancel_call)
        monitor = None
        try:
            with LOCK:
                monitor = self._get_monitor(endpoint)
                monitor.waits.add(wait)
            yield
        finally:
            if monitor is not None:
                with LOCK:
                    monitor.waits.discard(wait)
                    monitor.last_reply_time = time.monotonic()

    def _get_monitor(self, endpoint: str) -> _Monitor:
        monitor = self._monitors.get(endpoint)
        # The thread of a monitor that a fork has copied is not alive.
        if monitor is None or monitor.is_stopped or not monitor.is_alive():
            monitor = self._monitors[endpoint] = _Monitor(self._pool, endpoint)
            start_thread(monitor)
        return monitor

    def run_call(self, endpoint: str, call: Callable[[], Result], mutation: Mutation | None) -> Result:
        """Run a call on a thread of its own, and abandon it after an interrupt or its gateway's failure.

        The first exception such as KeyboardInterrupt is recorded in `mutation`, and the wait continues.
        """
        attempt = BackgroundCall(call)
        try:
            with (
                cancel_on_abandonment(attempt.abandon_call),
                self.watch_call(
                    endpoint, lambda: attempt.abandon_call(ConnectionError("it failed a health check"))
                ),
            ):
                try:
                    attempt.start_call("foldlake-call")
                    attempt.wait_for_outcome()
                except BaseException as error:
                    if mutation is None or not attempt.is_started:
                        raise
                    mutation.record_interrupt(error)
                return attempt.get_result()
        except BaseException:
            is_cancellable = bool(attempt.cancellations)
            attempt.abandon_call()
            # A thread that returns from pyarrow while the interpreter finalizes can abort the process.
            if is_cancellable:
                attempt.wait_for_end()
            raise


class _Monitor(threading.Thread):
    """Checks one gateway for as long as calls wait for it."""

    def __init__(self, pool: _Gateways, endpoint: str) -> None:
        super().__init__(name="foldlake-watchdog", daemon=True)
        self.waits: set[_Wait] = set()
        self.last_reply_time = time.monotonic()
        self.is_stopped = False
        self._pool = pool
        self._endpoint = endpoint
        self._unanswered_count = 0
        self._max_unanswered_count = _MIN_UNANSWERED_COUNT
        self._alternative_index = random.randrange(1 << 16)

    def run(self) -> None:
        check_time = 0.0
        while True:
            time.sleep(_POLL_INTERVAL_SECONDS)
            self._pool.clock.read_seconds()
            now = time.monotonic()
            with LOCK:
                if not self.waits and now - self.last_reply_time > _SILENCE_SECONDS:
                    self.is_stopped = True
                    return
                start_time = min((wait.start_time for wait in self.waits), default=now)
            if now - max(start_time, check_time) >= _SILENCE_SECONDS:
                check_time = now
                self._pool.nodes.start_discovery_if_due()
                if successor := self._find_successor():
                    self._pool.leave_endpoint(self._endpoint, successor)
                    self._cancel_calls()

    def _find_successor(self) -> str | None:
        """Return a healthy gateway if this one has failed."""
        start_time = time.monotonic()
        health = self._pool.check_health(self._endpoint)
        self._pool.clock.read_seconds()
        is_silent = health is None and self.last_reply_time < start_time
        self._unanswered_count = self._unanswered_count + 1 if is_silent else 0
        alternatives = [endpoint for endpoint in self._pool.list_endpoints() if endpoint != self._endpoint]
        if not alternatives or (health is not None and health.get("connected", True)):
            return None
        alternative = alternatives[self._alternative_index % len(alternatives)]
        report = self._pool.check_health(alternative)
        if not report or not report["connected"]:
            self._alternative_index += 1
            return None
        if health is not None or self._pool.nodes.is_suspected(self._endpoint, report):
            return alternative
        if self._unanswered_count < self._max_unanswered_count:
            return None
        self._max_unanswered_count = min(2 * self._max_unanswered_count, _MAX_UNANSWERED_COUNT)
        return alternative

    def _cancel_calls(self) -> None:
        with LOCK:
            while self.waits:
                self.waits.pop().cancel_call()
