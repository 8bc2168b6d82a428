package io.foldlake.gateway;

import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.ChangelogReader;
import io.foldlake.changelog.EarlyChangelog;
import io.foldlake.format.RangeReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.ChangelogFile;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The unit in which changelog files are fetched and cached: a small file, or one batch of a large
 * one.
 *
 * @param parser returns the batches in a copy of the segment's bytes
 */
record ChangelogSegment(
    Key key,
    int sizeBytes,
    int fileFirstBucket,
    Supplier<ByteBuffer> fetcher,
    Function<ByteBuffer, List<ChangelogBatch>> parser) {
  private static final int MAX_WHOLE_FILE_BYTES = 4 << 20;

  /** Identifies a segment among those of all tables. */
  record Key(String tableId, long fileId, int firstBatchIndex) {}

  /** The batches of a segment, which are views of {@code memory}. */
  record Content(ByteBuf memory, List<ChangelogBatch> batches) {}

  /**
   * Returns the selected segments of a snapshot, in the order in which its changes are sent.
   * Blocks.
   */
  static List<ChangelogSegment> listSegments(
      TableHandle table, long snapshotId, FileSelection selection) {
    List<ChangelogSegment> segments = new ArrayList<>();
    for (ChangelogFile file : table.getChangelogFiles(snapshotId)) {
      if (!selection.includesFile(file)) {
        continue;
      }
      int fileBytes = file.file().sizeBytes();
      RangeReader bytes = table.openChangelogFile(snapshotId, file);
      boolean isEarly = file.skippedRows() != null;
      if (fileBytes <= MAX_WHOLE_FILE_BYTES && !isEarly) {
        segments.add(
            new ChangelogSegment(
                new Key(table.getTableId(), file.file().id(), 0),
                fileBytes,
                file.getFirstBucket(),
                () -> bytes.readRange(0, fileBytes),
                ChangelogSegment::parseFile));
        continue;
      }
      ChangelogReader reader = new ChangelogReader(bytes, fileBytes);
      for (int index = 0; index < reader.getBatchCount(); index++) {
        int batchIndex = index;
        int[] buckets = reader.getBucketRanges(index).buckets();
        if (!selection.intersectsRange(buckets[0], buckets[buckets.length - 1])) {
          continue;
        }
        segments.add(
            new ChangelogSegment(
                new Key(table.getTableId(), file.file().id(), index),
                reader.getBatchBytes(index),
                file.getFirstBucket(),
                isEarly
                    ? () ->
                        EarlyChangelog.rewriteBatch(
                            reader,
                            batchIndex,
                            table.readSkippedRows(snapshotId, file),
                            table.getDefinition().revertColumnsTo(snapshotId).schema(),
                            snapshotId)
                    : () -> reader.readBatchBytes(batchIndex),
                isEarly
                    ? ChangelogSegment::parseFile
                    : copy -> List.of(reader.wrapBatch(batchIndex, copy))));
      }
    }
    return segments;
  }

  /** Fetches the segment into direct memory, from which sockets send it. Blocks. */
  Content loadContent(DirectMemory pool) {
    ByteBuffer fetched = fetcher.get();
    ByteBuf memory = pool.allocateBuffer(fetched.remaining());
    try {
      return new Content(memory, parser.apply(memory.writeBytes(fetched.duplicate()).nioBuffer()));
    } catch (RuntimeException e) {
      memory.release();
      throw e;
    }
  }

  private static List<ChangelogBatch> parseFile(ByteBuffer content) {
    ChangelogReader reader = ChangelogReader.wrapFile(content);
    return IntStream.range(0, reader.getBatchCount()).mapToObj(reader::readBatch).toList();
  }
}
