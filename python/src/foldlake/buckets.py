"""The bucket of a key, as docs/formats/data-file.md defines it."""

from __future__ import annotations

import struct

import pyarrow as pa

_MASK = (1 << 64) - 1
_PRIME_1 = 0x9E3779B185EBCA87
_PRIME_2 = 0xC2B2AE3D27D4EB4F
_PRIME_3 = 0x165667B19E3779F9
_PRIME_4 = 0x85EBCA77C2B2AE63
_PRIME_5 = 0x27D4EB2F165667C5
_MAX_LONG_DECIMAL_PRECISION = 18
# Hashing a longer key in Python takes about as long as a call between two nodes.
_MAX_HASHED_BYTES = 1024


def find_bucket(keys: pa.RecordBatch, key_schema: pa.Schema, bucket_count: int) -> int | None:
    """Return the bucket of the first row, or None if its key is invalid or long."""
    encoding = b""
    for index, field in enumerate(key_schema):
        column = keys.column(index)
        try:
            column = column if column.type == field.type else column.cast(field.type)
        except pa.ArrowException:
            return None
        if column.null_count:
            return None
        encoding += _encode_value(column, index == len(key_schema) - 1, len(key_schema) == 1)
    if len(encoding) > _MAX_HASHED_BYTES:
        return None
    return (_compute_xxh64(encoding) & 0xFFFFFFFF) * bucket_count >> 32


def _encode_value(column: pa.Array, is_last_column: bool, is_only_column: bool) -> bytes:
    if pa.types.is_string(column.type) or pa.types.is_binary(column.type):
        value: bytes = column[0].as_buffer().to_pybytes()
        return value if is_last_column else value.replace(b"\x00", b"\x00\xff") + b"\x00\x00"
    if pa.types.is_boolean(column.type):
        number = int(column[0].as_py())
    else:
        width = column.type.byte_width
        number = int.from_bytes(
            column.buffers()[1].slice(column.offset * width, width), "little", signed=True
        )
    if pa.types.is_decimal(column.type) and column.type.precision > _MAX_LONG_DECIMAL_PRECISION:
        return (number + (1 << 127)).to_bytes(16, "big")
    return struct.pack("<q", number) if is_only_column else struct.pack(">Q", number + (1 << 63))


def _rotate_left(value: int, bit_count: int) -> int:
    value &= _MASK
    return (value << bit_count | value >> 64 - bit_count) & _MASK


def _mix_word(lane: int, word: int) -> int:
    return _rotate_left(lane + word * _PRIME_2, 31) * _PRIME_1 & _MASK


def _compute_xxh64(data: bytes) -> int:
    stripes_end = len(data) & ~31
    words_end = len(data) & ~7
    state = _PRIME_5
    if stripes_end:
        lanes = [_PRIME_1 + _PRIME_2, _PRIME_2, 0, -_PRIME_1]
        for words in struct.iter_unpack("<4Q", data[:stripes_end]):
            lanes = list(map(_mix_word, lanes, words))
        state = sum(map(_rotate_left, lanes, (1, 7, 12, 18)))
        for lane in lanes:
            state = (state ^ _mix_word(0, lane)) * _PRIME_1 + _PRIME_4
    state += len(data)
    for (word,) in struct.iter_unpack("<Q", data[stripes_end:words_end]):
        state = _rotate_left(state ^ _mix_word(0, word), 27) * _PRIME_1 + _PRIME_4
    tail = data[words_end:]
    if len(tail) >= 4:
        state = _rotate_left(state ^ int.from_bytes(tail[:4], "little") * _PRIME_1, 23) * _PRIME_2 + _PRIME_3
        tail = tail[4:]
    for byte in tail:
        state = _rotate_left(state ^ byte * _PRIME_5, 11) * _PRIME_1
    state &= _MASK
    state = (state ^ state >> 33) * _PRIME_2 & _MASK
    state = (state ^ state >> 29) * _PRIME_3 & _MASK
    return state ^ state >> 32
