"""The Python client of Foldlake."""

from foldlake.changes import ChangeStream, SnapshotChanges
from foldlake.client import Client, connect
from foldlake.errors import (
    BackpressureError,
    CommitUnknownError,
    ConflictError,
    DataUnavailableError,
    FoldlakeError,
    InvalidArgumentError,
    LimitExceededError,
    PermissionDeniedError,
    SchemaChangedError,
    SequenceError,
    SnapshotExpiredError,
    SnapshotNotFoundError,
    TableExistsError,
    TableNotFoundError,
    TemporarilyRefusedError,
    UnauthenticatedError,
)
from foldlake.follow import FollowBatch, Follower
from foldlake.positions import SnapshotId
from foldlake.scan import Scan
from foldlake.schema import add_column, drop_column, make_nullable, rename_column, widen_column
from foldlake.table import Table
from foldlake.writer import CommitResult, Writer, WriterDescription

__all__ = [
    "BackpressureError",
    "ChangeStream",
    "Client",
    "CommitResult",
    "CommitUnknownError",
    "ConflictError",
    "DataUnavailableError",
    "FoldlakeError",
    "FollowBatch",
    "Follower",
    "InvalidArgumentError",
    "LimitExceededError",
    "PermissionDeniedError",
    "Scan",
    "SchemaChangedError",
    "SequenceError",
    "SnapshotChanges",
    "SnapshotExpiredError",
    "SnapshotId",
    "SnapshotNotFoundError",
    "Table",
    "TableExistsError",
    "TableNotFoundError",
    "TemporarilyRefusedError",
    "UnauthenticatedError",
    "Writer",
    "WriterDescription",
    "add_column",
    "connect",
    "drop_column",
    "make_nullable",
    "rename_column",
    "widen_column",
]
