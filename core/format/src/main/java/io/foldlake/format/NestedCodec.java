package io.foldlake.format;

import io.foldlake.format.ColumnType.Kind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a {@link ColumnTree} and the bytes in which a table holds each nested value, as
 * docs/formats/nested-value.md specifies. Equal values have equal bytes, and a value is about as
 * large as its tree, so the table needs no knowledge of nested types to compare or bound them.
 */
public final class NestedCodec {
  private static final int FIXED_BYTES = ColumnValues.DECIMAL_BYTES;

  private NestedCodec() {}

  /**
   * Returns the encoded rows, or null if they exceed {@code maxBytes}. The null rows of {@code
   * tree} are empty.
   */
  public static @Nullable BytesColumn encodeValues(
      ColumnType type, ColumnTree tree, long @Nullable [] validity, int maxBytes) {
    int rowCount = tree.rowCount();
    long sizeBytes = 0;
    for (int row = 0; row < rowCount && sizeBytes <= maxBytes; row++) {
      sizeBytes += tree.isNull(row) ? 0 : measureValue(type, tree, row, false);
    }
    if (sizeBytes > maxBytes) {
      return null;
    }
    byte[] data = Bytes.allocatePadded(sizeBytes);
    ByteBuffer output = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN);
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      if (!tree.isNull(row)) {
        writeValue(type, tree, row, false, output);
      }
      offsets[row + 1] = output.position();
    }
    return new BytesColumn(rowCount, offsets, data, validity);
  }

  private static long measureValue(ColumnType type, ColumnTree tree, int row, boolean isInNull) {
    boolean isNull = isInNull || tree.isNull(row);
    return 1
        + switch (tree) {
          case ColumnTree.Leaf(LongColumn _) -> Long.BYTES;
          case ColumnTree.Leaf _ when type.hasFixedLength() -> FIXED_BYTES;
          case ColumnTree.Leaf(BytesColumn bytes) ->
              Integer.BYTES + (isNull ? 0L : bytes.offsets()[row + 1] - bytes.offsets()[row]);
          case ColumnTree.Branch branch -> measureChildren(type, branch, row, isNull);
        };
  }

  private static long measureChildren(
      ColumnType type, ColumnTree.Branch branch, int row, boolean isNull) {
    long sizeBytes = 0;
    if (type.kind() == Kind.STRUCT) {
      for (int index = 0; index < branch.children().size(); index++) {
        sizeBytes +=
            measureValue(type.getChildType(index), branch.children().get(index), row, isNull);
      }
      return sizeBytes;
    }
    for (int entry = branch.offsets()[row]; !isNull && entry < branch.offsets()[row + 1]; entry++) {
      sizeBytes += measureValue(type.getChildType(0), branch.children().getFirst(), entry, false);
    }
    return Integer.BYTES + sizeBytes;
  }

  private static void writeValue(
      ColumnType type, ColumnTree tree, int row, boolean isInNull, ByteBuffer output) {
    boolean isNull = isInNull || tree.isNull(row);
    output.put((byte) (isNull ? 0 : 1));
    switch (tree) {
      case ColumnTree.Leaf(LongColumn longs) -> output.putLong(isNull ? 0 : longs.values()[row]);
      case ColumnTree.Leaf _ when isNull && type.hasFixedLength() -> output.putLong(0).putLong(0);
      case ColumnTree.Leaf(BytesColumn bytes) -> {
        int length = isNull ? 0 : bytes.offsets()[row + 1] - bytes.offsets()[row];
        if (!type.hasFixedLength()) {
          output.putInt(length);
        }
        output.put(bytes.data(), bytes.offsets()[row], length);
      }
      case ColumnTree.Branch struct when type.kind() == Kind.STRUCT -> {
        for (int index = 0; index < struct.children().size(); index++) {
          writeValue(type.getChildType(index), struct.children().get(index), row, isNull, output);
        }
      }
      case ColumnTree.Branch list -> {
        int from = list.offsets()[row];
        int to = isNull ? from : list.offsets()[row + 1];
        output.putInt(to - from);
        for (int entry = from; entry < to; entry++) {
          writeValue(type.getChildType(0), list.children().getFirst(), entry, false, output);
        }
      }
    }
  }

  /**
   * Decodes the rows {@code [from, to)}. A row that is empty and not null, as that of a delete, is
   * an empty list or map, or a struct of nulls.
   */
  public static ColumnTree decodeValues(ColumnType type, BytesColumn column, int from, int to) {
    TreeBuilder builder = new TreeBuilder(type);
    ByteBuffer input = ByteBuffer.wrap(column.data()).order(ByteOrder.LITTLE_ENDIAN);
    int[] offsets = column.offsets();
    for (int row = from; row < to; row++) {
      if (column.isNull(row) || offsets[row] == offsets[row + 1]) {
        builder.appendEmpty(!column.isNull(row));
      } else {
        builder.readValue(input.limit(offsets[row + 1]).position(offsets[row]));
      }
    }
    return builder.buildTree();
  }

  private static final class TreeBuilder {
    private static final int INITIAL_CAPACITY = 64;

    private final ColumnType type;
    private final boolean isLong;
    private final List<TreeBuilder> children;
    private int rowCount;
    private int capacity = INITIAL_CAPACITY;
    private long[] validity = Bitmaps.allocateBits(INITIAL_CAPACITY);
    private long[] longs = new long[INITIAL_CAPACITY];
    private int[] offsets = new int[INITIAL_CAPACITY + 1];
    private byte[] data = Bytes.allocatePadded(0);

    TreeBuilder(ColumnType type) {
      this.type = type;
      isLong = type.isStoredAsLong();
      children = type.children().stream().map(child -> new TreeBuilder(child.type())).toList();
    }

    /** Makes room for {@code addedCount} rows in one step, so that a long list is not copied. */
    private void reserveRows(int addedCount) {
      if (addedCount > capacity - rowCount) {
        capacity = Math.max(Math.addExact(rowCount, addedCount), capacity + capacity / 2);
        validity = Arrays.copyOf(validity, Bitmaps.getWordCount(capacity));
        longs = isLong ? Arrays.copyOf(longs, capacity) : longs;
        offsets = isLong ? offsets : Arrays.copyOf(offsets, capacity + 1);
      }
    }

    /** Appends a row that is zero or has no bytes and entries, and returns its index. */
    private int appendRow(boolean isPresent) {
      reserveRows(1);
      validity[rowCount >>> 6] |= (isPresent ? 1L : 0L) << rowCount;
      if (!isLong) {
        offsets[rowCount + 1] = offsets[rowCount];
      }
      return rowCount++;
    }

    void appendEmpty(boolean isPresent) {
      appendRow(isPresent);
      if (type.kind() == Kind.STRUCT) {
        children.forEach(child -> child.appendEmpty(false));
      }
    }

    void readValue(ByteBuffer input) {
      boolean isPresent = input.get() != 0;
      int row = appendRow(isPresent);
      if (isLong) {
        longs[row] = input.getLong();
      } else if (type.kind() == Kind.STRUCT) {
        for (TreeBuilder child : children) {
          child.readValue(input);
        }
      } else if (type.isNested()) {
        TreeBuilder entries = children.getFirst();
        int count = input.getInt();
        entries.reserveRows(Math.min(count, input.remaining()));
        for (; count > 0; count--) {
          entries.readValue(input);
        }
        offsets[row + 1] = entries.rowCount;
      } else {
        int length = type.hasFixedLength() ? FIXED_BYTES : input.getInt();
        if (data.length - Bytes.PADDING_BYTES - offsets[row] < length) {
          data = Arrays.copyOf(data, Math.addExact(data.length, Math.max(data.length, length)));
        }
        input.get(data, offsets[row], length);
        offsets[row + 1] += isPresent ? length : 0;
      }
    }

    ColumnTree buildTree() {
      long[] bits =
          Bitmaps.normalizeValidity(
              Arrays.copyOf(validity, Bitmaps.getWordCount(rowCount)), rowCount);
      if (isLong) {
        return new ColumnTree.Leaf(new LongColumn(rowCount, longs, bits));
      }
      if (!type.isNested()) {
        return new ColumnTree.Leaf(new BytesColumn(rowCount, offsets, data, bits));
      }
      return new ColumnTree.Branch(
          rowCount,
          bits,
          type.kind() == Kind.STRUCT ? new int[0] : offsets,
          children.stream().map(TreeBuilder::buildTree).toList());
    }
  }
}
