package io.foldlake.flink.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.flink.table.data.GenericArrayData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryArrayData;
import org.apache.flink.table.data.binary.BinaryMapData;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.data.binary.BinarySegmentUtils;
import org.apache.flink.table.runtime.typeutils.ArrayDataSerializer;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/** Converts the values of a nested vector to the bytes that they have in a binary row. */
final class NestedReader {
  private NestedReader() {}

  /** Returns an empty array for a null. */
  static byte[][] serializeValues(FieldVector vector, LogicalType type) {
    IntFunction<@Nullable Object> values = readValues(vector, type);
    RowDataSerializer serializer = new RowDataSerializer(type.copy(true));
    int fixedBytes = BinaryRowData.calculateFixPartSizeInBytes(1);
    byte[][] serialized = new byte[vector.getValueCount()][];
    for (int index = 0; index < serialized.length; index++) {
      BinaryRowData row = serializer.toBinaryRow(GenericRowData.of(values.apply(index)));
      // The slot of a value has its size in the lower half.
      int sizeBytes = row.isNullAt(0) ? 0 : (int) row.getLong(0);
      serialized[index] =
          BinarySegmentUtils.copyToBytes(
              row.getSegments(), row.getOffset() + fixedBytes, sizeBytes);
    }
    return serialized;
  }

  private static IntFunction<@Nullable Object> readValues(FieldVector vector, LogicalType type) {
    if (type.getChildren().isEmpty()) {
      // A field of a struct can have the name of the column of change kinds.
      BinaryRows rows = new RowReader(RowType.of(type)).readRows(VectorSchemaRoot.of(vector), null);
      RowData.FieldGetter getter = RowData.createFieldGetter(type, 0);
      return index -> getter.getFieldOrNull(rows.getRow(index));
    }
    boolean isMap = type.is(LogicalTypeRoot.MAP);
    List<FieldVector> vectors =
        (isMap ? ((ListVector) vector).getDataVector() : vector).getChildrenFromFields();
    List<IntFunction<@Nullable Object>> parts = new ArrayList<>();
    for (FieldVector child : vectors) {
      parts.add(readValues(child, type.getChildren().get(parts.size())));
    }
    if (!(vector instanceof ListVector lists)) {
      return index ->
          vector.isNull(index)
              ? null
              : GenericRowData.of(parts.stream().map(part -> part.apply(index)).toArray());
    }
    List<ArrayDataSerializer> serializers =
        type.getChildren().stream().map(ArrayDataSerializer::new).toList();
    return index -> {
      if (lists.isNull(index)) {
        return null;
      }
      GenericArrayData first = readArray(lists, index, parts.get(0));
      if (!isMap) {
        return first;
      }
      // A binary map keeps the order of the entries.
      BinaryArrayData keys = serializers.get(0).toBinaryArray(first);
      return BinaryMapData.valueOf(
          keys, serializers.get(1).toBinaryArray(readArray(lists, index, parts.get(1))));
    };
  }

  private static GenericArrayData readArray(
      ListVector lists, int index, IntFunction<@Nullable Object> elements) {
    int start = lists.getElementStartIndex(index);
    @Nullable Object[] values = new Object[lists.getElementEndIndex(index) - start];
    Arrays.setAll(values, offset -> elements.apply(start + offset));
    return new GenericArrayData(values);
  }
}
