"""Queries through Arrow Flight SQL, for which pyarrow has no client."""

from __future__ import annotations

import pyarrow as pa
from pyarrow import flight

from foldlake.streams import CALL_OPTIONS

_STATEMENT_TYPE_URL = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"


def execute_statement(connection: flight.FlightClient, sql: str) -> pa.Table:
    command = _encode_field(1, _STATEMENT_TYPE_URL) + _encode_field(2, _encode_field(1, sql.encode()))
    info = connection.get_flight_info(flight.FlightDescriptor.for_command(command))
    return connection.do_get(info.endpoints[0].ticket, CALL_OPTIONS).read_all()


def _encode_field(number: int, value: bytes) -> bytes:
    """Encode a length-delimited Protobuf field."""
    header = bytearray([number << 3 | 2])
    length = len(value)
    while length >= 0x80:
        header.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes([*header, length]) + value
