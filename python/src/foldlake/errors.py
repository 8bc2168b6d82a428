"""The exceptions for the error codes of the protocol."""

from __future__ import annotations

import re
from collections.abc import Iterator
from contextlib import contextmanager


class FoldlakeError(Exception):
    """An error with a stable `code`. The message has the form `CODE: detail`."""

    code = ""
    is_retryable = False

    def __init__(self, detail: str) -> None:
        super().__init__(detail)
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class InvalidArgumentError(FoldlakeError, ValueError):
    """The request is malformed or its values do not fit the table. It had no effect."""

    code = "INVALID_ARGUMENT"


class LimitExceededError(FoldlakeError):
    """The request exceeds a documented limit. It had no effect."""

    code = "LIMIT_EXCEEDED"


class TableNotFoundError(FoldlakeError):
    """The table does not exist, or was dropped since it was opened."""

    code = "TABLE_NOT_FOUND"


class TableExistsError(FoldlakeError):
    """A table of that name exists."""

    code = "TABLE_EXISTS"


class SequenceError(FoldlakeError):
    """The code is SEQUENCE_GAP, SEQUENCE_REUSED or SEQUENCE_TOO_OLD. The request had no effect."""


class ConflictError(FoldlakeError):
    """A key of a conditional commit has changed since its base. No row was written; read the rows again."""

    code = "CONFLICT"


class BackpressureError(FoldlakeError):
    """Compaction, memory or disk space delayed the request until the retry timeout. It had no effect."""

    code = "BACKPRESSURE"
    is_retryable = True


class TemporarilyRefusedError(FoldlakeError):
    """The cluster could not serve the request until the retry timeout. It had no effect."""

    code = "TEMPORARILY_REFUSED"
    is_retryable = True


class CommitUnknownError(FoldlakeError):
    """The request may or may not take effect. Repeat a commit with the same writer id and sequence."""

    code = "COMMIT_UNKNOWN"
    is_retryable = True


class SnapshotExpiredError(FoldlakeError):
    """The position is before the table's retention."""

    code = "SNAPSHOT_EXPIRED"


class SnapshotNotFoundError(FoldlakeError):
    """The position is after the latest snapshot, or the tag does not exist."""

    code = "SNAPSHOT_NOT_FOUND"


class SchemaChangedError(FoldlakeError):
    """The request names a dropped column, or writes a name that a read has given to another column."""

    code = "SCHEMA_CHANGED"


class DataUnavailableError(FoldlakeError):
    """No intact replica of a retained file is reachable."""

    code = "DATA_UNAVAILABLE"
    is_retryable = True


class UnauthenticatedError(FoldlakeError):
    """The request has no valid token."""

    code = "UNAUTHENTICATED"


class PermissionDeniedError(FoldlakeError):
    """The token has no right to this table."""

    code = "PERMISSION_DENIED"


_ERROR_TYPES: dict[str, type[FoldlakeError]] = {
    **{error_type.code: error_type for error_type in FoldlakeError.__subclasses__() if error_type.code},
    **dict.fromkeys(["SEQUENCE_GAP", "SEQUENCE_REUSED", "SEQUENCE_TOO_OLD"], SequenceError),
}
# pyarrow surrounds the server's message with text of its own.
_MESSAGE_PATTERN = re.compile(
    rf"\b({'|'.join(_ERROR_TYPES)}): (.*?)(?:\. gRPC client debug context.*|\. Detail: \w+)?$", re.DOTALL
)


def parse_error(message: str) -> FoldlakeError | None:
    """Return the exception for the first error code in `message`, if it has one."""
    match = _MESSAGE_PATTERN.search(message)
    if match is None:
        return None
    error = _ERROR_TYPES[match[1]](match[2])
    error.code = match[1]
    return error


@contextmanager
def guard_follow_up(request_name: str) -> Iterator[None]:
    """Keep the failure of a read that follows an applied request from being taken for its refusal."""
    try:
        yield
    except FoldlakeError as error:
        raise CommitUnknownError(
            f"{request_name} took effect, but reading the table afterwards failed: {error}"
        ) from error
