package io.foldlake.server.staging;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.protocol.KeyPosition;
import io.foldlake.server.protocol.SizeSample;
import io.foldlake.table.files.ParallelLoop;
import io.foldlake.table.metadata.MergeOptions;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.prepare.RowMerger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A part of a large commit on local disk, sorted by (bucket, key) and cut into blocks, so that a
 * range is read without the rest. It is never synced and does not outlive the process: its index
 * and checksums are in memory.
 */
final class SpillFile {

  private static final int BLOCKS_PER_CHUNK = 128;

  /** The upload waits for a spill, most of whose time is cache misses in gathering the blocks. */
  private static final int PARALLEL_BLOCK_COUNT = 64;

  private final Disk disk;
  private final String path;
  private final TableDefinition definition;
  private final List<Block> blocks = new ArrayList<>();
  private final List<SizeSample> largeRows = new ArrayList<>();
  private long writtenBytes;

  private record Extent(long offset, int length, int checksum) {}

  /** A row's position. If {@code prefix} is truncated, the file has the key at {@code wholeKey}. */
  private record Bound(KeyPosition prefix, @Nullable Extent wholeKey) {}

  private record Block(Bound first, Bound last, Extent rows, long decodedBytes, BitSet deletes) {}

  SpillFile(Disk disk, String path, TableDefinition definition) {
    this.disk = disk;
    this.path = path;
    this.definition = definition;
  }

  /**
   * Writes at most two changes of each key of {@code received}, so that a key repeated millions of
   * times does not fill a chunk.
   */
  void writeBlocks(
      Scheduler scheduler, List<StagedBlock> received, WriteMode mode, long maxChunkBytes)
      throws IOException {
    boolean isLastWrite = isLastWrite(definition, mode);
    List<StagedBlock> staged =
        isLastWrite
            ? received
            : List.of(
                StagedBlock.createBlock(
                    definition,
                    RowMerger.reduceRows(
                        definition, mode, received.stream().map(StagedBlock::changes).toList())));
    RowSelection selection =
        new RowSelection(
            createFullBucketSet(),
            KeyPosition.atBucketStart(0),
            KeyPosition.atBucketStart(definition.bucketCount()),
            null);
    staged.forEach(selection::addBlock);
    ChangeBatch changes = selection.buildChanges();
    int[] buckets = staged.stream().flatMapToInt(block -> Arrays.stream(block.buckets())).toArray();
    KeyColumn keys = StagedBlock.encodeKeys(definition.schema(), changes);
    int[] order = keys.sortRows(buckets);
    int rowCount = 0;
    for (int index = 0; index < buckets.length; index++) {
      if (!isLastWrite
          || mode.hasVersionOnlyDeletes()
          || index + 1 == buckets.length
          || keys.compareKey(order[index], keys, order[index + 1]) != 0) {
        order[rowCount++] = order[index];
      }
    }
    long rowBytes = changes.rows().getSizeBytes() / buckets.length + 1;
    int blockRowCount = (int) Math.max(1, maxChunkBytes / BLOCKS_PER_CHUNK / rowBytes);
    int[] starts = findBlockStarts(buckets, order, rowCount, blockRowCount);
    long largeRowBytes = Math.ceilDiv(maxChunkBytes, SizeSample.KEY_SAMPLES_PER_CHUNK);
    try (Disk.OutputFile output = disk.createFile(path)) {
      ByteBuffer[] encodedBlocks = new ByteBuffer[PARALLEL_BLOCK_COUNT];
      long[] decodedBytes = new long[PARALLEL_BLOCK_COUNT];
      for (int block = 0; block < starts.length - 1; block++) {
        if (block % PARALLEL_BLOCK_COUNT == 0) {
          int firstBlock = block;
          ParallelLoop.runIterations(
              scheduler,
              Math.min(PARALLEL_BLOCK_COUNT, starts.length - 1 - firstBlock),
              index -> {
                RowBatch rows =
                    changes
                        .rows()
                        .selectRows(
                            order, starts[firstBlock + index], starts[firstBlock + index + 1]);
                decodedBytes[index] = rows.getSizeBytes();
                encodedBlocks[index] =
                    HeapGuard.callWithMemory(decodedBytes[index], rows::encodeBatch);
              });
        }
        int from = starts[block];
        int to = starts[block + 1];
        BitSet deletes = new BitSet();
        for (int index = from; index < to; index++) {
          deletes.set(index - from, changes.deletes().get(order[index]));
        }
        if (decodedBytes[block % PARALLEL_BLOCK_COUNT] >= largeRowBytes) {
          for (int row : Arrays.copyOfRange(order, from, to)) {
            long sizeBytes =
                to - from == 1
                    ? decodedBytes[block % PARALLEL_BLOCK_COUNT]
                    : changes.rows().getSizeBytes(row, row + 1);
            if (sizeBytes >= largeRowBytes) {
              largeRows.add(
                  new SizeSample(
                      SizeSample.truncatePosition(buckets[row], keys.getKey(row)), sizeBytes));
            }
          }
        }
        Bound first = writeBound(output, buckets[order[from]], keys.getKey(order[from]));
        blocks.add(
            new Block(
                first,
                to - from == 1
                    ? first
                    : writeBound(output, buckets[order[to - 1]], keys.getKey(order[to - 1])),
                writeBytes(output, encodedBlocks[block % PARALLEL_BLOCK_COUNT]),
                decodedBytes[block % PARALLEL_BLOCK_COUNT],
                deletes));
      }
    }
  }

  private Bound writeBound(Disk.OutputFile output, int bucket, byte[] key) throws IOException {
    KeyPosition prefix = SizeSample.truncatePosition(bucket, key);
    return new Bound(
        prefix, SizeSample.isTruncated(prefix) ? writeBytes(output, ByteBuffer.wrap(key)) : null);
  }

  private Extent writeBytes(Disk.OutputFile output, ByteBuffer bytes) throws IOException {
    Extent extent = new Extent(writtenBytes, bytes.remaining(), computeChecksum(bytes));
    output.write(bytes);
    writtenBytes += extent.length();
    return extent;
  }

  /** Returns the key and the size of each row that is large enough for a key sample. */
  Stream<SizeSample> streamLargeRows() {
    return largeRows.stream();
  }

  static boolean isLastWrite(TableDefinition definition, WriteMode mode) {
    return mode.isVerbatim() || definition.options().merge().rule() == MergeOptions.Rule.LAST_WRITE;
  }

  /** Returns the index in {@code order} at which each block starts, and then {@code rowCount}. */
  private static int[] findBlockStarts(
      int[] buckets, int[] order, int rowCount, int blockRowCount) {
    IntStream.Builder starts = IntStream.builder().add(0);
    for (int from = 0, to; from < rowCount; from = to) {
      to = from + 1;
      // A block ends with its bucket unless it is small, so that few owners read it.
      while (to < rowCount
          && to - from < blockRowCount
          && (to - from < blockRowCount / 8 || buckets[order[to]] == buckets[order[to - 1]])) {
        to++;
      }
      starts.add(to);
    }
    return starts.build().toArray();
  }

  private BitSet createFullBucketSet() {
    BitSet buckets = new BitSet();
    buckets.set(0, definition.bucketCount());
    return buckets;
  }

  Stream<SizeSample> streamSamples() {
    return blocks.stream()
        .map(block -> new SizeSample(block.first().prefix(), block.decodedBytes()));
  }

  /** Passes the blocks that can have rows of {@code selection}. Throws UncheckedIOException. */
  void readBlocks(RowSelection selection, Consumer<StagedBlock> consumer) {
    for (int index : findBlocks(selection)) {
      consumer.accept(readBlock(index));
    }
  }

  /** Returns the blocks that can have rows of {@code selection}. Throws UncheckedIOException. */
  int[] findBlocks(RowSelection selection) {
    return IntStream.range(
            Math.max(0, countBlocksBefore(selection.getFrom()) - 1),
            countBlocksBefore(selection.getTo()))
        .filter(index -> overlapsSelection(blocks.get(index), selection))
        .toArray();
  }

  private boolean overlapsSelection(Block block, RowSelection selection) {
    return selection.hasBucketBetween(
            block.first().prefix().bucket(), block.last().prefix().bucket())
        && !isBefore(block.last(), selection.getFrom());
  }

  /** Returns the number of blocks whose first row precedes {@code position}. */
  private int countBlocksBefore(KeyPosition position) {
    int low = 0;
    for (int high = blocks.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBefore(blocks.get(middle).first(), position)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isBefore(Bound bound, KeyPosition position) {
    KeyPosition prefix = SizeSample.truncatePosition(position.bucket(), position.key());
    int order = KeyPosition.ORDER.compare(bound.prefix(), prefix);
    return (order == 0 ? KeyPosition.ORDER.compare(readPosition(bound), position) : order) < 0;
  }

  /** Returns the whole first key of a block, which it reads if the index has only a prefix. */
  KeyPosition readFirstPosition(int blockIndex) {
    return readPosition(blocks.get(blockIndex).first());
  }

  private KeyPosition readPosition(Bound bound) {
    Extent wholeKey = bound.wholeKey();
    return wholeKey == null
        ? bound.prefix()
        : new KeyPosition(bound.prefix().bucket(), readBytes(wholeKey).array());
  }

  long getDecodedBytes(int blockIndex) {
    return blocks.get(blockIndex).decodedBytes();
  }

  private StagedBlock readBlock(int blockIndex) {
    Block block = blocks.get(blockIndex);
    RowBatch rows =
        HeapGuard.callWithMemory(
            block.rows().length() + block.decodedBytes(),
            () -> RowBatch.decodeBatch(readBytes(block.rows())));
    return StagedBlock.createBlock(definition, new ChangeBatch(rows, block.deletes()));
  }

  private ByteBuffer readBytes(Extent extent) {
    try (Disk.InputFile input = disk.openFile(path)) {
      ByteBuffer bytes = ByteBuffer.allocate(extent.length());
      if (input.read(bytes, extent.offset()) != extent.length()
          || computeChecksum(bytes.flip()) != extent.checksum()) {
        throw new IOException(
            "spill file=%s is corrupt at offset=%d".formatted(path, extent.offset()));
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void deleteFile() throws IOException {
    disk.delete(path);
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }
}
