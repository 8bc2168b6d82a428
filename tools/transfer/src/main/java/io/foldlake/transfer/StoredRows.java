package io.foldlake.transfer;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** Looks up the rows that an import has committed, as the text that it would write them from. */
final class StoredRows {
  private StoredRows() {}

  /** Returns for each row of {@code keys} its values by column index, or null. */
  static List<@Nullable String @Nullable []> lookUpRows(Table table, VectorSchemaRoot keys) {
    List<@Nullable String @Nullable []> rows =
        new ArrayList<>(Collections.nCopies(keys.getRowCount(), null));
    try (LookupSession session = table.openLookupSession();
        LookupResult result = session.lookUpRows(keys)) {
      List<FieldVector> vectors =
          table.getSchema().getFields().stream()
              .map(Field::getName)
              .map(name -> getVector(result.rows(), name))
              .toList();
      IntVector requestIndexes = (IntVector) result.rows().getVector("_request_index");
      for (int row = 0; row < result.rows().getRowCount(); row++) {
        @Nullable String[] values = new String[vectors.size()];
        for (int index = 0; index < values.length; index++) {
          Object value = ArrowValues.readValue(vectors.get(index), row);
          values[index] = value == null ? null : ArrowValues.formatValue(value);
        }
        rows.set(requestIndexes.get(row), values);
      }
    }
    return rows;
  }

  private static FieldVector getVector(VectorSchemaRoot rows, String name) {
    FieldVector vector = rows.getVector(name);
    if (vector == null) {
      throw new FoldlakeException(
          ErrorCode.SCHEMA_CHANGED, "column=" + name + " was dropped or renamed during the import");
    }
    return vector;
  }
}
