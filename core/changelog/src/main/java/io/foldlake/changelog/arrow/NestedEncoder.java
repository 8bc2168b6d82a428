package io.foldlake.changelog.arrow;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnTree;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.NestedCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Writes a nested column in Arrow's layout. */
final class NestedEncoder {
  /** Covers the padding of the buffers of a node, and their prefixes when they are compressed. */
  private static final int NODE_OVERHEAD_BYTES = 128;

  private final ByteBuffer output;
  private final IntStream.Builder bufferLengths = IntStream.builder();
  private final IntStream.Builder nodes = IntStream.builder();

  private NestedEncoder(ByteBuffer output) {
    this.output = output;
  }

  /** A short decimal doubles in size, and a null row has a slot in each field of its structs. */
  static long computeMaxBytes(ColumnType type, BytesColumn column) {
    return 2L * column.offsets()[column.rowCount()]
        + (ColumnValues.DECIMAL_BYTES + 1L) * column.rowCount() * countRowSlots(type)
        + (long) NODE_OVERHEAD_BYTES * type.countNodes();
  }

  private static int countRowSlots(ColumnType type) {
    return type.kind() == ColumnType.Kind.STRUCT
        ? 1 + type.children().stream().mapToInt(child -> countRowSlots(child.type())).sum()
        : 1;
  }

  static EncodedColumn encodeColumn(ColumnType type, BytesColumn column, ByteBuffer output) {
    int start = output.position();
    NestedEncoder encoder = new NestedEncoder(output);
    encoder.writeTree(type, NestedCodec.decodeValues(type, column, 0, column.rowCount()));
    int[] nodes = encoder.nodes.build().toArray();
    return new EncodedColumn(
        nodes[1],
        output.slice(start, output.position() - start),
        encoder.bufferLengths.build().toArray(),
        Arrays.copyOfRange(nodes, 2, nodes.length));
  }

  private void writeTree(ColumnType type, ColumnTree tree) {
    nodes.add(tree.rowCount());
    switch (tree) {
      case ColumnTree.Leaf(Column values) -> {
        EncodedColumn leaf = ColumnEncoder.encodeColumn(type, values, output);
        nodes.add(leaf.nullCount());
        Arrays.stream(leaf.bufferLengths()).forEach(bufferLengths);
      }
      case ColumnTree.Branch branch -> {
        int start = output.position();
        nodes.add(ColumnEncoder.writeValidity(branch.validity(), branch.rowCount(), output));
        bufferLengths.add(EncodedColumn.finishBuffer(output, start));
        if (type.kind() != ColumnType.Kind.STRUCT) {
          start = output.position();
          output.asIntBuffer().put(branch.offsets(), 0, branch.rowCount() + 1);
          output.position(start + (branch.rowCount() + 1) * Integer.BYTES);
          bufferLengths.add(EncodedColumn.finishBuffer(output, start));
        }
        for (int index = 0; index < branch.children().size(); index++) {
          writeTree(type.getChildType(index), branch.children().get(index));
        }
      }
    }
  }
}
