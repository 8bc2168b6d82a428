"""Commits with a writer id and sequence, which makes their retries safe."""

from __future__ import annotations

import json
import os
import threading
import uuid
from dataclasses import dataclass

import pyarrow as pa
from pyarrow import flight

from foldlake.conversion import (
    Rows,
    check_same_columns,
    convert_keys,
    convert_rows,
    convert_versioned_keys,
    create_empty_table,
    flatten_encodings,
    split_batches,
)
from foldlake.errors import ConflictError, FoldlakeError, InvalidArgumentError, SequenceError, parse_error
from foldlake.gateways import CALL_ERRORS, encode_request
from foldlake.mutation import Mutation
from foldlake.positions import SnapshotId
from foldlake.reference import TableReference
from foldlake.schema import SchemaVersion

# Larger commits are spread over all gateways.
_LARGE_COMMIT_BYTES = 1 << 20


@dataclass(frozen=True)
class CommitResult:
    """The position of a published commit. `is_duplicate` means that an earlier attempt had published it."""

    snapshot_id: SnapshotId
    commit_index: int
    is_duplicate: bool


@dataclass(frozen=True)
class WriterDescription:
    """The last published commit of a writer. Without one, `sequence` and `snapshot_id` are 0."""

    sequence: int
    snapshot_id: int
    source_position: str | None


@dataclass(frozen=True)
class _PublishedCommit:
    sequence: int
    source_position: str | None
    row_count: int


@dataclass
class _Commit:
    rows: pa.Table
    source_position: str | None
    base_snapshot_id: int | None
    # Set once the rows are known to be published.
    published: _PublishedCommit | None = None


class Writer:
    """Commits in order, each commit once. Thread-safe.

    It keeps the schema that its table had when it was opened, and its rows are converted to later ones.
    A commit raises `SchemaChangedError` if a read through the table has given one of its column names to
    another column.

    After an error the sequence is unchanged. After `CommitUnknownError`, repeat the same rows to learn the
    outcome; other rows get `SequenceError` if the first ones were published.

    After an exception such as KeyboardInterrupt, `next_sequence` and `source_position` have advanced if the
    commit was published. A next commit with its rows and its source position is then a repetition, and is
    applied once. Without a source position, equal rows can also be new, so they get `InvalidArgumentError`.
    If the outcome is unknown, the writer is unchanged, as after `CommitUnknownError`. An interrupt can also
    arrive just after the return, so a table that aggregates refuses the rows and the source position of a
    commit that has returned with `InvalidArgumentError` too.

    A commit can store a `source_position` with its rows: a text of at most 1,024 bytes that says how far the
    caller has read its input. All later commits of the writer id need one too. The attribute is the last one.

    A commit with a `base_snapshot_id` raises `ConflictError` if one of its keys has another row than in that
    snapshot. It then uses its sequence, but stores neither rows nor its source position.
    """

    def __init__(
        self,
        table: TableReference,
        schema_version: SchemaVersion,
        writer_id: str | None = None,
        next_sequence: int = 1,
        source_position: str | None = None,
        writer_epoch: int | None = None,
    ) -> None:
        self._writer_epoch = writer_epoch
        self.source_position = source_position
        self._is_anonymous = writer_id is None
        self.writer_id = str(uuid.uuid4()) if writer_id is None else writer_id
        self._process_id = os.getpid()
        self.next_sequence = next_sequence
        self.schema_version = schema_version
        self._table = table
        self._lock = threading.Lock()
        self._last_commit: _PublishedCommit | None = None
        # A commit that is published, although its caller got no result.
        self._interrupted_commit: _PublishedCommit | None = None
        # The last sequence with an attempt that can still take effect.
        self._unknown_sequence = 0

    def upsert_rows(
        self, rows: Rows, *, source_position: str | None = None, base_snapshot_id: int | str | None = None
    ) -> CommitResult:
        """Commit whole rows atomically. Rows whose optional column `_op` is `D` are deletes."""
        if self.schema_version.merge_rule == "partial_update":
            check_same_columns(rows)
        return self._commit_rows(
            convert_rows(rows, self.schema_version.schema), source_position, base_snapshot_id
        )

    def delete_rows(
        self, keys: Rows, *, source_position: str | None = None, base_snapshot_id: int | str | None = None
    ) -> CommitResult:
        """Delete keys atomically, given as rows with the key columns or as a sequence of keys."""
        version = self.schema_version
        if version.version_column is None:
            key_rows = convert_keys(keys, version.key_schema)
        else:
            key_rows = convert_versioned_keys(keys, version.key_schema, version.version_column)
        return self._commit_rows(
            key_rows.append_column("_op", pa.repeat("D", len(key_rows))), source_position, base_snapshot_id
        )

    def commit_position(self, source_position: str | None) -> CommitResult:
        """Commit a source position without rows."""
        return self._commit_rows(create_empty_table(self.schema_version.key_schema), source_position)

    def _commit_rows(
        self, rows: pa.Table, source_position: str | None, base_snapshot_id: int | str | None = None
    ) -> CommitResult:
        if base_snapshot_id is not None:
            base_snapshot_id = self._table.resolve_position(base_snapshot_id)
        commit = _Commit(flatten_encodings(rows), source_position, base_snapshot_id)
        if self._process_id != os.getpid():
            # Equal commits of two processes with one writer id and sequence would be applied once.
            if not self._is_anonymous:
                raise InvalidArgumentError(
                    f"writer_id={self.writer_id} was opened before a fork, in process_id={self._process_id};"
                    " open a writer with an id of its own in each process"
                )
            self._renew_writer_id()
        try:
            with self._lock:
                return self._find_repetition(commit) or self._commit_new_rows(commit)
        except FoldlakeError:
            raise
        except BaseException:
            self._interrupted_commit = commit.published or self._interrupted_commit
            raise

    def _find_repetition(self, commit: _Commit) -> CommitResult | None:
        """Return the result of the last commit if it was interrupted and has these rows and position."""
        previous = _PublishedCommit(self.next_sequence - 1, commit.source_position, len(commit.rows))
        is_interrupted = previous == self._interrupted_commit
        can_be_summed_twice = (
            previous == self._last_commit
            and self.schema_version.merge_rule == "aggregation"
            and previous.source_position is not None
            and previous.row_count > 0
        )
        if not is_interrupted and not can_be_summed_twice:
            return None
        try:
            result = self._send_commit(commit, previous.sequence, Mutation())
        except SequenceError:
            return None
        # The rows are no duplicate if the table has forgotten the writer id after `writer_retention`.
        if result.is_duplicate and not (is_interrupted and commit.source_position is not None):
            raise InvalidArgumentError(
                f"the rows and source_position={commit.source_position} equal those of the last commit of"
                f" writer_id={self.writer_id}, which is published with sequence={previous.sequence} in"
                f" snapshot_id={result.snapshot_id}; do not repeat it, or call resume_writer or open_writer"
                " to commit the rows a second time"
            )
        commit.published = previous
        self._interrupted_commit = None
        return result

    def _commit_new_rows(self, commit: _Commit) -> CommitResult:
        try:
            return self._commit_next_sequence(commit)
        except SequenceError as error:
            if not self._is_anonymous or error.code != "SEQUENCE_GAP":
                raise
            # The table has forgotten the writer id after `writer_retention`.
            self._renew_writer_id()
            return self._commit_next_sequence(commit)

    def _commit_next_sequence(self, commit: _Commit) -> CommitResult:
        sequence = self.next_sequence
        self._check_column_names(commit.rows, sequence)
        mutation = Mutation()
        try:
            try:
                return self._send_commit(commit, sequence, mutation)
            finally:
                self._record_outcome(commit, sequence, mutation)
        except BaseException:
            # An interrupt can have cut the first call short.
            self._record_outcome(commit, sequence, mutation)
            raise

    def _record_outcome(self, commit: _Commit, sequence: int, mutation: Mutation) -> None:
        """Move the writer past a commit that has used its sequence. Idempotent."""
        if mutation.is_outcome_unknown():
            self._unknown_sequence = sequence
        elif mutation.is_applied:
            self.next_sequence = sequence + 1
            if not mutation.is_conflict:
                self.source_position = commit.source_position
                commit.published = _PublishedCommit(sequence, commit.source_position, len(commit.rows))
                self._last_commit = commit.published

    def _check_column_names(self, rows: pa.Table, sequence: int) -> None:
        """Raise SCHEMA_CHANGED, unless `sequence` is that of a repetition, whose rows precede the reads."""
        mismatch = self._table.read_columns.find_mismatch(rows.column_names, self.schema_version)
        if mismatch is None or len(rows) == 0 or sequence == self._unknown_sequence:
            return
        if sequence > self._table.run_action("describe_writer", writer_id=self.writer_id)["sequence"]:
            raise mismatch

    def _renew_writer_id(self) -> None:
        self.writer_id = str(uuid.uuid4())
        self.next_sequence = 1
        self._process_id = os.getpid()

    def _send_commit(self, commit: _Commit, sequence: int, mutation: Mutation) -> CommitResult:
        rows = commit.rows
        batches = split_batches(rows)
        marker = encode_request(
            {
                "commit": True,
                "source_position": commit.source_position,
                "base_snapshot_id": commit.base_snapshot_id,
            }
        )
        # An abandoned attempt can outlive this call, so it must not read the writer's fields.
        command = self._table.encode_request(
            op="commit",
            writer_id=self.writer_id,
            writer_epoch=self._writer_epoch,
            ordered=True,
            sequence=sequence,
            schema_snapshot_id=self.schema_version.snapshot_id,
        )

        def send_rows(connection: flight.FlightClient) -> CommitResult:
            writer, replies = connection.do_put(flight.FlightDescriptor.for_command(command), rows.schema)
            with writer:
                for batch in batches:
                    mutation.check_interrupt()
                    writer.write_batch(batch)
                mutation.record_sending()
                writer.write_metadata(pa.py_buffer(marker))
                writer.done_writing()
                reply = replies.read()
            fields = json.loads(reply.to_pybytes())
            snapshot_id = SnapshotId(fields["snapshot_id"], self._table.table_id)
            return CommitResult(snapshot_id, fields["commit_index"], fields["duplicate"])

        def run_attempt(connection: flight.FlightClient) -> CommitResult | ConflictError:
            try:
                return send_rows(connection)
            except CALL_ERRORS as cause:
                # Like a result, a conflict is also the outcome of all earlier attempts.
                if not isinstance(error := parse_error(str(cause)), ConflictError):
                    raise
                mutation.is_conflict = True
                return error

        endpoint = self._table.locator.find_commit_endpoint() if rows.nbytes < _LARGE_COMMIT_BYTES else None
        outcome = self._table.pool.run_mutation(run_attempt, mutation, endpoint)
        if isinstance(outcome, ConflictError):
            raise outcome
        return outcome
