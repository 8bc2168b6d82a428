package io.foldlake.transfer;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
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
      List<@Nullable String[]> foundRows = formatRows(table, result.rows());
      IntVector requestIndexes = (IntVector) result.rows().getVector("_request_index");
      for (int row = 0; row < foundRows.size(); row++) {
        rows.set(requestIndexes.get(row), foundRows.get(row));
      }
    }
    return rows;
  }

  /** Returns the only row that a snapshot deleted, or null, also if its changelog has expired. */
  static @Nullable String @Nullable [] readDeletedRow(Table table, long snapshotId) {
    List<@Nullable String[]> deletedRows = new ArrayList<>();
    ChangelogRequest request =
        ChangelogRequest.startAfter(table.createPosition(snapshotId - 1))
            .withEndSnapshotId(snapshotId)
            .withSchemaSnapshotId(table.getSchemaSnapshotId())
            .withColumns(table.getSchema().getFields().stream().map(Field::getName).toList());
    try (ChangelogReader reader = table.openChangelogReader(request)) {
      for (var batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        List<@Nullable String[]> rows = formatRows(table, batch.rows());
        for (int row = 0; row < rows.size(); row++) {
          if ("-D".equals(ArrowValues.readValue(batch.rows().getVector("_kind"), row))) {
            deletedRows.add(rows.get(row));
          }
        }
      }
    } catch (FoldlakeException e) {
      if (e.getCode() == ErrorCode.SNAPSHOT_EXPIRED) {
        return null;
      }
      throw e;
    }
    return deletedRows.size() == 1 ? deletedRows.getFirst() : null;
  }

  /** Returns the values of each row of {@code batch} by the table's column index. */
  static List<@Nullable String[]> formatRows(Table table, VectorSchemaRoot batch) {
    List<FieldVector> vectors =
        table.getSchema().getFields().stream()
            .map(field -> getVector(batch, field.getName()))
            .toList();
    List<@Nullable String[]> rows = new ArrayList<>();
    for (int row = 0; row < batch.getRowCount(); row++) {
      @Nullable String[] values = new String[vectors.size()];
      for (int index = 0; index < values.length; index++) {
        Object value = ArrowValues.readValue(vectors.get(index), row);
        values[index] = value == null ? null : ArrowValues.formatValue(value);
      }
      rows.add(values);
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
