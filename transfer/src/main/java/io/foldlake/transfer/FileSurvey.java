package io.foldlake.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * The columns of a whole text file. It is read when a table is created from it, or at its first
 * ambiguous value.
 */
record FileSurvey(List<String> columnNames, List<ColumnSurvey> columns, BitSet stringColumns) {
  static FileSurvey surveyFile(TextSource source) throws IOException {
    List<ColumnSurvey> columns = new ArrayList<>();
    for (TextRecord record = source.readRecord(); record != null; record = source.readRecord()) {
      for (int index = 0; index < record.values().length; index++) {
        if (index == columns.size()) {
          columns.add(new ColumnSurvey());
        }
        columns.get(index).addValue(record.getValue(index));
      }
    }
    List<String> names = source.getColumnNames();
    BitSet stringColumns = new BitSet();
    for (int index = 0; index < names.size(); index++) {
      stringColumns.set(index, source.hasStringValues(index));
      if (index == columns.size()) {
        columns.add(new ColumnSurvey());
      }
    }
    return new FileSurvey(names, columns, stringColumns);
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
