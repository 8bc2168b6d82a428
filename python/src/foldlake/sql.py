"""Queries through Arrow Flight SQL, for which pyarrow has no client."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import pyarrow as pa
from pyarrow import flight

from foldlake.calls import cancel_on_abandonment
from foldlake.conversion import convert_rows
from foldlake.errors import InvalidArgumentError
from foldlake.streams import CALL_OPTIONS, read_all_rows

_TYPE_URL_PREFIX = b"type.googleapis.com/arrow.flight.protocol.sql."


def convert_parameters(values: Sequence[Any]) -> pa.Table | None:
    """Return one row in which each value has the Arrow type of its Python type, or None without values."""
    if isinstance(values, str | bytes) or not isinstance(values, Sequence):
        raise InvalidArgumentError(f"parameters={values!r} must be a list or a tuple of values")
    return convert_rows({str(index): [value] for index, value in enumerate(values, 1)}) if values else None


def execute_statement(
    connection: flight.FlightClient, sql: str, parameters: pa.Table | None = None
) -> pa.Table:
    descriptor = _create_descriptor(b"CommandStatementQuery", sql.encode())
    if parameters is not None:
        # A gateway keeps no state: its reply is a handle that holds the statement and the values.
        writer, replies = connection.do_put(descriptor, parameters.schema)
        with writer:
            writer.write_table(parameters)
            writer.done_writing()
            reply = replies.read()
        descriptor = _create_descriptor(b"CommandPreparedStatementQuery", _decode_field(reply.to_pybytes()))
    # Unlike `do_get`, this returns its reader before the query has a result, so that it can be cancelled.
    writer, reader = connection.do_exchange(descriptor, CALL_OPTIONS)
    with writer, cancel_on_abandonment(reader.cancel):
        writer.done_writing()
        return read_all_rows(reader)


def _create_descriptor(command_name: bytes, first_field: bytes) -> flight.FlightDescriptor:
    return flight.FlightDescriptor.for_command(
        _encode_field(1, _TYPE_URL_PREFIX + command_name) + _encode_field(2, _encode_field(1, first_field))
    )


def _encode_field(number: int, value: bytes) -> bytes:
    """Encode a length-delimited Protobuf field."""
    header = bytearray([number << 3 | 2])
    length = len(value)
    while length >= 0x80:
        header.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes([*header, length]) + value


def _decode_field(message: bytes) -> bytes:
    """Return the value of a message that has a single length-delimited field."""
    last_length_index = next(index for index in range(1, len(message)) if message[index] < 0x80)
    return message[last_length_index + 1 :]
