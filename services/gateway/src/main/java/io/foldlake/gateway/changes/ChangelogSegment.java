package io.foldlake.gateway.changes;

import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.ChangelogProjection;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.gateway.memory.DirectMemory;
import io.foldlake.runtime.LoadingCache;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.TableDefinition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The unit in which changelog files are fetched and cached: a small file, or about 2 MiB of a large
 * one. From another node it has only the selected columns and buckets. From this node it has all,
 * so that readers with any selection share one read, unless the reader filters by key. See
 * journal/single-stream.md.
 *
 * @param selection in the bucket count of the snapshot
 */
record ChangelogSegment(
    TableHandle table,
    long snapshotId,
    ChangelogFile file,
    FileSelection selection,
    Key key,
    Supplier<BitSet> skippedRows) {
  /** Identifies the content of a segment among those of all tables. */
  record Key(
      String tableId,
      long fileId,
      int segmentIndex,
      List<ColumnDefinition> columns,
      BitSet buckets,
      boolean acceptsMasks) {}

  /** The batches of a segment, which are views of {@code memory}. */
  record Content(ByteBuf memory, List<ChangelogBatch> batches) {}

  /**
   * Returns the selected segments of a snapshot, in the order in which its changes are sent.
   * Blocks, but reads no changelog file.
   */
  static List<ChangelogSegment> listSegments(
      TableHandle table, long snapshotId, FileSelection requested) {
    List<ChangelogFile> files = table.getChangelogFiles(snapshotId);
    TableDefinition latest = table.getDefinition();
    FileSelection selection = requested.convertBuckets(latest.getBucketCountAt(snapshotId));
    List<ColumnDefinition> allColumns = latest.revertColumnsTo(snapshotId).schema().columns();
    List<ColumnDefinition> selectedColumns = selection.selectColumns(allColumns);
    LoadingCache<ChangelogFile, BitSet> skippedRowsByFile = new LoadingCache<>(1, _ -> 0);
    List<ChangelogSegment> segments = new ArrayList<>();
    for (ChangelogFile file : files) {
      if (!selection.includesFile(file)) {
        continue;
      }
      boolean isWhole = !selection.isByKey() && table.isChangelogLocal(file);
      List<ColumnDefinition> columns = isWhole ? allColumns : selectedColumns;
      BitSet buckets = isWhole ? file.buckets() : selection.selectBuckets(file);
      Supplier<BitSet> skippedRows =
          file.skippedRows() == null
              ? BitSet::new
              : () ->
                  skippedRowsByFile.getValue(file, () -> table.readSkippedRows(snapshotId, file));
      // Streams share all other files, whatever they accept.
      boolean acceptsMasks = selection.acceptsMasks() && file.skippedRows() != null;
      int segmentCount = ChangelogProjection.countSegments(file.file().sizeBytes());
      for (int index = 0; index < segmentCount; index++) {
        Key key =
            new Key(table.getTableId(), file.file().id(), index, columns, buckets, acceptsMasks);
        segments.add(new ChangelogSegment(table, snapshotId, file, selection, key, skippedRows));
      }
    }
    return segments;
  }

  /** Returns the expected size of the content with all columns and buckets. */
  int estimateSizeBytes() {
    return ChangelogProjection.computeSegmentBytes(file.file().sizeBytes());
  }

  /** Fetches the segment into direct memory, from which sockets send it. Blocks. */
  Content loadContent(DirectMemory pool) {
    return loadContent(pool::allocateBuffer);
  }

  /** Fetches the segment to the heap. Blocks. */
  List<ChangelogBatch> readBatches() {
    return loadContent(sizeBytes -> Unpooled.wrappedBuffer(new byte[sizeBytes]).clear()).batches();
  }

  private Content loadContent(IntFunction<ByteBuf> allocator) {
    ChangelogProjection projection =
        new ChangelogProjection(
            snapshotId,
            file.file().sizeBytes(),
            key.segmentIndex(),
            key.columns(),
            key.buckets(),
            skippedRows.get(),
            key.acceptsMasks());
    List<ByteBuffer> parts = table.readChangelog(file, projection);
    ByteBuf memory = allocator.apply(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    try {
      parts.forEach(memory::writeBytes);
      return new Content(memory, projection.parseBatches(memory.nioBuffer()));
    } catch (RuntimeException e) {
      memory.release();
      throw e;
    }
  }
}
