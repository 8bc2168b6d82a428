"""The lifetime of gRPC connections, which survive neither a `close` during a call nor a fork."""

from __future__ import annotations

import os
import threading
import time
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pyarrow as pa
from pyarrow import flight

from foldlake.credentials import Credentials
from foldlake.errors import InvalidArgumentError

LOCK = threading.RLock()
"""Guards the state that a forked child goes on to use. A fork holds it, so no other thread can."""

_CALL_ENDED = threading.Condition(LOCK)
_CHANNEL_OPTIONS = [
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 2000),
]
_GRPC_THREAD_NAMES = {b"event_engine\n", b"grpc_global_tim\n", b"grpc_shutdown\n", b"lifeguard\n"}
_FORK_TIMEOUT_SECONDS = 5


class _Connection:
    """A Flight client that is closed when its cache and all of its calls have released it."""

    def __init__(self, client: flight.FlightClient) -> None:
        self.client = client
        self.reference_count = 1

    def release_reference(self) -> None:
        with LOCK:
            self.reference_count -= 1
            if self.reference_count == 0 and not _FORK_GUARD.is_grpc_inherited:
                self.client.close()


class ConnectionCache:
    """The connections of one client. After `close`, calls finish, and new ones connect again. Thread-safe."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._connections: dict[tuple[str, int], _Connection] = {}
        with LOCK:
            _FORK_GUARD.caches.add(self)

    @contextmanager
    def use_connection(
        self, endpoint: str, ping_timeout_seconds: int, *, has_deadline: bool = False
    ) -> Iterator[flight.FlightClient]:
        """Keep a connection open for a call. A fork waits for a call that `has_deadline`."""
        _FORK_GUARD.check_process()
        key = (endpoint, ping_timeout_seconds)
        with LOCK:
            if key not in self._connections:
                self._connections[key] = self._open_connection(endpoint, ping_timeout_seconds)
            connection = self._connections[key]
            connection.reference_count += 1
            _FORK_GUARD.call_counts[has_deadline] += 1
        try:
            yield connection.client
        finally:
            with LOCK:
                _FORK_GUARD.call_counts[has_deadline] -= 1
                _CALL_ENDED.notify_all()
                connection.release_reference()

    def close(self) -> None:
        with LOCK:
            while self._connections and not _FORK_GUARD.is_grpc_inherited:
                self._connections.popitem()[1].release_reference()

    def _open_connection(self, endpoint: str, ping_timeout_seconds: int) -> _Connection:
        _FORK_GUARD.is_grpc_running = _FORK_GUARD.has_new_connections = True
        # The last of these is the timeout of connecting, which takes three round trips with TLS.
        timeout_names = [
            "grpc.keepalive_timeout_ms",
            "grpc.http2.ping_timeout_ms",
            "grpc.min_reconnect_backoff_ms",
        ]
        options = _CHANNEL_OPTIONS + [(name, 1000 * ping_timeout_seconds) for name in timeout_names]
        security_options = self._credentials.get_connection_options(endpoint)
        try:
            return _Connection(flight.connect(endpoint, generic_options=options, **security_options))
        except pa.ArrowException as error:
            raise InvalidArgumentError(f"endpoint={endpoint} is not like grpc[+tls]://host:port") from error


class _ForkGuard:
    """Stops gRPC before a fork. A child inherits its sockets but not its threads, so calls would hang."""

    def __init__(self) -> None:
        self.caches: weakref.WeakSet[ConnectionCache] = weakref.WeakSet()
        # The open calls, by whether they have a deadline.
        self.call_counts = {False: 0, True: 0}
        self.has_new_connections = False
        self.is_grpc_running = False
        self.is_grpc_inherited = False

    def check_process(self) -> None:
        if self.is_grpc_inherited:
            raise InvalidArgumentError(
                f"process_id={os.getpid()} was forked while its parent had a call, a stream or another"
                " gRPC client open, so it cannot use gRPC; use the start method spawn or forkserver"
            )

    def prepare_fork(self) -> None:
        LOCK.acquire()
        if not self.is_grpc_running or self.is_grpc_inherited or self.call_counts[False]:
            return
        if not _CALL_ENDED.wait_for(lambda: not any(self.call_counts.values()), _FORK_TIMEOUT_SECONDS):
            return
        for cache in list(self.caches):
            cache.close()
        # gRPC shuts down in the background after its last connection, and has no call that waits for that.
        # Another gRPC client keeps it running, which delays only the first of several forks.
        deadline = time.monotonic() + (_FORK_TIMEOUT_SECONDS if self.has_new_connections else 0)
        self.has_new_connections = False
        while _has_grpc_threads():
            if time.monotonic() >= deadline:
                return
            time.sleep(0.002)
        self.is_grpc_running = False

    def enter_child(self) -> None:
        self.is_grpc_inherited = self.is_grpc_running
        LOCK.release()


def _has_grpc_threads() -> bool:
    for path in Path("/proc/self/task").glob("*/comm"):
        # A thread can end after the listing.
        with suppress(OSError):
            if path.read_bytes() in _GRPC_THREAD_NAMES:
                return True
    return False


_FORK_GUARD = _ForkGuard()
if os.name == "posix":
    os.register_at_fork(
        before=_FORK_GUARD.prepare_fork, after_in_parent=LOCK.release, after_in_child=_FORK_GUARD.enter_child
    )
