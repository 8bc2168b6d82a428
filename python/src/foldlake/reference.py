"""The identity of a table, which its scans, streams and writers share."""

from __future__ import annotations

from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

import pyarrow as pa
from pyarrow import flight

from foldlake.gateways import GatewayPool, encode_request
from foldlake.locator import TableLocator
from foldlake.positions import SnapshotId, resolve_position
from foldlake.read_columns import ReadColumns


@dataclass(frozen=True)
class TableReference:
    """Sends requests on one table id. Thread-safe."""

    pool: GatewayPool
    name: str
    table_id: str
    bucket_count: int
    max_dropped_snapshot_id: int
    _versions: dict[tuple[str, str], int] = field(default_factory=dict, init=False)
    read_columns: ReadColumns = field(default_factory=ReadColumns, init=False)

    @cached_property
    def locator(self) -> TableLocator:
        return TableLocator(self.pool, self.encode_request(current=True))

    def encode_request(self, **fields: Any) -> bytes:
        return encode_request({"table": self.name, "table_id": self.table_id, **fields})

    def resolve_position(self, position: int | str) -> SnapshotId:
        return resolve_position(position, self.name, self.table_id, self.max_dropped_snapshot_id)

    def run_action(self, name: str, has_effect: bool = False, **fields: Any) -> dict[str, Any]:
        request = {"table": self.name, "table_id": self.table_id, **fields}
        return self.pool.run_action(name, request, has_effect=has_effect)

    def read_schema(self, snapshot_id: int) -> pa.Schema:
        """Return the columns that the table had at a snapshot."""
        descriptor = flight.FlightDescriptor.for_command(self.encode_request(schema_snapshot_id=snapshot_id))
        return self.pool.run_request(lambda connection: connection.get_schema(descriptor)).schema

    def update_consumer(self, action: str, consumer: str, **fields: Any) -> None:
        self.run_conditional_action(action, "consumer", consumer, **fields)

    def run_conditional_action(self, action: str, kind: str, name: str, **fields: Any) -> None:
        """Change a consumer, tag or pin on condition of its version, so a late attempt undoes nothing."""
        version = self._versions.pop((kind, name), 0)
        fields[kind] = name
        while True:
            reply = self.run_action(action, has_effect=True, expected_version=version, **fields)
            version = reply["version"]
            if reply["applied"]:
                break
        if action in ("set_consumer", "pin_snapshot"):
            self._versions[kind, name] = version
