package io.foldlake.changelog;

import static java.util.Objects.requireNonNull;

import io.foldlake.changelog.arrow.ArrowArray;
import io.foldlake.changelog.arrow.ArrowField;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.changelog.arrow.ColumnDecoder;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One batch of a changelog file. Columns are found by field id. Thread-safe. */
public final class ChangelogBatch {
  private final EncodedBatch stored;
  private final List<ArrowField> fields;
  private final Map<Integer, Integer> columnIndexesByFieldId;
  private final BucketRanges bucketRanges;

  /** The stored rows that are not changes. */
  private final BitSet maskedRows;

  ChangelogBatch(
      EncodedBatch stored,
      List<ArrowField> fields,
      Map<Integer, Integer> columnIndexesByFieldId,
      BucketRanges bucketRanges,
      BitSet maskedRows) {
    this.maskedRows = maskedRows;
    this.stored = stored;
    this.fields = fields;
    this.columnIndexesByFieldId = columnIndexesByFieldId;
    this.bucketRanges = bucketRanges;
  }

  /** Returns the number of stored rows, masked ones included. */
  public int getRowCount() {
    return stored.rowCount();
  }

  public BucketRanges getBucketRanges() {
    return bucketRanges;
  }

  /** Returns the stored rows that are changes in {@code buckets}, or null if all are. */
  public @Nullable BitSet getRowMask(BitSet buckets) {
    BitSet mask = new BitSet();
    mask.or(maskedRows);
    bucketRanges.addUnselectedRows(buckets, mask);
    if (mask.isEmpty()) {
      return null;
    }
    mask.flip(0, getRowCount());
    return mask;
  }

  /** Returns the number of changes in {@code buckets}. */
  public int countChanges(BitSet buckets) {
    return maskedRows.isEmpty() ? bucketRanges.countRows(buckets) : selectChanges(buckets).length;
  }

  /** Returns the number of changes in all buckets. */
  public int countChanges() {
    return getRowCount() - maskedRows.cardinality();
  }

  /** Returns the rows of the changes in {@code buckets}. */
  public int[] selectChanges(BitSet buckets) {
    int[] rows = bucketRanges.selectRows(buckets);
    return maskedRows.isEmpty()
        ? rows
        : Arrays.stream(rows).filter(row -> !maskedRows.get(row)).toArray();
  }

  /**
   * Returns the stored buffers of {@code columns}, which can include {@link ChangeColumns}, or null
   * if the file lacks one of them or holds it in another type.
   */
  public @Nullable EncodedBatch selectStoredColumns(List<ColumnDefinition> columns) {
    List<EncodedColumn> selected = new ArrayList<>(columns.size());
    for (ColumnDefinition column : columns) {
      EncodedColumn storedColumn = findStoredColumn(column);
      if (storedColumn == null) {
        return null;
      }
      selected.add(storedColumn);
    }
    return new EncodedBatch(stored.rowCount(), selected, stored.isCompressed());
  }

  /**
   * Returns about the size of {@link #decodeColumn}'s result, or 0 if the file lacks the column.
   */
  public long estimateDecodedBytes(ColumnDefinition column) {
    Integer index = columnIndexesByFieldId.get(column.fieldId());
    return index == null ? 0 : stored.estimateDecodedBytes(index);
  }

  @Nullable EncodedColumn findStoredColumn(ColumnDefinition column) {
    Integer index = columnIndexesByFieldId.get(column.fieldId());
    return index != null && fields.get(index).type().equals(ArrowTypes.toArrowType(column.type()))
        ? stored.columns().get(index)
        : null;
  }

  /**
   * Decodes {@code columns}, which can include {@link ChangeColumns}. One that the file lacks is
   * null.
   */
  public RowBatch decodeRows(List<ColumnDefinition> columns) {
    return new RowBatch(stored.rowCount(), columns.stream().map(this::decodeColumn).toList());
  }

  public boolean hasColumn(ColumnDefinition column) {
    return columnIndexesByFieldId.containsKey(column.fieldId());
  }

  /** Returns the kind of each row, as a constant of {@link ChangelogWriter}. */
  public byte[] decodeKinds() {
    return ChangeColumns.decodeKinds((BytesColumn) decodeColumn(ChangeColumns.KIND));
  }

  public int[] decodeCommitIndexes() {
    long[] values = ((LongColumn) decodeColumn(ChangeColumns.COMMIT_INDEX)).values();
    return Arrays.stream(values).mapToInt(Math::toIntExact).toArray();
  }

  public Column decodeColumn(ColumnDefinition column) {
    Integer index = columnIndexesByFieldId.get(column.fieldId());
    if (index == null) {
      return ColumnDecoder.createNullColumn(column, stored.rowCount(), null);
    }
    ArrowField field = fields.get(index);
    ArrowArray array = stored.readArray(index, field);
    return requireNonNull(
        new ColumnDecoder(field, column)
            .decodeRows(array, 0, stored.rowCount(), null, Integer.MAX_VALUE));
  }
}
