package io.foldlake.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * The columns of a whole text file. It is read when a table is created from it, or at its first
 * ambiguous value.
 */
record FileSurvey(List<String> columnNames, List<ColumnSurvey> columns, BitSet stringColumns) {
  /** Parses on this thread, while others survey the previous batch, a column each. */
  static FileSurvey surveyFile(TextSource source) throws IOException {
    List<ColumnSurvey> columns = new ArrayList<>();
    CompletableFuture<?> previousBatch = CompletableFuture.completedFuture(null);
    List<TextRecord> records;
    do {
      records = source.readRecords();
      previousBatch.join();
      while (columns.size() < source.getColumnNames().size()) {
        columns.add(new ColumnSurvey());
      }
      previousBatch = surveyRecords(records, columns);
    } while (!records.isEmpty());
    BitSet stringColumns = new BitSet();
    for (int index = 0; index < columns.size(); index++) {
      stringColumns.set(index, source.hasStringValues(index));
    }
    return new FileSurvey(source.getColumnNames(), columns, stringColumns);
  }

  private static CompletableFuture<?> surveyRecords(
      List<TextRecord> records, List<ColumnSurvey> columns) {
    CompletableFuture<?>[] tasks = new CompletableFuture<?>[columns.size()];
    Arrays.setAll(
        tasks,
        index -> {
          ColumnSurvey column = columns.get(index);
          return CompletableFuture.runAsync(
              () -> records.forEach(record -> column.addValue(record.getValue(index))));
        });
    return CompletableFuture.allOf(tasks);
  }

  Schema inferSchema(List<String> primaryKey) {
    return new Schema(
        IntStream.range(0, columnNames.size())
            .mapToObj(index -> {
              boolean isKey = ColumnNames.findName(columnNames.get(index), primaryKey).isPresent();
              return Field.nullable(
                  columnNames.get(index),
                  columns.get(index).inferType(stringColumns.get(index), isKey));
            })
            .toList());
  }
}
