"""The entry point: a connection to a cluster."""

from __future__ import annotations

import os
import secrets
from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow as pa
from pyarrow import flight

from foldlake.conversion import Rows, convert_rows
from foldlake.credentials import read_credentials
from foldlake.errors import guard_follow_up
from foldlake.gateways import GatewayPool, encode_request
from foldlake.sql import convert_parameters, execute_statement
from foldlake.table import Table


def connect(
    endpoints: str | Sequence[str] | None = None,
    *,
    retry_timeout_seconds: float = 60,
    token: str | None = None,
    ca_file: str | os.PathLike[str] | None = None,
) -> Client:
    """Connect to a cluster through any of its gateways; the others are discovered.

    `endpoints` defaults to the variable FOLDLAKE_ENDPOINT, then to grpc://127.0.0.1:7400. A request is
    retried for `retry_timeout_seconds` after its first failure.

    A secured cluster has grpc+tls endpoints. `token` defaults to the variable FOLDLAKE_TOKEN, then to the
    content of FOLDLAKE_TOKEN_FILE, and `ca_file`, the cluster's ca.crt, to FOLDLAKE_CA_FILE.
    """
    endpoints = endpoints or os.environ.get("FOLDLAKE_ENDPOINT") or "grpc://127.0.0.1:7400"
    if isinstance(endpoints, str):
        endpoints = [endpoint.strip() for endpoint in endpoints.split(",")]
    # A wrong address is the usual failure here, and should not take a minute to report.
    pool = GatewayPool(endpoints, min(retry_timeout_seconds, 10), read_credentials(token, ca_file))
    pool.nodes.update_nodes(pool.run_action("describe_cluster", {}))
    pool.retry_timeout_seconds = retry_timeout_seconds
    return Client(pool)


class Client:
    """A cluster. Thread-safe."""

    def __init__(self, pool: GatewayPool) -> None:
        self._pool = pool

    def create_table(
        self,
        name: str,
        schema: pa.Schema | Rows,
        primary_key: str | Sequence[str],
        *,
        bucket_count: int | None = None,
        options: Mapping[str, str] | None = None,
    ) -> Table:
        """Create an empty table with an Arrow schema, or with the column types of sample rows."""
        if not isinstance(schema, pa.Schema):
            schema = convert_rows(schema).schema
        request = {
            "op": "create_table",
            "table": name,
            "table_id": secrets.token_hex(8),
            "primary_key": [primary_key] if isinstance(primary_key, str) else primary_key,
            "bucket_count": bucket_count,
            "options": dict(options or {}),
        }
        descriptor = flight.FlightDescriptor.for_command(encode_request(request))
        self._pool.run_request(
            lambda connection: connection.do_put(descriptor, schema)[0].close(), has_effect=True
        )
        with guard_follow_up("create_table"):
            return self.open_table(name)

    def open_table(self, name: str) -> Table:
        return Table(self._pool, name)

    def list_tables(self) -> list[str]:
        return [table["table"] for table in self._pool.run_action("list_tables", {})["tables"]]

    def run_query(self, sql: str, parameters: Sequence[Any] = ()) -> pa.Table:
        """Run a read-only SQL statement, with a value for each `?` or `$N`, and return its whole result."""
        row = convert_parameters(parameters)
        return self._pool.run_request(lambda connection: execute_statement(connection, sql, row))

    def list_queries(self) -> list[dict[str, Any]]:
        """Return the cluster's unfinished SQL queries of this token's name; for an administrator, all."""
        return list(self._pool.run_action("list_queries", {})["queries"])

    def cancel_query(self, query_id: str) -> bool:
        """Cancel a query on any gateway. Return False if `list_queries` lacks it."""
        return bool(self._pool.run_action("cancel_query", {"query_id": query_id})["cancelled"])

    def close(self) -> None:
        self._pool.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
