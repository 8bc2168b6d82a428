package io.foldlake.flink.rows;

import static java.util.Objects.requireNonNull;

import io.foldlake.client.ArrowValues;
import io.foldlake.flink.UnrecoverableException;
import io.foldlake.flink.rows.BatchBuilder.ValueCopier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeRoot;

/** Copies arrays, rows and maps to vectors. Each copier returns a bound of the stored size. */
final class NestedCopiers {
  /** The most that the server stores for one part of a value, beside its strings. */
  private static final int MAX_SLOT_BYTES = 17;

  private interface ElementCopier {
    int copyElements(ArrayData elements, int firstIndex);
  }

  private NestedCopiers() {}

  static ValueCopier createCopier(FieldVector vector, int field, LogicalType type) {
    List<LogicalType> parts = type.getChildren();
    if (!(vector instanceof ListVector lists)) {
      return createRowCopier((StructVector) vector, field, type);
    }
    if (type.is(LogicalTypeRoot.ARRAY)) {
      ElementCopier copier = createElementCopier(lists.getDataVector(), parts.get(0));
      return (row, index) -> {
        ArrayData elements = row.getArray(field);
        int sizeBytes = copier.copyElements(elements, lists.startNewValue(index));
        lists.endValue(index, elements.size());
        return sizeBytes;
      };
    }
    StructVector pairs = (StructVector) lists.getDataVector();
    FieldVector keys = pairs.getChildrenFromFields().get(0);
    ElementCopier keyCopier = createElementCopier(keys, parts.get(0));
    ElementCopier valueCopier =
        createElementCopier(pairs.getChildrenFromFields().get(1), parts.get(1));
    return (row, index) -> {
      MapData map = row.getMap(field);
      int start = lists.startNewValue(index);
      int sizeBytes =
          keyCopier.copyElements(map.keyArray(), start)
              + valueCopier.copyElements(map.valueArray(), start);
      Set<Object> seen = new HashSet<>();
      for (int entry = start; entry < start + map.size(); entry++) {
        pairs.setIndexDefined(entry);
        if (map.keyArray().isNullAt(entry - start)
            || !seen.add(
                ArrowValues.formatValue(requireNonNull(ArrowValues.readValue(keys, entry))))) {
          throw new UnrecoverableException(
              "column=" + vector.getName() + " has a map with a null or repeated key");
        }
      }
      lists.endValue(index, map.size());
      return sizeBytes;
    };
  }

  private static ValueCopier createRowCopier(StructVector structs, int field, LogicalType type) {
    List<ValueCopier> copiers = new ArrayList<>();
    for (FieldVector child : structs.getChildrenFromFields()) {
      copiers.add(
          BatchBuilder.createCopier(child, copiers.size(), type.getChildren().get(copiers.size())));
    }
    int slotBytes = MAX_SLOT_BYTES * countSlots(type);
    return (row, index) -> {
      RowData fields = row.getRow(field, copiers.size());
      structs.setIndexDefined(index);
      int sizeBytes = slotBytes;
      for (int child = 0; child < copiers.size(); child++) {
        sizeBytes += fields.isNullAt(child) ? 0 : copiers.get(child).copyValue(fields, index);
      }
      return sizeBytes;
    };
  }

  private static ElementCopier createElementCopier(FieldVector vector, LogicalType type) {
    ValueCopier copier = BatchBuilder.createCopier(vector, 0, type);
    ArrayData.ElementGetter getter = ArrayData.createElementGetter(type);
    int slotBytes = MAX_SLOT_BYTES * countSlots(type);
    return (elements, firstIndex) -> {
      int sizeBytes = Math.multiplyExact(slotBytes, elements.size());
      for (int index = 0; index < elements.size(); index++) {
        Object element = getter.getElementOrNull(elements, index);
        sizeBytes +=
            element == null ? 0 : copier.copyValue(GenericRowData.of(element), firstIndex + index);
      }
      return sizeBytes;
    };
  }

  /** A null row has a slot for each of its fields too. */
  private static int countSlots(LogicalType type) {
    return type.is(LogicalTypeRoot.ROW)
        ? 1 + type.getChildren().stream().mapToInt(NestedCopiers::countSlots).sum()
        : 1;
  }
}
