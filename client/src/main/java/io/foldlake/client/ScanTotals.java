package io.foldlake.client;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * The number of rows that a scan matches, and the exact sum of each of its columns by name. A null
 * counts as 0.
 */
public record ScanTotals(long snapshotId, long rowCount, Map<String, BigDecimal> sums) {
  /** Adds up the row of each bucket, whose last column is the row count. */
  static ScanTotals readTotals(TableScanner scanner) {
    List<Field> fields = scanner.getSchema().getFields();
    int sumCount = fields.size() - 1;
    Map<String, BigDecimal> sums = new LinkedHashMap<>();
    for (Field field : fields.subList(0, sumCount)) {
      sums.put(
          field.getName(), BigDecimal.valueOf(0, ((ArrowType.Decimal) field.getType()).getScale()));
    }
    long rowCount = 0;
    for (VectorSchemaRoot rows = scanner.readBatch(); rows != null; rows = scanner.readBatch()) {
      for (int row = 0; row < rows.getRowCount(); row++) {
        rowCount += ((BigIntVector) rows.getVector(sumCount)).get(row);
        for (int column = 0; column < sumCount; column++) {
          sums.merge(
              fields.get(column).getName(),
              ((DecimalVector) rows.getVector(column)).getObject(row),
              BigDecimal::add);
        }
      }
    }
    return new ScanTotals(scanner.getSnapshotId(), rowCount, Collections.unmodifiableMap(sums));
  }
}
