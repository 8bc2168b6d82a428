package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnTree;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.LongColumn;
import io.foldlake.format.NestedCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a nested column a second time, as Parquet's groups and leaves. Only other readers use
 * them: with repetition levels, a row cannot be found by its position.
 */
final class NestedColumnWriter {
  static final int REQUIRED = 0;
  static final int OPTIONAL = 1;
  static final int REPEATED = 2;

  private static final int PAGE_BYTES = 256 << 10;

  /** A page ends with a row, unless a long list takes it to this size. */
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /**
   * An element of the Parquet schema.
   *
   * @param type null for the repeated group of a list or map
   * @param chunk null for a group
   */
  record Element(
      String name,
      int repetition,
      int childCount,
      int fieldId,
      @Nullable ColumnType type,
      @Nullable LeafChunk chunk) {}

  /** The pages of one leaf. {@code levelCount} includes nulls and empty lists. */
  record LeafChunk(
      List<String> path,
      ColumnLayout layout,
      long levelCount,
      int offset,
      int length,
      long compressionSavedBytes) {}

  /** A column on the way to a leaf, and the levels that hold once one of its values is present. */
  private record Step(ColumnTree tree, boolean isList, int definitionLevel, int repetitionLevel) {}

  private final FileOutput output;
  private final PageWriter pages;
  private final List<Element> elements = new ArrayList<>();
  private final ByteWriter values = new ByteWriter(0);
  private final ColumnDefinition column;
  private final BytesColumn rows;
  private long[] repetitionLevels = new long[64];
  private long[] definitionLevels = new long[64];
  private int levelCount;
  private long leafLevelCount;
  private long leafSavedBytes;

  NestedColumnWriter(FileOutput output, ColumnDefinition column, BytesColumn rows) {
    this.column = column;
    this.rows = rows;
    this.output = output;
    pages = new PageWriter(output, 0);
  }

  /** Writes the leaves of the column, and returns its elements in depth-first order. */
  List<Element> writeColumn() {
    ColumnTree tree = decodeNonEmptyRows();
    writeNode(
        List.of(column.name()), column.type(), tree, OPTIONAL, List.of(), column.fieldId(), 0);
    return List.copyOf(elements);
  }

  /** Omits the rows without bytes, each of which would have a slot in every field of a struct. */
  private ColumnTree decodeNonEmptyRows() {
    int[] offsets = new int[rows.rowCount() + 1];
    int count = 0;
    for (int row = 0; row < rows.rowCount(); row++) {
      if (hasBytes(row)) {
        offsets[++count] = rows.offsets()[row + 1];
      }
    }
    return NestedCodec.decodeValues(
        column.type(), new BytesColumn(count, offsets, rows.data(), null), 0, count);
  }

  private boolean hasBytes(int row) {
    return rows.offsets()[row] < rows.offsets()[row + 1];
  }

  private void writeNode(
      List<String> path,
      ColumnType type,
      ColumnTree tree,
      int repetition,
      List<Step> parents,
      int columnId,
      int nodeIndex) {
    int fieldId = nodeIndex == 0 ? columnId : ColumnType.computeNestedFieldId(columnId, nodeIndex);
    Step parent = parents.isEmpty() ? new Step(tree, false, 0, 0) : parents.getLast();
    int entryLevel = parent.isList() ? 1 : 0;
    List<Step> steps =
        appendElement(
            parents,
            new Step(
                tree,
                type.kind() == Kind.LIST || type.kind() == Kind.MAP,
                parent.definitionLevel() + entryLevel + (repetition == OPTIONAL ? 1 : 0),
                parent.repetitionLevel() + entryLevel));
    if (!(tree instanceof ColumnTree.Branch branch)) {
      LeafChunk chunk = writeLeaf(path, createLayout(fieldId, type), steps);
      elements.add(new Element(path.getLast(), repetition, 0, fieldId, type, chunk));
      return;
    }
    elements.add(
        new Element(path.getLast(), repetition, type.children().size(), fieldId, type, null));
    ColumnType holderType = type;
    ColumnTree.Branch holder = branch;
    List<String> holderPath = path;
    int childNodeIndex = nodeIndex + 1;
    if (type.kind() == Kind.MAP) {
      // The repeated group is the struct of the entries.
      holderType = type.getChildType(0);
      holder = (ColumnTree.Branch) branch.children().getFirst();
      childNodeIndex++;
    }
    if (type.kind() != Kind.STRUCT) {
      holderPath = appendElement(path, type.kind() == Kind.MAP ? "key_value" : "list");
      elements.add(
          new Element(holderPath.getLast(), REPEATED, holder.children().size(), 0, null, null));
    }
    for (int index = 0; index < holder.children().size(); index++) {
      ColumnType.Child child = holderType.children().get(index);
      writeNode(
          appendElement(holderPath, type.kind() == Kind.LIST ? "element" : child.name()),
          child.type(),
          holder.children().get(index),
          type.kind() == Kind.MAP && index == 0 ? REQUIRED : OPTIONAL,
          steps,
          columnId,
          childNodeIndex);
      childNodeIndex += child.type().countNodes();
    }
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  /** A nested timestamp is within the range of microseconds, and a decimal within its precision. */
  private static ColumnLayout createLayout(int fieldId, ColumnType type) {
    ValueRange zero = new ValueRange(0, 0);
    PhysicalType physicalType =
        type.isStoredAsLong()
            ? LongChunkWriter.choosePhysicalType(
                new ColumnDefinition(fieldId, "", type, true), zero)
            : type.hasFixedLength() ? PhysicalType.FIXED_LEN_BYTE_ARRAY : PhysicalType.BYTE_ARRAY;
    return new ColumnLayout(
        fieldId,
        physicalType,
        Encoding.PLAIN,
        true,
        true,
        0,
        physicalType == PhysicalType.FIXED_LEN_BYTE_ARRAY ? ColumnValues.DECIMAL_BYTES : 0,
        LongChunkWriter.chooseMultiplier(type, zero),
        0,
        0);
  }

  private LeafChunk writeLeaf(List<String> path, ColumnLayout layout, List<Step> steps) {
    int start = output.getOffset();
    leafLevelCount = 0;
    leafSavedBytes = 0;
    for (int row = 0, treeRow = 0; row < rows.rowCount(); row++) {
      if (hasBytes(row)) {
        appendLevels(layout, steps, 0, treeRow++, 0);
      } else {
        // The row of a delete is present, and has nothing below it.
        appendLevel(0, rows.isNull(row) ? 0 : 1);
      }
      if (row == rows.rowCount() - 1 || getPageBytes() >= PAGE_BYTES) {
        writePage(layout, steps.getLast());
      }
    }
    return new LeafChunk(
        path, layout, leafLevelCount, start, output.getOffset() - start, leafSavedBytes);
  }

  private long getPageBytes() {
    return values.getLength() + (long) levelCount * Long.BYTES;
  }

  private void appendLevels(
      ColumnLayout layout, List<Step> steps, int stepIndex, int row, int repetitionLevel) {
    Step step = steps.get(stepIndex);
    if (step.tree().isNull(row)) {
      appendLevel(repetitionLevel, step.definitionLevel() - 1);
      return;
    }
    switch (step.tree()) {
      case ColumnTree.Leaf(Column leaf) -> {
        appendLevel(repetitionLevel, step.definitionLevel());
        appendValue(layout, leaf, row);
      }
      case ColumnTree.Branch list when step.isList() -> {
        int from = list.offsets()[row];
        if (from == list.offsets()[row + 1]) {
          appendLevel(repetitionLevel, step.definitionLevel());
        }
        for (int entry = from; entry < list.offsets()[row + 1]; entry++) {
          if (getPageBytes() >= MAX_PAGE_BYTES) {
            writePage(layout, steps.getLast());
          }
          int level = entry == from ? repetitionLevel : step.repetitionLevel() + 1;
          appendLevels(layout, steps, stepIndex + 1, entry, level);
        }
      }
      case ColumnTree.Branch _ -> appendLevels(layout, steps, stepIndex + 1, row, repetitionLevel);
    }
  }

  private void appendLevel(int repetitionLevel, int definitionLevel) {
    if (levelCount == repetitionLevels.length) {
      repetitionLevels = Arrays.copyOf(repetitionLevels, 2 * levelCount);
      definitionLevels = Arrays.copyOf(definitionLevels, 2 * levelCount);
    }
    repetitionLevels[levelCount] = repetitionLevel;
    definitionLevels[levelCount++] = definitionLevel;
  }

  private void appendValue(ColumnLayout layout, Column leaf, int row) {
    switch (leaf) {
      case LongColumn longs ->
          values.writeFixed(
              longs.values()[row] * layout.multiplier(), layout.physicalType().sizeBytes);
      case BytesColumn bytes -> {
        int length = bytes.offsets()[row + 1] - bytes.offsets()[row];
        if (layout.fixedLength() == 0) {
          values.writeInt(length);
        }
        values.writeBytes(bytes.data(), bytes.offsets()[row], length);
      }
    }
  }

  private void writePage(ColumnLayout layout, Step leaf) {
    writeLevels(repetitionLevels, leaf.repetitionLevel());
    writeLevels(definitionLevels, leaf.definitionLevel());
    if (layout.physicalType() == PhysicalType.BOOLEAN) {
      long[] bits = new long[values.getLength()];
      Arrays.setAll(bits, index -> values.getData()[index]);
      BitPacking.packValues(bits, 0, bits.length, 0, 1, bits.length, pages.body);
    } else {
      pages.body.writeBytes(values.getData(), 0, values.getLength());
    }
    leafLevelCount += levelCount;
    leafSavedBytes += pages.writePlainPage(levelCount);
    values.clearContent();
    levelCount = 0;
  }

  /** Writes the length of the levels, and then one bit-packed run of them. */
  private void writeLevels(long[] levels, int maxLevel) {
    if (maxLevel > 0) {
      ByteWriter body = pages.body;
      int start = body.reserveBytes(Integer.BYTES);
      int groupCount = Math.ceilDiv(levelCount, 8);
      body.writeVarint(2L * groupCount + 1);
      BitPacking.packValues(
          levels, 0, levelCount, 0, BitPacking.getBitWidth(maxLevel), 8 * groupCount, body);
      Bytes.putInt(body.getData(), start, body.getLength() - start - Integer.BYTES);
    }
  }
}
