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

  /** Rows from {@code first} up to, and excluding, {@code end}. */
  private record Block(
      KeyPosition first,
      KeyPosition end,
      long offset,
      int length,
      long decodedBytes,
      int checksum,
      BitSet deletes) {}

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
      long offset = 0;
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
        ByteBuffer bytes = encodedBlocks[block % PARALLEL_BLOCK_COUNT];
        byte[] firstKey = keys.getKey(order[from]);
        byte[] lastKey = keys.getKey(order[to - 1]);
        int lastBucket = buckets[order[to - 1]];
        blocks.add(
            new Block(
                SizeSample.truncatePosition(buckets[order[from]], firstKey),
                lastKey.length < SizeSample.MAX_KEY_BYTES
                    ? new KeyPosition(lastBucket, Arrays.copyOf(lastKey, lastKey.length + 1))
                    : KeyPosition.atBucketStart(lastBucket + 1),
                offset,
                bytes.remaining(),
                decodedBytes[block % PARALLEL_BLOCK_COUNT],
                computeChecksum(bytes),
                deletes));
        offset += bytes.remaining();
        output.write(bytes);
      }
    }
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
    return blocks.stream().map(block -> new SizeSample(block.first(), block.decodedBytes()));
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
        .filter(
            index -> selection.overlapsRange(blocks.get(index).first(), blocks.get(index).end()))
        .toArray();
  }

  /** Returns the number of blocks whose first row precedes {@code position}. */
  private int countBlocksBefore(KeyPosition position) {
    KeyPosition prefix = SizeSample.truncatePosition(position.bucket(), position.key());
    int low = 0;
    for (int high = blocks.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = KeyPosition.ORDER.compare(blocks.get(middle).first(), prefix);
      if (order < 0
          || (order == 0 && KeyPosition.ORDER.compare(readFirstPosition(middle), position) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the whole first key of a block, which it reads if the index has only a prefix. */
  KeyPosition readFirstPosition(int blockIndex) {
    KeyPosition first = blocks.get(blockIndex).first();
    return SizeSample.isTruncated(first)
        ? new KeyPosition(
            first.bucket(),
            StagedBlock.encodeKeys(definition.schema(), readBlock(blockIndex).changes()).getKey(0))
        : first;
  }

  long getDecodedBytes(int blockIndex) {
    return blocks.get(blockIndex).decodedBytes();
  }

  private StagedBlock readBlock(int blockIndex) {
    Block block = blocks.get(blockIndex);
    RowBatch rows =
        HeapGuard.callWithMemory(
            block.length() + block.decodedBytes(), () -> RowBatch.decodeBatch(readBytes(block)));
    return StagedBlock.createBlock(definition, new ChangeBatch(rows, block.deletes()));
  }

  private ByteBuffer readBytes(Block block) {
    try (Disk.InputFile input = disk.openFile(path)) {
      ByteBuffer bytes = ByteBuffer.allocate(block.length());
      if (input.read(bytes, block.offset()) != block.length()
          || computeChecksum(bytes.flip()) != block.checksum()) {
        throw new IOException(
            "spill file=%s is corrupt at offset=%d".formatted(path, block.offset()));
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
