package io.foldlake.transfer.commit;

import io.foldlake.client.ArrowValues;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Divides rows that name different columns into few batches, since all rows of a partial update
 * commit set the same columns. The rows of each key keep their order.
 */
public final class PartialBatches {
  private record Group(BitSet columns, List<Integer> rows) {}

  private PartialBatches() {}

  /** {@code rowColumns} has the indexes of the columns that each row names. */
  public static void divideBatch(
      VectorSchemaRoot batch,
      List<BitSet> rowColumns,
      List<String> primaryKey,
      BufferAllocator allocator,
      Consumer<VectorSchemaRoot> consumer) {
    for (Group group : groupRows(batch, rowColumns, primaryKey)) {
      List<FieldVector> sources = group.columns().stream().mapToObj(batch::getVector).toList();
      Schema schema = new Schema(sources.stream().map(FieldVector::getField).toList());
      try (VectorSchemaRoot part = VectorSchemaRoot.create(schema, allocator)) {
        for (int column = 0; column < sources.size(); column++) {
          for (int row = 0; row < group.rows().size(); row++) {
            ArrowValues.copyValue(
                sources.get(column), group.rows().get(row), part.getVector(column), row);
          }
        }
        part.setRowCount(group.rows().size());
        consumer.accept(part);
      }
    }
  }

  /** Puts each row into the first group of its columns that no earlier row of its key follows. */
  private static List<Group> groupRows(
      VectorSchemaRoot batch, List<BitSet> rowColumns, List<String> primaryKey) {
    List<Group> groups = new ArrayList<>();
    Map<BitSet, TreeMap<Integer, Group>> groupsByColumns = new HashMap<>();
    Map<List<@Nullable Object>, Integer> lastGroupByKey = new HashMap<>();
    for (int row = 0; row < batch.getRowCount(); row++) {
      List<@Nullable Object> key = new ArrayList<>();
      for (String name : primaryKey) {
        key.add(ArrowValues.convertToJson(ArrowValues.readValue(batch.getVector(name), row)));
      }
      TreeMap<Integer, Group> candidates =
          groupsByColumns.computeIfAbsent(rowColumns.get(row), _ -> new TreeMap<>());
      Integer index = candidates.ceilingKey(lastGroupByKey.getOrDefault(key, 0));
      if (index == null) {
        index = groups.size();
        groups.add(new Group(rowColumns.get(row), new ArrayList<>()));
        candidates.put(index, groups.getLast());
      }
      groups.get(index).rows().add(row);
      lastGroupByKey.put(key, index);
    }
    return groups;
  }
}
