"""Failover and retry timeouts, against scripted gateways."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pyarrow as pa
import pytest
from ping_proxy import PingProxy
from pyarrow import flight

import foldlake
from foldlake.credentials import Credentials
from foldlake.gateways import GatewayPool, RetryPolicy
from foldlake.sql import execute_statement
from foldlake.streams import read_sections

ROWS = pa.record_batch({"id": [1]})
END_OF_SNAPSHOT = (ROWS, pa.py_buffer(b'{"end_of_snapshot": 1}'))
TIMEOUT_SECONDS = 30


class ScriptedGateway(flight.FlightServerBase):
    def __init__(self, generate_batches, is_connected):
        super().__init__("grpc://127.0.0.1:0")
        self.generate_batches = generate_batches
        self.is_connected = is_connected
        self.call_count = 0
        self.proxy = PingProxy(self.port)

    def do_action(self, context, action):
        if action.type != "check_health":
            list(self.start_call())
        return [json.dumps({"connected": self.is_connected, "suspected_nodes": []}).encode()]

    def do_get(self, context, ticket):
        return flight.GeneratorStream(ROWS.schema, self.start_call())

    def do_exchange(self, context, descriptor, reader, writer):
        writer.begin(ROWS.schema)
        for rows, _ in self.start_call():
            writer.write_batch(rows)

    def start_call(self):
        self.call_count += 1
        return self.generate_batches(self.call_count)


@pytest.fixture
def start_gateway():
    with ExitStack() as stack:

        def start_server(generate_batches, is_connected=True):
            gateway = stack.enter_context(ScriptedGateway(generate_batches, is_connected))
            stack.enter_context(closing(gateway.proxy))
            return gateway

        yield start_server


def create_pool(retry_timeout_seconds, *gateways):
    endpoints = [gateway.proxy.endpoint for gateway in gateways]
    return GatewayPool(endpoints, retry_timeout_seconds, Credentials())


def count_rows(pool):
    return sum(len(batch) for batch, _ in read_sections(pool, lambda: b"{}", "end_of_snapshot"))


def send_snapshot(_):
    yield END_OF_SNAPSHOT


@pytest.mark.parametrize("run_call", [count_rows, lambda pool: pool.run_action("other", {})["connected"]])
def test_leaves_a_gateway_that_cannot_reach_the_coordinator(start_gateway, run_call):
    is_released = threading.Event()

    def block_call(_):
        is_released.wait(2 * TIMEOUT_SECONDS)
        yield END_OF_SNAPSHOT

    pool = create_pool(60, start_gateway(block_call, is_connected=False), start_gateway(send_snapshot))
    with ThreadPoolExecutor() as executor:
        try:
            assert executor.submit(run_call, pool).result(TIMEOUT_SECONDS) == 1
        finally:
            is_released.set()


def test_raises_no_signal_when_it_cancels_the_query_of_a_failed_gateway(start_gateway):
    is_released = threading.Event()

    def block_call(_):
        is_released.wait(2 * TIMEOUT_SECONDS)
        yield END_OF_SNAPSHOT

    pool = create_pool(60, start_gateway(block_call, is_connected=False), start_gateway(send_snapshot))
    received_signals = []
    previous_handler = signal.signal(signal.SIGINT, lambda number, _: received_signals.append(number))
    try:
        rows = pool.run_request(lambda connection: execute_statement(connection, "SELECT 1 AS id"))
    finally:
        is_released.set()
        signal.signal(signal.SIGINT, previous_handler)

    assert rows.to_pylist() == [{"id": 1}]
    assert received_signals == []


def test_keeps_a_slow_call_on_a_healthy_gateway(start_gateway):
    def delay_snapshot(_):
        time.sleep(1.5)
        yield END_OF_SNAPSHOT

    alternative = start_gateway(send_snapshot)

    assert count_rows(create_pool(60, start_gateway(delay_snapshot), alternative)) == 1
    assert alternative.call_count == 0


def test_sends_pings_throughout_a_silent_call(start_gateway):
    def wait_for_pings(_):
        for _ in range(6):
            assert gateway.proxy.ping_semaphore.acquire(timeout=TIMEOUT_SECONDS)
        yield END_OF_SNAPSHOT

    gateway = start_gateway(wait_for_pings)

    # This call has no health checks, whose replies would cause pings that measure the bandwidth.
    with create_pool(60, gateway).use_connection(gateway.proxy.endpoint) as connection:
        assert len(connection.do_get(flight.Ticket(b"{}")).read_all()) == 1


def test_counts_the_retry_timeout_of_an_idle_stream_from_each_outage(start_gateway):
    def refuse_twice(call_count):
        if call_count <= 2:
            time.sleep(2.5)
            raise flight.FlightUnavailableError("TEMPORARILY_REFUSED: no coordinator leader")
        yield END_OF_SNAPSHOT

    assert count_rows(create_pool(0.5, start_gateway(refuse_twice))) == 1


def test_ends_the_retries_of_a_stream_that_never_gets_further(start_gateway):
    def fail_within_snapshot(call_count):
        yield ROWS
        time.sleep(1.2)
        if call_count <= 3:
            raise flight.FlightUnavailableError("connection reset")

    with pytest.raises(foldlake.TemporarilyRefusedError):
        count_rows(create_pool(0.5, start_gateway(fail_within_snapshot)))


def test_repeats_a_request_with_a_longer_ping_timeout():
    retry = RetryPolicy(GatewayPool(["grpc://127.0.0.1:0"], 60, Credentials()))
    first_timeout_seconds = retry.get_ping_timeout_seconds()

    retry.wait_for_retry("grpc://127.0.0.1:0", flight.FlightUnavailableError("ping timeout"))

    assert retry.get_ping_timeout_seconds() > first_timeout_seconds


def test_keeps_the_ping_timeout_of_a_stream_whose_connections_are_lost(monkeypatch):
    get_time = time.monotonic
    timeouts = []

    def lose_connection(pool, endpoint, ping_timeout_seconds, ticket):
        timeouts.append(ping_timeout_seconds)
        yield None
        # The last failure follows the start of its call at once, as on a slow link.
        if len(timeouts) <= 2:
            offset_seconds = 3600 * len(timeouts)
            monkeypatch.setattr(time, "monotonic", lambda: get_time() + offset_seconds)
        if len(timeouts) <= 3:
            raise flight.FlightUnavailableError("ping timeout")

    monkeypatch.setattr(foldlake.streams, "_read_chunks", lose_connection)
    count_rows(GatewayPool(["grpc://127.0.0.1:0"], 60, Credentials()))
    assert timeouts == [10, 10, 10, 40]


@pytest.mark.parametrize("has_repeated_rows", [False, True])
def test_extends_the_ping_timeout_of_a_stream_whose_retries_get_no_further(monkeypatch, has_repeated_rows):
    get_time = time.monotonic
    timeouts = []

    def receive_slowly(pool, endpoint, ping_timeout_seconds, ticket):
        timeouts.append(ping_timeout_seconds)
        yield None
        if has_repeated_rows:
            yield SimpleNamespace(data=pa.record_batch({"id": [1]}), app_metadata=None)
        if ping_timeout_seconds < 160 and len(timeouts) < 10:
            # A ping can time out at any moment of a message that takes 100 s.
            offset_seconds = 90 * len(timeouts)
            monkeypatch.setattr(time, "monotonic", lambda: get_time() + offset_seconds)
            raise flight.FlightUnavailableError("ping timeout")

    monkeypatch.setattr(foldlake.streams, "_read_chunks", receive_slowly)
    assert count_rows(GatewayPool(["grpc://127.0.0.1:0"], 60, Credentials())) == has_repeated_rows
    assert timeouts == [10, 10, 40, 160]


def test_connects_over_a_link_whose_handshake_takes_three_seconds(start_gateway):
    class DistantProxy(PingProxy):
        def _forward_chunks(self, source, target):
            time.sleep(3)
            super()._forward_chunks(source, target)

    with closing(DistantProxy(start_gateway(send_snapshot).port)) as proxy:
        assert count_rows(GatewayPool([proxy.endpoint], 5, Credentials())) == 1
