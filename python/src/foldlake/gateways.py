"""Connections to the gateways of a cluster, and retries through them."""

from __future__ import annotations

import base64
import datetime
import decimal
import json
import math
import random
import re
import time
import traceback
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError
from contextlib import AbstractContextManager
from typing import Any, TypeVar

import pyarrow as pa
from pyarrow import flight

from foldlake.calls import check_abandonment
from foldlake.clock import RunningClock
from foldlake.connections import LOCK, ConnectionCache
from foldlake.credentials import Credentials
from foldlake.errors import (
    CommitUnknownError,
    FoldlakeError,
    InvalidArgumentError,
    TemporarilyRefusedError,
    UnauthenticatedError,
    parse_error,
)
from foldlake.mutation import Mutation
from foldlake.nodes import NodeDirectory
from foldlake.watchdog import Watchdog

Result = TypeVar("Result")

# pyarrow raises a plain OSError from the calls that do not use its Flight exceptions, such as get_schema.
CALL_ERRORS = (pa.ArrowException, OSError)

# A ping waits behind the data of its connection, so a request that fails by one is repeated with more time.
_PING_TIMEOUTS_SECONDS = (10, 40, 160, 640)
MAX_PING_TIMEOUT_SECONDS = _PING_TIMEOUTS_SECONDS[-1]
_PING_TIMEOUT_PATTERN = re.compile(r"(ping|keepalive watchdog) timeout")
# This also gives health checks a connection of their own, on which they wait behind no data.
_HEALTH_PING_TIMEOUT_SECONDS = 2
_HINT_OPTIONS = flight.FlightCallOptions(timeout=1)
_FIRST_RETRY_DELAY_SECONDS = 0.02
_MAX_RETRY_DELAY_SECONDS = 0.5


def encode_request(fields: dict[str, Any]) -> bytes:
    return json.dumps(_convert_to_json(fields)).encode()


def _convert_to_json(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: _convert_to_json(item) for name, item in value.items() if item is not None}
    if isinstance(value, list | tuple | set | frozenset | range):
        return [_convert_to_json(item) for item in value]
    if isinstance(value, datetime.date | datetime.time):
        return value.isoformat()
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, decimal.Decimal | uuid.UUID):
        return str(value)
    if isinstance(value, float) and not math.isfinite(value):
        return json.dumps(value)
    if value is None or isinstance(value, str | int | float):
        return value
    if hasattr(value, "tolist"):
        return _convert_to_json(value.tolist())
    raise InvalidArgumentError(f"value={value!r} of type={type(value).__name__} cannot be sent in a request")


def is_ping_timeout(cause: Exception) -> bool:
    return _PING_TIMEOUT_PATTERN.search(str(cause)) is not None


def _is_untrusted(cause: Exception) -> bool:
    return "certificate verify failed" in str(cause).lower().replace("_", " ")


class GatewayPool:
    """The gateways of one cluster. Requests go to one of them until it fails. Thread-safe."""

    def __init__(
        self, endpoints: Sequence[str], retry_timeout_seconds: float, credentials: Credentials
    ) -> None:
        self.retry_timeout_seconds = retry_timeout_seconds
        self._endpoints = list(endpoints)
        self._connections = ConnectionCache(credentials)
        self._index = 0
        self.clock = RunningClock()
        self.nodes = NodeDirectory(self)
        self.watchdog = Watchdog(self)

    def add_endpoints(self, endpoints: Sequence[str]) -> None:
        with LOCK:
            new_endpoints = sorted(set(endpoints) - set(self._endpoints))
            self._endpoints += random.sample(new_endpoints, len(new_endpoints))

    def list_endpoints(self) -> list[str]:
        return list(self._endpoints)

    def get_endpoint(self) -> str:
        return self._endpoints[self._index]

    def get_connection(self, endpoint: str | None = None) -> tuple[str, flight.FlightClient]:
        """Return an endpoint, by default the current one, and its connection, which a fork closes."""
        endpoint = endpoint or self.get_endpoint()
        with self.use_connection(endpoint) as connection:
            return endpoint, connection

    def use_connection(
        self, endpoint: str, ping_timeout_seconds: int = _PING_TIMEOUTS_SECONDS[0]
    ) -> AbstractContextManager[flight.FlightClient]:
        return self._connections.use_connection(endpoint, ping_timeout_seconds)

    def leave_endpoint(self, endpoint: str, successor: str | None = None) -> None:
        with LOCK:
            if self._endpoints[self._index] == endpoint:
                next_index = self._endpoints.index(successor) if successor else self._index + 1
                self._index = next_index % len(self._endpoints)

    def run_request(
        self,
        request: Callable[[flight.FlightClient], Result],
        *,
        has_effect: bool = False,
        first_endpoint: str | None = None,
    ) -> Result:
        """Run `request` until it succeeds. One that `has_effect` must be safe to repeat."""
        if not has_effect:
            return self._repeat_request(request, RetryPolicy(self), None, first_endpoint)
        mutation = Mutation()

        def send_request(connection: flight.FlightClient) -> Result:
            mutation.record_sending()
            return request(connection)

        return self.run_mutation(send_request, mutation, first_endpoint)

    def run_mutation(
        self,
        request: Callable[[flight.FlightClient], Result],
        mutation: Mutation,
        first_endpoint: str | None = None,
    ) -> Result:
        """Run a request with an effect, which calls `mutation.record_sending` and is safe to repeat.

        A paused gateway could apply an unanswered attempt after the caller's next request, unless it is a
        duplicate by then. So an exception such as KeyboardInterrupt is raised only once a sent request has
        an outcome. After a second one or the retry timeout, its `__cause__` is a `CommitUnknownError`.
        """
        retry = RetryPolicy(self, has_effect=True)
        try:
            try:
                result = self._repeat_request(request, retry, mutation, first_endpoint)
            except FoldlakeError:
                raise
            except BaseException as error:
                mutation.record_interrupt(error)
                mutation.check_interrupt()
                retry.is_outcome_unknown = True
                result = self._repeat_request(request, retry, mutation)
        except BaseException as error:
            if mutation.interrupt is None:
                raise
            if not isinstance(error, FoldlakeError | CancelledError):
                mutation.interrupt = error
        if mutation.interrupt is None:
            return result
        if mutation.is_outcome_unknown():
            raise mutation.interrupt from CommitUnknownError("the interrupted request can still take effect")
        raise mutation.interrupt

    def _repeat_request(
        self,
        request: Callable[[flight.FlightClient], Result],
        retry: RetryPolicy,
        mutation: Mutation | None,
        first_endpoint: str | None = None,
    ) -> Result:
        while True:
            endpoint = first_endpoint or self.get_endpoint()
            try:
                result = self.run_attempt(endpoint, retry.get_ping_timeout_seconds(), request, mutation)
            except CALL_ERRORS as error:
                if first_endpoint is not None and (
                    (parsed := parse_error(str(error))) is None or parsed.is_retryable
                ):
                    self.nodes.record_failure(first_endpoint)
                first_endpoint = None
                if mutation is not None:
                    retry.record_outcome(error)
                    if not retry.is_outcome_unknown:
                        mutation.sent_count = 0
                    mutation.check_interrupt()
                retry.wait_for_retry(endpoint, error)
            else:
                if mutation is not None:
                    mutation.is_applied = True
                return result

    def run_attempt(
        self,
        endpoint: str,
        ping_timeout_seconds: int,
        request: Callable[[flight.FlightClient], Result],
        mutation: Mutation | None = None,
    ) -> Result:
        """Run `request` once, and abandon it if its gateway fails."""

        def send_request() -> Result:
            with self.use_connection(endpoint, ping_timeout_seconds) as connection:
                return request(connection)

        return self.watchdog.run_call(endpoint, send_request, mutation)

    def run_action(self, name: str, fields: dict[str, Any], *, has_effect: bool = False) -> dict[str, Any]:
        action = flight.Action(name, encode_request(fields))
        results = self.run_request(
            lambda connection: list(connection.do_action(action)), has_effect=has_effect
        )
        reply: dict[str, Any] = json.loads(results[0].body.to_pybytes())
        return reply

    def try_action(self, name: str, body: bytes, endpoint: str | None = None) -> dict[str, Any] | None:
        """Run an action whose reply is only a hint, once and with a timeout. Return None after a failure."""
        try:
            return self._request_hint(name, body, endpoint or self.get_endpoint(), _PING_TIMEOUTS_SECONDS[0])
        except (*CALL_ERRORS, InvalidArgumentError):
            return None

    def check_health(self, endpoint: str) -> dict[str, Any] | None:
        """Return the reply of `check_health`, which is empty for a refusal, or None if there was none."""
        try:
            return self._request_hint("check_health", b"{}", endpoint, _HEALTH_PING_TIMEOUT_SECONDS)
        except InvalidArgumentError:
            return None
        except CALL_ERRORS as error:
            return None if parse_error(str(error)) is None else {}

    def close(self) -> None:
        self._connections.close()

    def _request_hint(
        self, name: str, body: bytes, endpoint: str, ping_timeout_seconds: int
    ) -> dict[str, Any]:
        with self._connections.use_connection(
            endpoint, ping_timeout_seconds, has_deadline=True
        ) as connection:
            results = list(connection.do_action(flight.Action(name, body), _HINT_OPTIONS))
        reply: dict[str, Any] = json.loads(results[0].body.to_pybytes())
        return reply


class RetryPolicy:
    """Decides whether and when one request is repeated. An unknown outcome is never reported as a refusal."""

    def __init__(self, pool: GatewayPool, *, has_effect: bool = False) -> None:
        self._pool = pool
        self._has_effect = has_effect
        self.is_outcome_unknown = False
        self._deadline: float | None = None
        self._delay_seconds = _FIRST_RETRY_DELAY_SECONDS
        self._ping_timeout_index = 0

    def get_ping_timeout_seconds(self) -> int:
        return _PING_TIMEOUTS_SECONDS[self._ping_timeout_index]

    def record_progress(self) -> None:
        """Count the retry timeout from the next failure."""
        self._deadline = None
        self._delay_seconds = _FIRST_RETRY_DELAY_SECONDS

    def record_outcome(self, cause: Exception) -> None:
        """Set `is_outcome_unknown` if the attempt that failed with `cause` can take effect."""
        error = parse_error(str(cause))
        was_sent = "failed to connect to all addresses" not in str(cause) and not _is_untrusted(cause)
        if self._has_effect and (was_sent if error is None else isinstance(error, CommitUnknownError)):
            self.is_outcome_unknown = True

    def wait_for_retry(self, endpoint: str, cause: Exception, *, can_be_slow: bool = True) -> None:
        """Return when the request should be repeated, or raise its typed error.

        Without `can_be_slow`, a ping timeout is taken for a lost connection, and the next one is as short.
        """
        # The frames of a failed attempt refer to its gRPC call, which would keep gRPC running across a fork.
        traceback.clear_frames(cause.__traceback__)
        check_abandonment()
        error = parse_error(str(cause))
        if error is None and _is_untrusted(cause):
            error = UnauthenticatedError(
                f"the certificate of endpoint={endpoint} is not trusted; "
                "set FOLDLAKE_CA_FILE to the cluster's ca.crt"
            )
        self.record_outcome(cause)
        if error is None:
            if is_ping_timeout(cause) and not can_be_slow:
                self.record_progress()
            elif is_ping_timeout(cause) and self._ping_timeout_index + 1 < len(_PING_TIMEOUTS_SECONDS):
                self._ping_timeout_index += 1
                self.record_progress()
            error = TemporarilyRefusedError(f"the gateway at endpoint={endpoint} did not answer: {cause}")
        now = self._pool.clock.read_seconds()
        if self._deadline is None:
            self._deadline = now + self._pool.retry_timeout_seconds
        if not error.is_retryable or now >= self._deadline:
            if self.is_outcome_unknown:
                raise CommitUnknownError(
                    f"an attempt may have taken effect; last failure: {error}"
                ) from cause
            raise error from None
        self._pool.leave_endpoint(endpoint)
        time.sleep(self._delay_seconds * random.uniform(0.5, 1))
        self._delay_seconds = min(2 * self._delay_seconds, _MAX_RETRY_DELAY_SECONDS)
