package io.foldlake.server.committer;

import io.foldlake.common.ErrorCode;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.TableSchema;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.protocol.CommitterProtocol;
import io.foldlake.table.condition.Vote;
import io.foldlake.table.metadata.ColumnChecksums;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriterCommit;
import java.util.ArrayList;
import java.util.List;

/** Answers a commit whose sequence is already published. */
final class Repetitions {
  /** The history does not keep the keys of a conflict. */
  private static final Vote.ChangedKeys RECORDED_CONFLICT = new Vote.ChangedKeys(0, null);

  private Repetitions() {}

  static void answerRepetition(
      String tableName,
      TableDefinition definition,
      PendingCommit commit,
      List<WriterCommit> history) {
    CommitterProtocol.CommitDescriptor descriptor = commit.getDescriptor();
    long index = descriptor.sequence() - history.getFirst().sequence();
    WriterCommit original = history.get((int) Math.max(0, index));
    WriterCommit.Condition condition = original.condition();
    if (commit.conflictsWithEpoch(original.writerEpoch())
        || (index >= 0 && original.isTakeover())) {
      commit.failAsFenced(tableName, history.getLast().writerEpoch());
    } else if (index < 0) {
      commit.failSequence(
          tableName,
          ErrorCode.SEQUENCE_TOO_OLD,
          "the earliest sequence that can be repeated is " + original.sequence());
    } else if (commit.getBaseSnapshotId()
        != (condition == null ? Long.MAX_VALUE : condition.baseSnapshotId())) {
      commit.failSequence(
          tableName,
          ErrorCode.SEQUENCE_REUSED,
          "it was used with base_snapshot_id=%s in snapshot_id=%d%s"
              .formatted(
                  condition == null ? null : condition.baseSnapshotId(),
                  original.snapshotId(),
                  original.isConflict() ? "; a conflict also uses its sequence" : ""));
    } else if (original.contentHash() == descriptor.contentHash()
        || matchesInCommonColumns(definition, original, descriptor)
        || matchesByFormerNames(definition, original, descriptor)) {
      commit.acknowledgeCommit(
          new CommitResult(
              original.snapshotId(),
              original.commitIndex(),
              true,
              original.isConflict() ? RECORDED_CONFLICT : null));
    } else {
      commit.failSequence(
          tableName, ErrorCode.SEQUENCE_REUSED, describeMismatch(definition, original, descriptor));
    }
  }

  private static boolean matchesInCommonColumns(
      TableDefinition definition,
      WriterCommit original,
      CommitterProtocol.CommitDescriptor repetition) {
    ColumnChecksums first = original.columnChecksums();
    ColumnChecksums second = repetition.columnChecksums();
    // The content hash covers which columns a commit omits, even if it has only deletes.
    boolean isPartial = definition.options().merge().allowsOmittedColumns();
    return first != null
        && second != null
        && (isPartial || first.schemaSnapshotId() != second.schemaSnapshotId())
        && first.matchesExcept(second, listDroppedFieldIds(definition, original, second));
  }

  /** The gateway has bound each name to its current column, which can be another one. */
  private static boolean matchesByFormerNames(
      TableDefinition definition,
      WriterCommit original,
      CommitterProtocol.CommitDescriptor repetition) {
    ColumnChecksums first = original.columnChecksums();
    ColumnChecksums second = repetition.columnChecksums();
    if (first == null || second == null || first.schemaSnapshotId() >= second.schemaSnapshotId()) {
      return false;
    }
    List<Integer> ignoredFieldIds =
        new ArrayList<>(listDroppedFieldIds(definition, original, second));
    TableSchema former = definition.revertColumnsTo(first.schemaSnapshotId()).schema();
    for (ColumnDefinition column :
        definition.revertColumnsTo(second.schemaSnapshotId()).schema().columns()) {
      Long hash = repetition.reusedNameHashes().get(column.fieldId());
      if (hash == null) {
        continue;
      }
      for (ColumnDefinition namesake : former.columns()) {
        if (namesake.name().equals(column.name()) && namesake.fieldId() != column.fieldId()) {
          second = second.moveHash(hash, column.fieldId(), namesake.fieldId());
          ignoredFieldIds.removeIf(fieldId -> fieldId == namesake.fieldId());
        }
      }
    }
    return first.matchesExcept(second, ignoredFieldIds);
  }

  private static String describeMismatch(
      TableDefinition definition,
      WriterCommit original,
      CommitterProtocol.CommitDescriptor repetition) {
    ColumnChecksums checksums = repetition.columnChecksums();
    int droppedCount =
        checksums == null ? 0 : listDroppedFieldIds(definition, original, checksums).size();
    int maxDroppedCount =
        original.columnChecksums() == null ? 0 : ColumnChecksums.MAX_IGNORED_FIELD_COUNT;
    return droppedCount > maxDroppedCount
        ? "it was committed in snapshot_id=%d, and cannot be compared after dropped_column_count=%d; repeat it with the columns that it had"
            .formatted(original.snapshotId(), droppedCount)
        : "it was committed with other rows or another source_position in snapshot_id="
            + original.snapshotId();
  }

  /** Returns the fields that only the earlier of the two commits' schemas has. */
  private static List<Integer> listDroppedFieldIds(
      TableDefinition definition, WriterCommit original, ColumnChecksums repetition) {
    long firstId = original.getSchemaSnapshotId();
    long secondId = repetition.schemaSnapshotId();
    TableSchema later = definition.revertColumnsTo(Math.max(firstId, secondId)).schema();
    return definition.revertColumnsTo(Math.min(firstId, secondId)).schema().columns().stream()
        .map(ColumnDefinition::fieldId)
        .filter(fieldId -> later.findFieldIndex(fieldId) < 0)
        .toList();
  }
}
