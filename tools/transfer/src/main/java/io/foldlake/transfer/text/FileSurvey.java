package io.foldlake.transfer.text;

import io.foldlake.transfer.commit.ColumnNames;
import io.foldlake.transfer.options.FileFormat;
import io.foldlake.transfer.options.ImportOptions;
import io.foldlake.transfer.value.ColumnSurvey;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * The columns of a whole text file. It is read when a table is created from it, or at its first
 * ambiguous value.
 */
public record FileSurvey(
    List<String> columnNames, List<ColumnSurvey> columns, BitSet stringColumns) {
  private static final int PARSED_BLOCK_COUNT = 4;

  /**
   * Reads on this thread, while others parse the next blocks and survey the previous, a column
   * each.
   */
  public static FileSurvey surveyFile(
      TextSource source, List<String> primaryKey, ImportOptions options) throws IOException {
    List<ColumnSurvey> columns = new ArrayList<>();
    Deque<CompletableFuture<List<TextRecord>>> blocks = new ArrayDeque<>();
    CompletableFuture<?> previousBlock = CompletableFuture.completedFuture(null);
    TextSource.Block block;
    do {
      block = source.readBlock();
      if (block != null) {
        blocks.add(CompletableFuture.supplyAsync(block::parseRecords));
      }
      while (columns.size() < source.getColumnNames().size()) {
        String name = source.getColumnNames().get(columns.size());
        columns.add(
            new ColumnSurvey(
                ColumnNames.findName(name, primaryKey).isPresent(),
                source.canGroupDigitsByDot(),
                options.decimalMark() != null || options.format() != FileFormat.CSV));
      }
      while (blocks.size() > (block == null ? 0 : PARSED_BLOCK_COUNT)) {
        List<TextRecord> records = Tasks.joinTask(blocks.remove());
        previousBlock.join();
        previousBlock = surveyRecords(records, columns);
      }
    } while (block != null);
    previousBlock.join();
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

  public Schema inferSchema() {
    return new Schema(
        IntStream.range(0, columnNames.size())
            .mapToObj(index ->
                Field.nullable(
                    columnNames.get(index), columns.get(index).inferType(stringColumns.get(index))))
            .toList());
  }
}
