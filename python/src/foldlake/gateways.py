"""Connections to the gateways of a cluster, and retries through them."""

from __future__ import annotations

import base64
import datetime
import decimal
import json
import math
import random
import threading
import time
import uuid
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import pyarrow as pa
from pyarrow import flight

from foldlake.credentials import Credentials
from foldlake.errors import (
    CommitUnknownError,
    InvalidArgumentError,
    TemporarilyRefusedError,
    UnauthenticatedError,
    parse_error,
)
from foldlake.nodes import NodeDirectory

Result = TypeVar("Result")

# pyarrow raises a plain OSError from the calls that do not use its Flight exceptions, such as get_schema.
CALL_ERRORS = (pa.ArrowException, OSError)

# Pings end the calls of a paused or unreachable gateway, however long a healthy one takes to answer them.
_CHANNEL_OPTIONS = [
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.min_reconnect_backoff_ms", 2000),
    ("grpc.max_reconnect_backoff_ms", 2000),
]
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


class GatewayPool:
    """The gateways of one cluster. Requests go to one of them until it fails. Thread-safe."""

    def __init__(
        self, endpoints: Sequence[str], retry_timeout_seconds: float, credentials: Credentials
    ) -> None:
        self._credentials = credentials
        self.retry_timeout_seconds = retry_timeout_seconds
        self._lock = threading.Lock()
        self._endpoints = list(endpoints)
        self._connections: dict[str, flight.FlightClient] = {}
        self._index = 0
        self.nodes = NodeDirectory(self)

    def add_endpoints(self, endpoints: Sequence[str]) -> None:
        with self._lock:
            new_endpoints = sorted(set(endpoints) - set(self._endpoints))
            self._endpoints += random.sample(new_endpoints, len(new_endpoints))

    def get_connection(self, endpoint: str | None = None) -> tuple[str, flight.FlightClient]:
        """Return an endpoint, by default the current one, and its connection."""
        with self._lock:
            endpoint = endpoint or self._endpoints[self._index]
            if endpoint not in self._connections:
                try:
                    self._connections[endpoint] = flight.connect(
                        endpoint,
                        generic_options=_CHANNEL_OPTIONS,
                        **self._credentials.get_connection_options(endpoint),
                    )
                except pa.ArrowException as error:
                    raise InvalidArgumentError(
                        f"endpoint={endpoint} is not like grpc[+tls]://host:port"
                    ) from error
            return endpoint, self._connections[endpoint]

    def leave_endpoint(self, endpoint: str) -> None:
        with self._lock:
            if self._endpoints[self._index] == endpoint:
                self._index = (self._index + 1) % len(self._endpoints)

    def run_request(
        self, request: Callable[[flight.FlightClient], Result], *, has_effect: bool = False
    ) -> Result:
        """Run `request` until it succeeds. One that `has_effect` must be safe to repeat."""
        retry = RetryPolicy(self, has_effect=has_effect)
        while True:
            endpoint, connection = self.get_connection()
            try:
                return request(connection)
            except CALL_ERRORS as error:
                retry.wait_for_retry(endpoint, error)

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
            results = list(
                self.get_connection(endpoint)[1].do_action(flight.Action(name, body), _HINT_OPTIONS)
            )
        except (*CALL_ERRORS, InvalidArgumentError):
            return None
        reply: dict[str, Any] = json.loads(results[0].body.to_pybytes())
        return reply

    def close(self) -> None:
        with self._lock:
            for connection in self._connections.values():
                connection.close()
            self._connections.clear()


class RetryPolicy:
    """Decides whether and when one request is repeated. An unknown outcome is never reported as a refusal."""

    def __init__(self, pool: GatewayPool, *, has_effect: bool = False) -> None:
        self._pool = pool
        self._has_effect = has_effect
        self._is_outcome_unknown = False
        self._deadline: float | None = None
        self._delay_seconds = _FIRST_RETRY_DELAY_SECONDS

    def wait_for_retry(self, endpoint: str, cause: Exception) -> None:
        """Return when the request should be repeated, or raise its typed error."""
        error = parse_error(str(cause))
        if error is None and "certificate verify failed" in str(cause).lower().replace("_", " "):
            error = UnauthenticatedError(
                f"the certificate of endpoint={endpoint} is not trusted; "
                "set FOLDLAKE_CA_FILE to the cluster's ca.crt"
            )
        was_sent = "failed to connect to all addresses" not in str(cause)
        if self._has_effect and (was_sent if error is None else isinstance(error, CommitUnknownError)):
            self._is_outcome_unknown = True
        if error is None:
            error = TemporarilyRefusedError(f"the gateway at endpoint={endpoint} did not answer: {cause}")
        if self._deadline is None:
            self._deadline = time.monotonic() + self._pool.retry_timeout_seconds
        if not error.is_retryable or time.monotonic() >= self._deadline:
            if self._is_outcome_unknown:
                raise CommitUnknownError(
                    f"an attempt may have taken effect; last failure: {error}"
                ) from cause
            raise error from None
        self._pool.leave_endpoint(endpoint)
        time.sleep(self._delay_seconds * random.uniform(0.5, 1))
        self._delay_seconds = min(2 * self._delay_seconds, _MAX_RETRY_DELAY_SECONDS)
