package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeStampNanoTZVector;
import org.apache.arrow.vector.TimeStampNanoVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Refuses the values of DuckDB that Arrow lacks, and that a client would read as other values. */
final class ResultValidator {
  private ResultValidator() {}

  /** Throws INVALID_ARGUMENT. */
  static void checkValues(VectorSchemaRoot batch) {
    batch.getFieldVectors().forEach(vector -> checkVector(vector.getName(), vector));
  }

  private static void checkVector(String columnName, FieldVector vector) {
    switch (vector) {
      case DateDayVector dates ->
          checkRows(
              columnName, vector, "infinity", row -> Math.abs(dates.get(row)) == Integer.MAX_VALUE);
      // DuckDB's infinities are the years 1677 and 2262 here, which pandas stores as its limits.
      case TimeStampNanoVector _, TimeStampNanoTZVector _ -> {}
      case TimeStampVector timestamps ->
          checkRows(
              columnName,
              vector,
              "infinity",
              row -> Math.abs(timestamps.get(row)) == Long.MAX_VALUE);
      case TimeMicroVector times ->
          checkRows(
              columnName, vector, "24:00:00", row -> times.get(row) >= TimeUnit.DAYS.toMicros(1));
      case TimeNanoVector times ->
          checkRows(
              columnName, vector, "24:00:00", row -> times.get(row) >= TimeUnit.DAYS.toNanos(1));
      default -> vector.getChildrenFromFields().forEach(child -> checkVector(columnName, child));
    }
  }

  private static void checkRows(
      String columnName, FieldVector vector, String valueName, IntPredicate hasValue) {
    for (int row = 0; row < vector.getValueCount(); row++) {
      if (!vector.isNull(row) && hasValue.test(row)) {
        throw FoldlakeException.invalidArgument(
            "result column=%s has value=%s, which Arrow's type=%s lacks; cast it to VARCHAR",
            columnName, valueName, vector.getField().getType());
      }
    }
  }
}
