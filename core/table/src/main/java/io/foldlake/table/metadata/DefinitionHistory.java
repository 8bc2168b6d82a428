package io.foldlake.table.metadata;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.ColumnDefinition;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a definition came about, from which the columns of every earlier snapshot follow.
 *
 * @param snapshotId the snapshot of the last alteration, or 0, which identifies the definition
 * @param writerCutoffMillis writer commits before this time had expired at that alteration, and a
 *     longer {@code writer_retention} does not bring them back
 * @param revisions oldest first
 * @param splitSnapshotIds the snapshots that doubled the bucket count, ascending
 */
public record DefinitionHistory(
    long snapshotId,
    long writerCutoffMillis,
    List<Revision> revisions,
    List<Long> splitSnapshotIds) {
  public static final DefinitionHistory EMPTY = new DefinitionHistory(0, 0, List.of(), List.of());

  /**
   * The change of the column at {@code columnIndex}; one side is null for an addition or a drop.
   */
  public record Revision(
      long snapshotId,
      int columnIndex,
      @Nullable ColumnDefinition before,
      @Nullable ColumnDefinition after) {
    public boolean changesType() {
      return before != null && after != null && !after.type().equals(before.type());
    }

    void applyTo(List<ColumnDefinition> columns) {
      replaceColumn(columns, before, after);
    }

    void revertIn(List<ColumnDefinition> columns) {
      replaceColumn(columns, after, before);
    }

    private void replaceColumn(
        List<ColumnDefinition> columns,
        @Nullable ColumnDefinition removed,
        @Nullable ColumnDefinition inserted) {
      if (removed != null) {
        columns.remove(columnIndex);
      }
      if (inserted != null) {
        columns.add(columnIndex, inserted);
      }
    }
  }

  /** Returns the last snapshot at or before {@code maxSnapshotId} that changed a column, or 0. */
  public long findSchemaSnapshotId(long maxSnapshotId) {
    int count = countRevisions(maxSnapshotId);
    return count == 0 ? 0 : revisions.get(count - 1).snapshotId();
  }

  /**
   * Returns the last snapshot that added, dropped or widened a column, or 0. Files of earlier
   * schemas are outdated.
   */
  public long findLayoutSnapshotId() {
    return revisions.reversed().stream()
        .filter(revision ->
            revision.before() == null || revision.after() == null || revision.changesType())
        .mapToLong(Revision::snapshotId)
        .findFirst()
        .orElse(0);
  }

  /** Returns the field ids of the columns that the table was not created with. */
  public Set<Integer> collectAddedFieldIds() {
    return revisions.isEmpty()
        ? Set.of()
        : revisions.stream()
            .filter(revision -> revision.before() == null)
            .map(revision -> requireNonNull(revision.after()).fieldId())
            .collect(Collectors.toSet());
  }

  int countRevisions(long maxSnapshotId) {
    int count = revisions.size();
    while (count > 0 && revisions.get(count - 1).snapshotId() > maxSnapshotId) {
      count--;
    }
    return count;
  }
}
