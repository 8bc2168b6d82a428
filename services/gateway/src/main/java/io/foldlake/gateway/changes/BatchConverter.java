package io.foldlake.gateway.changes;

import io.foldlake.changelog.ChangeColumns;
import io.foldlake.changelog.ChangeFilter;
import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.arrow.BatchCompressor;
import io.foldlake.changelog.arrow.BufferEncoding;
import io.foldlake.changelog.arrow.ColumnEncoder;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.Columns;
import io.foldlake.format.RowBatch;
import io.foldlake.gateway.memory.DirectMemory;
import io.foldlake.runtime.HeapGuard;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts a stored batch for the streams that cannot send it as it is. Equal instances have equal
 * results without a filter, so an instance is also the result's key in {@link ChangelogCache}. See
 * journal/packed-changelog.md.
 *
 * @param batch has all of {@code columns}, and is compared by identity
 * @param buckets the selected buckets among those of {@code batch}
 */
record BatchConverter(
    ChangelogBatch batch,
    BitSet buckets,
    List<ColumnDefinition> columns,
    BufferEncoding encoding,
    boolean appendsCommitTime) {
  /** A converted batch is decoded, selected, encoded and copied into its message. */
  private static final int COPY_COUNT = 4;

  /**
   * A batch that is ready to send, and is a view of {@code memory}.
   *
   * @param rowMask the rows that are changes, or null if all are
   */
  record SendableBatch(EncodedBatch batch, ByteBuf memory, @Nullable BitSet rowMask) {
    int countChanges() {
      return rowMask == null ? batch.rowCount() : rowMask.cardinality();
    }
  }

  static long estimatePeakBytes(ChangelogBatch batch, List<ColumnDefinition> columns) {
    return COPY_COUNT * columns.stream().distinct().mapToLong(batch::estimateDecodedBytes).sum();
  }

  /** Returns about the uncompressed size of the result. */
  long estimateResultBytes() {
    return estimatePeakBytes(batch, columns)
        / COPY_COUNT
        * batch.countChanges(buckets)
        / batch.getRowCount();
  }

  /** Returns the changes in {@link #buckets} that pass {@code filter}. Blocks. */
  ChangeFilter.Selection selectChanges(ChangeFilter filter, DecodedColumnCache decodedColumns) {
    List<ColumnDefinition> examinedColumns =
        filter.skipsUnchangedUpdates()
            ? filter.listUsedColumns()
            : filter.filters().stream().map(ColumnFilter::column).toList();
    return HeapGuard.callWithMemory(
        estimatePeakBytes(batch, examinedColumns),
        () ->
            filter.selectChanges(
                batch,
                column -> decodedColumns.decodeColumn(batch, column),
                batch.selectChanges(buckets)));
  }

  /**
   * Blocks. {@code commitMillis} is used only with {@link #appendsCommitTime}.
   *
   * @param selection a result of {@link #selectChanges}, or null for all changes in the buckets
   */
  SendableBatch convertBatch(
      ChangeFilter.@Nullable Selection selection,
      DecodedColumnCache decodedColumns,
      long commitMillis,
      DirectMemory pool) {
    int changeCount = selection == null ? batch.countChanges(buckets) : selection.getRowCount();
    if (changeCount == 0) {
      return new SendableBatch(new EncodedBatch(0, List.of(), false), Unpooled.EMPTY_BUFFER, null);
    }
    return HeapGuard.callWithMemory(
        estimatePeakBytes(batch, columns),
        () -> {
          boolean keepsRows =
              encoding != BufferEncoding.PLAIN && changeCount == batch.countChanges();
          EncodedBatch stored = keepsRows ? batch.selectStoredColumns(columns) : null;
          EncodedBatch result =
              stored == null
                  ? encodeRows(
                      columns,
                      selection == null
                          ? selectRows(decodedColumns)
                          : selection.decodeNextRows(columns))
                  : stored;
          if (!result.isReadableAs(encoding)) {
            result = BatchCompressor.replacePackedBuffers(result);
          }
          if (appendsCommitTime) {
            result = appendCommitTime(result, commitMillis);
          }
          return copyBatch(result, stored == null ? null : batch.getRowMask(buckets), pool);
        });
  }

  private RowBatch selectRows(DecodedColumnCache decodedColumns) {
    int[] rows = batch.selectChanges(buckets);
    List<Column> selected = new ArrayList<>(columns.size());
    for (ColumnDefinition column : columns) {
      selected.add(
          rows.length == batch.getRowCount()
              ? batch.decodeColumn(column)
              : Columns.selectRows(
                  decodedColumns.decodeColumn(batch, column), rows, 0, rows.length));
    }
    return new RowBatch(rows.length, selected);
  }

  private EncodedBatch encodeRows(List<ColumnDefinition> definitions, RowBatch rows) {
    return encoding == BufferEncoding.PLAIN
        ? ColumnEncoder.encodeBatch(
            definitions,
            rows,
            ByteBuffer.allocate(ColumnEncoder.getEncodedBytes(definitions, rows)))
        : BatchCompressor.compressBatch(definitions, rows, encoding);
  }

  private EncodedBatch appendCommitTime(EncodedBatch changes, long commitMillis) {
    RowBatch times =
        ChangeColumns.insertCommitTime(
            new RowBatch(changes.rowCount(), List.of()), 0, commitMillis);
    List<EncodedColumn> appended = new ArrayList<>(changes.columns());
    appended.addAll(encodeRows(List.of(ChangeColumns.COMMIT_TIME), times).columns());
    return new EncodedBatch(changes.rowCount(), appended, changes.isCompressed());
  }

  private static SendableBatch copyBatch(
      EncodedBatch source, @Nullable BitSet rowMask, DirectMemory pool) {
    ByteBuf memory = pool.allocateBuffer(source.getBodyBytes());
    List<EncodedColumn> copies = new ArrayList<>(source.columns().size());
    for (EncodedColumn column : source.columns()) {
      int start = memory.writerIndex();
      memory.writeBytes(column.bytes().duplicate());
      ByteBuffer bytes = memory.nioBuffer(start, column.bytes().remaining());
      copies.add(
          new EncodedColumn(
              column.nullCount(), bytes, column.bufferLengths(), column.childNodes()));
    }
    return new SendableBatch(
        new EncodedBatch(source.rowCount(), copies, source.isCompressed()), memory, rowMask);
  }
}
