package io.foldlake.format.parquet;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys in a file, in passes over a batch: the bloom filter drops most absent keys, the fence
 * keys select a {@link KeyGroup}, its hash table gives candidate rows, and their stored keys are
 * compared. Thread-safe.
 */
final class KeyIndex {
  private final BlockStore store;
  final TableSchema keySchema;
  private final @Nullable KeyGroup[] groups;

  KeyIndex(BlockStore store) {
    this.store = store;
    FileDirectory directory = store.directory;
    List<ColumnDefinition> columns = new ArrayList<>();
    List<Integer> keyIndexes = new ArrayList<>();
    for (int columnIndex : directory.keyIndexes()) {
      ColumnLayout layout = directory.columns().get(columnIndex);
      // The key encoding distinguishes only these three representations.
      ColumnType type = layout.physicalType().getWidestType();
      keyIndexes.add(columns.size());
      columns.add(new ColumnDefinition(layout.fieldId(), "key", type, false));
    }
    keySchema = new TableSchema(columns, keyIndexes);
    groups = new KeyGroup[Math.ceilDiv(directory.rowCount(), KeyGroup.ROW_COUNT)];
  }

  /**
   * Writes to {@code passed} the elements of {@code keyIndexes[from, to)} that pass the bloom
   * filter, and returns their number.
   */
  int filterKeys(long[] hashes, int[] keyIndexes, int from, int to, int[] passed) {
    int sizeBytes = store.directory.bloomSizeBytes();
    int firstBlock = store.directory.getFirstBloomBlock();
    BlockSource blocks =
        new BlockSource(
            store,
            true,
            indexes -> {
              for (int index = from; index < to; index++) {
                indexes.set(
                    firstBlock
                        + (BloomFilter.getOffset(hashes[keyIndexes[index]], sizeBytes)
                            >>> BloomFilter.PART_SHIFT));
              }
            });
    int prefetched = 0;
    // The probe loop is too long for the processor to overlap many of its cache misses, so a short
    // loop takes them first.
    for (int index = from; index < to; index++) {
      int offset = BloomFilter.getOffset(hashes[keyIndexes[index]], sizeBytes);
      if (store.getCachedBlock(firstBlock + (offset >>> BloomFilter.PART_SHIFT))
          instanceof Block.Raw part) {
        int start = part.start + (offset & (BloomFilter.PART_BYTES - 1));
        prefetched += part.data[start] + part.data[start + BloomFilter.BLOCK_BYTES - 1];
      }
    }
    blocks.prefetchSink = prefetched;
    int passedCount = 0;
    for (int index = from; index < to; index++) {
      int keyIndex = keyIndexes[index];
      long hash = hashes[keyIndex];
      int offset = BloomFilter.getOffset(hash, sizeBytes);
      Block.Raw part =
          (Block.Raw) blocks.getBlock(firstBlock + (offset >>> BloomFilter.PART_SHIFT));
      passed[passedCount] = keyIndex;
      passedCount +=
          BloomFilter.probeHash(
              part.data, part.start + (offset & (BloomFilter.PART_BYTES - 1)), hash);
    }
    return passedCount;
  }

  /**
   * Keeps in {@code keyIndexes[0, keyCount)} the keys that are in {@code range}, writes their rows,
   * and returns their number.
   */
  int findRows(
      KeyColumn keys,
      long[] hashes,
      int[] keyIndexes,
      int keyCount,
      RowRange range,
      int[] foundRows) {
    int[] groupIndexes = selectGroups(keys, keyIndexes, keyCount, range);
    char[][] tables = getTables(groupIndexes);
    int[] firstEntries = new int[keyCount];
    for (int index = 0; index < keyCount; index++) {
      firstEntries[index] =
          tables[index][KeyGroup.getFirstSlot(hashes[keyIndexes[index]], tables[index])];
    }

    int[] candidateKeys = new int[keyCount + keyCount / 8 + 1];
    int[] candidateRows = new int[candidateKeys.length];
    int candidateCount = 0;
    for (int index = 0; index < keyCount; index++) {
      char[] slots = tables[index];
      long hash = hashes[keyIndexes[index]];
      int tag = KeyGroup.getTag(hash);
      int slot = KeyGroup.getFirstSlot(hash, slots);
      for (int entry = firstEntries[index];
          entry != 0;
          entry = slots[++slot & (slots.length - 1)]) {
        if (candidateCount == candidateRows.length) {
          candidateKeys = Arrays.copyOf(candidateKeys, 2 * candidateCount);
          candidateRows = Arrays.copyOf(candidateRows, 2 * candidateCount);
        }
        candidateKeys[candidateCount] = keyIndexes[index];
        candidateRows[candidateCount] =
            groupIndexes[index] << KeyGroup.ROW_SHIFT | (entry & (KeyGroup.ROW_COUNT - 1));
        candidateCount += (((entry >>> KeyGroup.ROW_SHIFT) ^ tag) - 1) >>> 31;
      }
    }
    if (candidateCount == 0) {
      return 0;
    }

    KeyColumn storedKeys =
        KeyColumn.encodeKeys(
            keySchema,
            new RowGatherer(
                    store,
                    new Projection(store, keySchema.columns()),
                    candidateRows,
                    0,
                    candidateCount)
                .gatherRows());
    int foundCount = 0;
    for (int index = 0; index < candidateCount && foundCount < keyCount; index++) {
      int row = candidateRows[index];
      if (row >= range.fromRow()
          && row < range.toRow()
          && keys.compareKey(candidateKeys[index], storedKeys, index) == 0) {
        keyIndexes[foundCount] = candidateKeys[index];
        foundRows[foundCount++] = row;
      }
    }
    return foundCount;
  }

  /**
   * Returns for each key the last group of the range whose first key is not greater; the first
   * group can begin before the range.
   */
  private int[] selectGroups(KeyColumn keys, int[] keyIndexes, int keyCount, RowRange range) {
    int firstGroup = range.fromRow() >>> KeyGroup.ROW_SHIFT;
    int groupCount = ((range.toRow() - 1) >>> KeyGroup.ROW_SHIFT) - firstGroup + 1;
    int[] groupIndexes = new int[keyCount];
    Arrays.fill(groupIndexes, firstGroup);
    if (groupCount == 1) {
      return groupIndexes;
    }
    KeyColumn fences =
        ((Block.Fences)
                new BlockSource(store, true, _ -> {}).getBlock(store.directory.getFenceBlock()))
            .keys;
    if (keys.encodings() == null) {
      // A binary search without branches, of all keys in lockstep.
      long[] fencePrefixes = fences.prefixes();
      long[] prefixes = keys.prefixes();
      for (int remaining = groupCount; remaining > 1; remaining -= remaining >>> 1) {
        int half = remaining >>> 1;
        for (int index = 0; index < keyCount; index++) {
          long key = prefixes[keyIndexes[index]];
          long fence = fencePrefixes[groupIndexes[index] + half];
          // The borrow of the unsigned subtraction: all ones if key < fence.
          long borrow = ((~key & fence) | (~(key ^ fence) & (key - fence))) >> 63;
          groupIndexes[index] += half & ~(int) borrow;
        }
      }
    } else {
      selectGroupsRecursively(
          keys,
          keyIndexes,
          0,
          keyCount,
          fences,
          firstGroup,
          firstGroup + groupCount - 1,
          groupIndexes);
    }
    return groupIndexes;
  }

  /**
   * Searches for the middle key, whose group then bounds the searches of the ascending keys on
   * either side.
   */
  private static void selectGroupsRecursively(
      KeyColumn keys,
      int[] keyIndexes,
      int from,
      int to,
      KeyColumn fences,
      int firstGroup,
      int lastGroup,
      int[] groupIndexes) {
    if (from == to || firstGroup == lastGroup) {
      Arrays.fill(groupIndexes, from, to, firstGroup);
      return;
    }
    int index = (from + to) >>> 1;
    int low = firstGroup;
    for (int high = lastGroup; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (keys.compareKey(keyIndexes[index], fences, middle) >= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    groupIndexes[index] = low;
    selectGroupsRecursively(keys, keyIndexes, from, index, fences, firstGroup, low, groupIndexes);
    selectGroupsRecursively(keys, keyIndexes, index + 1, to, fences, low, lastGroup, groupIndexes);
  }

  /** Returns the slots of each group, and builds those that are not cached. */
  private char[][] getTables(int[] groupIndexes) {
    char[][] tables = new char[groupIndexes.length][];
    RowReader reader = null;
    for (int index = 0; index < tables.length; index++) {
      int groupIndex = groupIndexes[index];
      KeyGroup group = groups[groupIndex];
      if (group != null) {
        tables[index] = group.slots;
      } else if (index > 0 && groupIndex == groupIndexes[index - 1]) {
        tables[index] = tables[index - 1];
      } else {
        if (reader == null) {
          reader = createKeyReader(groupIndexes);
        }
        tables[index] = buildGroup(reader, groupIndex).slots;
      }
    }
    return tables;
  }

  /** Returns a reader whose first miss loads the key pages of all the groups that are not built. */
  private RowReader createKeyReader(int[] groupIndexes) {
    Projection projection = new Projection(store, keySchema.columns());
    return new RowReader(
        store,
        projection,
        true,
        (_, indexes) -> {
          for (ColumnLayout column : projection.getStoredColumns()) {
            for (int groupIndex : groupIndexes) {
              if (groups[groupIndex] == null) {
                column.addBlocks(groupIndex << KeyGroup.ROW_SHIFT, getEndRow(groupIndex), indexes);
              }
            }
          }
        });
  }

  private int getEndRow(int groupIndex) {
    return Math.min((groupIndex + 1) << KeyGroup.ROW_SHIFT, store.directory.rowCount());
  }

  private KeyGroup buildGroup(RowReader reader, int groupIndex) {
    RowBatch keyRows = reader.readRows(groupIndex << KeyGroup.ROW_SHIFT, getEndRow(groupIndex));
    KeyGroup group = new KeyGroup(KeyColumn.encodeKeys(keySchema, keyRows).computeHashes());
    if (store.pageSection.isAdmitted()) {
      groups[groupIndex] = group;
      store.pageSection.addBytes(group.getSizeBytes());
    }
    return group;
  }

  void clearGroups() {
    Arrays.fill(groups, null);
  }
}
