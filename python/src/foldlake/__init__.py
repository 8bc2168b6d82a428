"""The Python client of Foldlake."""

from foldlake.changes import ChangeStream, SnapshotChanges
from foldlake.client import Client, connect
from foldlake.errors import (
    BackpressureError,
    CommitUnknownError,
    DataUnavailableError,
    FoldlakeError,
    InvalidArgumentError,
    LimitExceededError,
    PermissionDeniedError,
    SequenceError,
    SnapshotExpiredError,
    SnapshotNotFoundError,
    TableExistsError,
    TableNotFoundError,
    TemporarilyRefusedError,
    UnauthenticatedError,
)
from foldlake.scan import Scan
from foldlake.table import Table
from foldlake.writer import CommitResult, Writer, WriterDescription

__all__ = [
    "BackpressureError",
    "ChangeStream",
    "Client",
    "CommitResult",
    "CommitUnknownError",
    "DataUnavailableError",
    "FoldlakeError",
    "InvalidArgumentError",
    "LimitExceededError",
    "PermissionDeniedError",
    "Scan",
    "SequenceError",
    "SnapshotChanges",
    "SnapshotExpiredError",
    "SnapshotNotFoundError",
    "Table",
    "TableExistsError",
    "TableNotFoundError",
    "TemporarilyRefusedError",
    "UnauthenticatedError",
    "Writer",
    "WriterDescription",
    "connect",
]
