package io.foldlake.format.parquet;

import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of a data file in which one read finds a key or returns a whole row. Damage or a
 * concurrent close is an {@link IOException}, after which the data file can answer. Thread-safe.
 */
final class RowFile {
  /** For each block its first row, page and key. The arrays end with the row and page counts. */
  record Index(int[] firstRows, int[] firstPages, KeyColumn firstKeys) {
    long getSizeBytes() {
      BytesColumn encodings = firstKeys.encodings();
      return 1024
          + (2L * Integer.BYTES + Long.BYTES) * firstRows.length
          + (encodings == null ? 0 : encodings.getSizeBytes());
    }

    long getFileBytes() {
      return (long) RowBlock.PAGE_BYTES * firstPages[firstPages.length - 1];
    }

    int findBlock(int row) {
      int index = Arrays.binarySearch(firstRows, row);
      return index >= 0 ? index : -index - 2;
    }
  }

  final int fileId;
  final Index index;
  final Disk.InputFile input;
  final HeldBlocks heldBlocks;
  private final BlockStore store;

  RowFile(int fileId, Index index, Disk.InputFile input, BlockStore store, HeldBlocks heldBlocks) {
    this.fileId = fileId;
    this.index = index;
    this.input = input;
    this.store = store;
    this.heldBlocks = heldBlocks;
  }

  /** As {@link KeyIndex#findRows}. The arrays are unchanged after an exception. */
  int findRows(
      KeyColumn keys,
      long[] hashes,
      int[] keyIndexes,
      int keyCount,
      RowRange range,
      int[] foundRows)
      throws IOException {
    RowBlock[] keyBlocks = readBlocks(selectBlocks(keys, keyIndexes, keyCount, range));
    int[] candidateKeys = new int[2 * keyCount];
    int[] candidateRows = new int[candidateKeys.length];
    RowBlock[] candidateBlocks = new RowBlock[candidateKeys.length];
    int count = 0;
    for (int key = 0; key < keyCount; key++) {
      RowBlock block = keyBlocks[key];
      byte tag = RowBlock.computeTag(hashes[keyIndexes[key]]);
      for (int row = block.findTag(tag, Math.max(0, range.fromRow() - block.firstRow));
          row < Math.min(block.rowCount, range.toRow() - block.firstRow);
          row = block.findTag(tag, row + 1)) {
        if (count == candidateRows.length) {
          candidateKeys = Arrays.copyOf(candidateKeys, 2 * count);
          candidateRows = Arrays.copyOf(candidateRows, 2 * count);
          candidateBlocks = Arrays.copyOf(candidateBlocks, 2 * count);
        }
        candidateKeys[count] = keyIndexes[key];
        candidateRows[count] = block.firstRow + row;
        candidateBlocks[count++] = block;
      }
    }
    if (count == 0) {
      heldBlocks.recycleBlocks(keyBlocks);
      return 0;
    }
    TableSchema keySchema = store.keyIndex.keySchema;
    KeyColumn storedKeys =
        KeyColumn.encodeKeys(
            keySchema,
            decodeRows(
                new Projection(store, keySchema.columns()), candidateBlocks, candidateRows, count));
    int foundCount = 0;
    for (int candidate = 0; candidate < count && foundCount < keyCount; candidate++) {
      if (keys.compareKey(candidateKeys[candidate], storedKeys, candidate) == 0) {
        keyIndexes[foundCount] = candidateKeys[candidate];
        int row = candidateRows[candidate];
        foundRows[foundCount++] = row;
        RowBlock block = candidateBlocks[candidate];
        heldBlocks.addBlock(getHeldId(~row), block.extractRow(row - block.firstRow));
      }
    }
    heldBlocks.recycleBlocks(keyBlocks);
    return foundCount;
  }

  RowBatch gatherRows(Projection projection, int[] rows, int from, int to) throws IOException {
    // A search reads the tombstone flags of its matches before anybody reads their rows.
    boolean isLastRead = !projection.getColumns().equals(List.of(DataFile.TOMBSTONE_COLUMN));
    RowBlock[] blocks = new RowBlock[to - from];
    int[] missingPositions = new int[blocks.length];
    int[] missingBlocks = new int[blocks.length];
    int missingCount = 0;
    for (int position = 0; position < blocks.length; position++) {
      int row = Objects.checkIndex(rows[from + position], store.directory.rowCount());
      RowBlock held =
          isLastRead
              ? heldBlocks.removeBlock(getHeldId(~row))
              : heldBlocks.findBlock(getHeldId(~row));
      if (held != null) {
        blocks[position] = held;
      } else {
        missingPositions[missingCount] = position;
        missingBlocks[missingCount++] = index.findBlock(row);
      }
    }
    RowBlock[] loaded = readBlocks(Arrays.copyOf(missingBlocks, missingCount));
    for (int missing = 0; missing < missingCount; missing++) {
      blocks[missingPositions[missing]] = loaded[missing];
    }
    return decodeRows(projection, blocks, Arrays.copyOfRange(rows, from, to), to - from);
  }

  /** Returns for each key the last block of {@code range} whose first key is not greater. */
  int[] selectBlocks(KeyColumn keys, int[] keyIndexes, int keyCount, RowRange range) {
    int[] blockIndexes = new int[keyCount];
    int blockCount = index.firstKeys.rowCount();
    int low = range.fromRow() == 0 ? 0 : index.findBlock(range.fromRow());
    int lastBlock =
        range.toRow() == store.directory.rowCount()
            ? blockCount - 1
            : index.findBlock(range.toRow() - 1);
    for (int key = 0; key < keyCount; key++) {
      for (int high = lastBlock; low < high; ) {
        int middle = (low + high + 1) >>> 1;
        if (keys.compareKey(keyIndexes[key], index.firstKeys, middle) >= 0) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      blockIndexes[key] = low;
    }
    return blockIndexes;
  }

  boolean isHeld(int block) {
    return heldBlocks.findBlock(getHeldId(block)) != null;
  }

  void adviseBlock(int block) {
    input.prefetch((long) RowBlock.PAGE_BYTES * index.firstPages[block], getBlockBytes(block));
  }

  Disk.RangeRead describeRead(int block) {
    int length = getBlockBytes(block);
    return new Disk.RangeRead(
        input,
        (long) RowBlock.PAGE_BYTES * index.firstPages[block],
        ByteBuffer.wrap(heldBlocks.allocateBlock(length), 0, length));
  }

  /**
   * Keeps the target of {@link #describeRead}. Returns whether it was intact and there was room.
   */
  boolean holdBlock(int block, ByteBuffer target) {
    RowBlock parsed = parseBlock(block, target);
    return parsed != null && heldBlocks.addBlock(getHeldId(block), parsed);
  }

  /** {@code part} is the index of a block, or the complement of a row. */
  private long getHeldId(int part) {
    // Long.hashCode is the XOR of both halves, so the file's half is spread.
    return (fileId * 0x9E3779B1L) << 32 | Integer.toUnsignedLong(part);
  }

  int getBlockBytes(int block) {
    return RowBlock.PAGE_BYTES * (index.firstPages[block + 1] - index.firstPages[block]);
  }

  private RowBlock[] readBlocks(int[] blockIndexes) throws IOException {
    if (blockIndexes.length > 1) {
      RowPrefetch prefetch = new RowPrefetch();
      prefetch.addBlocks(this, blockIndexes);
      prefetch.loadBlocks();
    }
    RowBlock[] blocks = new RowBlock[blockIndexes.length];
    for (int position = 0; position < blocks.length; position++) {
      blocks[position] =
          position > 0 && blockIndexes[position] == blockIndexes[position - 1]
              ? blocks[position - 1]
              : readBlock(blockIndexes[position]);
    }
    return blocks;
  }

  private RowBlock readBlock(int block) throws IOException {
    RowBlock held = heldBlocks.removeBlock(getHeldId(block));
    if (held != null) {
      return held;
    }
    Disk.RangeRead read = describeRead(block);
    input.read(read.target(), read.offset());
    RowBlock parsed = parseBlock(block, read.target());
    if (parsed == null) {
      throw new IOException(
          "block=%d is truncated or does not match its checksum".formatted(block));
    }
    return parsed;
  }

  /** Returns null unless {@code target} was filled with an intact block. */
  @SuppressWarnings("ByteBufferBackingArray") // describeRead wraps a whole array.
  private @Nullable RowBlock parseBlock(int block, ByteBuffer target) {
    byte[] data = target.array();
    if (target.hasRemaining()
        || Bytes.getInt(data, 0)
            != RowBlock.computeChecksum(data, 0, target.limit(), fileId, index.firstPages[block])) {
      return null;
    }
    int firstRow = index.firstRows[block];
    return new RowBlock(
        data, firstRow, index.firstRows[block + 1] - firstRow, store.directory.columns().size());
  }

  private RowBatch decodeRows(Projection projection, RowBlock[] blocks, int[] rows, int rowCount) {
    BlockSource dictionaries = new BlockSource(store, true, _ -> {});
    return projection.decodeRows(
        rowCount,
        layout -> {
          int column = Projection.findColumn(store.directory.columns(), layout.fieldId(), 0);
          boolean hasContent = !layout.physicalType().isStoredAsLong() && !layout.needsDictionary();
          long[] values = new long[rowCount];
          long[] validity = Bitmaps.allocateBits(rowCount);
          int valueCount = 0;
          for (int position = 0; position < rowCount; position++) {
            int row = rows[position] - blocks[position].firstRow;
            if (!blocks[position].isNull(column, row)) {
              validity[position >>> 6] |= 1L << position;
              values[hasContent ? position : valueCount] = blocks[position].getValue(column, row);
              valueCount++;
            }
          }
          if (hasContent) {
            return copyByteArrays(
                column, blocks, rows, values, valueCount == rowCount ? null : validity);
          }
          return layout.needsDictionary()
              ? Projection.insertNulls(
                  projection.decodeCodes(dictionaries, layout, values, valueCount),
                  rowCount,
                  validity)
              : Projection.insertNulls(values, valueCount, validity);
        });
  }

  private static BytesColumn copyByteArrays(
      int column, RowBlock[] blocks, int[] rows, long[] lengths, long @Nullable [] validity) {
    long sizeBytes = 0;
    for (long length : lengths) {
      sizeBytes += length;
    }
    byte[] data = Bytes.allocatePadded(sizeBytes);
    int[] offsets = new int[lengths.length + 1];
    for (int position = 0; position < lengths.length; position++) {
      int length = (int) lengths[position];
      blocks[position].copyBytes(
          column, rows[position] - blocks[position].firstRow, data, offsets[position], length);
      offsets[position + 1] = offsets[position] + length;
    }
    return new BytesColumn(lengths.length, offsets, data, validity);
  }
}
