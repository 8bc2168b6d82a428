package io.foldlake.table.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.table.scan.ScanOutput.Function;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sums of extreme values by a string and a number, in tables that grow, fill up and are bypassed.
 */
class GroupAggregatorTest {
  private static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition(1, "text", ColumnType.of(Kind.STRING), true),
          new ColumnDefinition(2, "number", ColumnType.of(Kind.INT64), true),
          new ColumnDefinition(3, "amount", ColumnType.of(Kind.INT64), false));
  private static final ScanPlan PLAN =
      new ScanPlan(
          List.of(
              new ScanOutput(Function.VALUE, 0),
              new ScanOutput(Function.VALUE, 1),
              new ScanOutput(Function.SUM, 2)),
          List.of(),
          true,
          null);

  @ParameterizedTest
  @CsvSource({"5,100000000,1", "3000,100000000,1", "150,500000,2", "1000000,600000,2"})
  void partialSumsAddUpToTheExactOnes(int valueCount, long maxSizeBytes, int minResultCount) {
    var random = new SplittableRandom(valueCount);
    RowReducer reducer = PLAN.createReducer(new TableSchema(COLUMNS, List.of(2)), maxSizeBytes);
    Map<List<Object>, BigDecimal> expected = new HashMap<>();
    Map<List<Object>, BigDecimal> actual = new HashMap<>();
    int resultCount = 0;
    for (int remainingCount = 40; remainingCount > 0; remainingCount--) {
      var rows = new RowBatchBuilder(COLUMNS);
      for (int row = 0; row < 1000; row++) {
        int code = random.nextInt(valueCount);
        String text = code == 1 ? null : "\0".repeat(code % 20) + (code < 20 ? "" : code);
        long index = random.nextInt(valueCount);
        Long number = index == 1 ? null : index * (index % 2 == 0 ? 1 : -99_999);
        long amount = random.nextLong();
        rows.addRow(text, number, amount);
        expected.merge(Arrays.asList(text, number), BigDecimal.valueOf(amount), BigDecimal::add);
      }
      reducer.addRows(rows.buildBatch());
      if (reducer.isFull() || remainingCount == 1) {
        addResult(reducer.takeResult(), actual);
        resultCount++;
      }
    }
    assertThat(actual).isEqualTo(expected);
    assertThat(resultCount).isGreaterThanOrEqualTo(minResultCount);
  }

  private static void addResult(RowBatch result, Map<List<Object>, BigDecimal> sums) {
    List<ColumnDefinition> columns =
        PLAN.outputs().stream()
            .map(output -> new ColumnDefinition(0, "", output.getType(COLUMNS), true))
            .toList();
    for (List<Object> row : ColumnValues.getRows(columns, result)) {
      sums.merge(row.subList(0, 2), (BigDecimal) row.get(2), BigDecimal::add);
    }
  }
}
