package io.foldlake.changelog.arrow;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Bitmaps;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnTree;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.Columns;
import io.foldlake.format.LongColumn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Converts one range of an untrusted nested array, with {@link ColumnDecoder} for its leaves. An
 * unused branch is null, and the content below a null is never interpreted.
 */
final class NestedDecoder {
  /** The least encoded size of a value that is not a struct. */
  private static final int MIN_VALUE_BYTES = 5;

  private static final int MICROSECOND_SCALE = 6;

  /** Is charged before each allocation, since a null array has any length without any bytes. */
  private long remainingBytes;

  NestedDecoder(int maxBytes) {
    remainingBytes = maxBytes;
  }

  /** Returns null if the values exceed the size limit. Throws INVALID_ARGUMENT. */
  @Nullable ColumnTree decodeTree(
      ArrowField field,
      ColumnType type,
      ArrowArray array,
      int from,
      int rowCount,
      long @Nullable [] usedRows) {
    if ((long) from + rowCount > array.rowCount()) {
      throw FoldlakeException.invalidArgument(
          "malformed record batch: field=%s has length=%d; expected at least %d",
          field.name(), array.rowCount(), (long) from + rowCount);
    }
    if (field.type() instanceof ArrowType.Null) {
      return createNulls(type, rowCount);
    }
    boolean isStruct = field.type() instanceof ArrowType.Struct;
    if (field.children().isEmpty() == type.isNested() || isStruct != (type.kind() == Kind.STRUCT)) {
      throw FoldlakeException.invalidArgument(
          "type=%s cannot be cast to type=%s", field.type(), ArrowTypes.formatType(type));
    }
    if (!chargeValues(type, rowCount)) {
      return null;
    }
    if (!type.isNested()) {
      return decodeLeaf(field, type, array, from, rowCount, usedRows);
    }
    long[] presentRows = ArrayReader.readPresentRows(array, from, rowCount, usedRows);
    return isStruct
        ? decodeStructs(field, type, array, from, rowCount, presentRows)
        : decodeLists(field, type, array, from, rowCount, presentRows);
  }

  private boolean chargeValues(ColumnType type, int rowCount) {
    remainingBytes -= (long) rowCount * (type.kind() == Kind.STRUCT ? 1 : MIN_VALUE_BYTES);
    return remainingBytes >= 0;
  }

  private @Nullable ColumnTree createNulls(ColumnType type, int rowCount) {
    if (!chargeValues(type, rowCount)) {
      return null;
    }
    if (!type.isNested()) {
      return new ColumnTree.Leaf(Columns.createNulls(type, rowCount));
    }
    boolean isStruct = type.kind() == Kind.STRUCT;
    List<ColumnTree> children = new ArrayList<>();
    for (ColumnType.Child child : type.children()) {
      ColumnTree nulls = createNulls(child.type(), isStruct ? rowCount : 0);
      if (nulls == null) {
        return null;
      }
      children.add(nulls);
    }
    return new ColumnTree.Branch(
        rowCount, Bitmaps.allocateBits(rowCount), new int[isStruct ? 0 : rowCount + 1], children);
  }

  private @Nullable ColumnTree decodeLeaf(
      ArrowField field,
      ColumnType type,
      ArrowArray array,
      int from,
      int rowCount,
      long @Nullable [] usedRows) {
    Column values =
        new ColumnDecoder(field, new ColumnDefinition(0, field.name(), type, true))
            .decodeRows(array, from, rowCount, usedRows, (int) remainingBytes);
    if (values instanceof BytesColumn bytes && !type.hasFixedLength()) {
      remainingBytes -= bytes.offsets()[rowCount];
    } else if (values instanceof LongColumn times
        && type.kind() == Kind.TIMESTAMP
        && type.scale() < MICROSECOND_SCALE) {
      checkMicrosecondRange(times, type);
    }
    return values == null ? null : new ColumnTree.Leaf(values);
  }

  /** Data files have a nested timestamp in microseconds. */
  private static void checkMicrosecondRange(LongColumn times, ColumnType type) {
    long maxValue = Long.MAX_VALUE / Math.powExact(10L, MICROSECOND_SCALE - type.scale());
    for (int row = 0; row < times.rowCount(); row++) {
      if (times.values()[row] > maxValue || times.values()[row] < -maxValue) {
        throw FoldlakeException.invalidArgument(
            "value=%d of type=%s is more than 292,000 years from 1970",
            times.values()[row], ArrowTypes.formatType(type));
      }
    }
  }

  /** Fields are matched by name, and an absent one is null. */
  private @Nullable ColumnTree decodeStructs(
      ArrowField field,
      ColumnType type,
      ArrowArray array,
      int from,
      int rowCount,
      long @Nullable [] presentRows) {
    List<String> names = field.children().stream().map(ArrowField::name).toList();
    List<ColumnTree> children = new ArrayList<>();
    int matchCount = 0;
    for (ColumnType.Child child : type.children()) {
      int index = names.indexOf(child.name());
      ColumnTree values =
          index < 0
              ? createNulls(child.type(), rowCount)
              : decodeTree(
                  field.children().get(index),
                  child.type(),
                  array.children().get(index),
                  from,
                  rowCount,
                  presentRows);
      if (values == null) {
        return null;
      }
      children.add(values);
      matchCount += index < 0 ? 0 : 1;
    }
    if (matchCount < names.size()) {
      throw FoldlakeException.invalidArgument(
          "fields=%.500s has one that is repeated or is not in type=%s",
          names, ArrowTypes.formatType(type));
    }
    return new ColumnTree.Branch(rowCount, presentRows, new int[0], children);
  }

  private @Nullable ColumnTree decodeLists(
      ArrowField field,
      ColumnType type,
      ArrowArray array,
      int from,
      int rowCount,
      long @Nullable [] presentRows) {
    int[] offsets = ArrayReader.readListOffsets(array, from, rowCount);
    int firstEntry = offsets[0];
    int entryCount = offsets[rowCount] - firstEntry;
    if (entryCount > remainingBytes) {
      return null;
    }
    long[] usedEntries = presentRows == null ? null : Bitmaps.allocateBits(entryCount);
    offsets[0] = 0;
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] -= firstEntry;
      if (usedEntries != null && RowMasks.isSet(presentRows, row)) {
        for (int entry = offsets[row]; entry < offsets[row + 1]; entry++) {
          usedEntries[entry >>> 6] |= 1L << entry;
        }
      }
    }
    ArrowField entryField = field.children().getFirst();
    if (field.type() instanceof ArrowType.Map && type.kind() == Kind.MAP) {
      entryField = renameFields(entryField, type.getChildType(0));
    }
    ColumnTree entries =
        decodeTree(
            entryField,
            type.getChildType(0),
            array.children().getFirst(),
            firstEntry,
            entryCount,
            usedEntries);
    if (entries == null) {
      return null;
    }
    var lists = new ColumnTree.Branch(rowCount, presentRows, offsets, List.of(entries));
    if (type.kind() == Kind.MAP) {
      checkKeys(lists, from);
    }
    return lists;
  }

  /** Arrow identifies the key and the value of a map by their positions. */
  private static ArrowField renameFields(ArrowField struct, ColumnType type) {
    List<ArrowField> fields = new ArrayList<>();
    for (ArrowField field : struct.children()) {
      String name = type.children().get(fields.size()).name();
      fields.add(new ArrowField(name, field.type(), true, null, 0, field.children()));
    }
    return new ArrowField(struct.name(), struct.type(), true, null, 0, fields);
  }

  private static void checkKeys(ColumnTree.Branch maps, int firstRow) {
    ColumnTree.Branch entries = (ColumnTree.Branch) maps.children().getFirst();
    Column keys = ((ColumnTree.Leaf) entries.children().getFirst()).values();
    for (int row = 0; row < maps.rowCount(); row++) {
      Set<Object> seen = new HashSet<>();
      for (int entry = maps.offsets()[row];
          !maps.isNull(row) && entry < maps.offsets()[row + 1];
          entry++) {
        if (entries.isNull(entry) || keys.isNull(entry) || !seen.add(readKey(keys, entry))) {
          throw FoldlakeException.invalidArgument(
              "the map at row=%d has a null or repeated key", firstRow + row);
        }
      }
    }
  }

  private static Object readKey(Column keys, int row) {
    return switch (keys) {
      case LongColumn longs -> longs.values()[row];
      case BytesColumn bytes ->
          ByteBuffer.wrap(
              bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1] - bytes.offsets()[row]);
    };
  }
}
