package io.foldlake.gateway.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.gateway.call.JsonRequest;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FilterParserTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new ColumnDefinition(1, "tiny", ColumnType.of(Kind.INT8), true),
              new ColumnDefinition(2, "price", new ColumnType(Kind.DECIMAL, 4, 2, null), true),
              new ColumnDefinition(3, "wide", new ColumnType(Kind.DECIMAL, 30, 0, null), true),
              new ColumnDefinition(4, "ratio", ColumnType.of(Kind.FLOAT), true),
              new ColumnDefinition(5, "real", ColumnType.of(Kind.DOUBLE), true),
              new ColumnDefinition(6, "day", ColumnType.of(Kind.DATE), true),
              new ColumnDefinition(7, "time", new ColumnType(Kind.TIMESTAMP, 0, 3, "+01:00"), true),
              new ColumnDefinition(8, "text", ColumnType.of(Kind.STRING), true),
              new ColumnDefinition(9, "bytes", ColumnType.of(Kind.BINARY), true),
              new ColumnDefinition(10, "flag", ColumnType.of(Kind.BOOLEAN), true)),
          List.of());
  private static final RowBatch ROWS =
      new RowBatchBuilder(SCHEMA.columns())
          .addRow(
              -128,
              new BigDecimal("-99.99"),
              new BigDecimal("-1e29"),
              -1f,
              -0.0,
              -1,
              -1,
              "",
              new byte[0],
              false)
          .addRow(
              0,
              new BigDecimal("1.50"),
              BigDecimal.ZERO,
              0.1f,
              0.1,
              0,
              0,
              "a",
              new byte[] {1},
              true)
          .addRow(
              127,
              new BigDecimal("1.51"),
              new BigDecimal("1e29"),
              Float.POSITIVE_INFINITY,
              0x1p53,
              1,
              1,
              "é",
              new byte[] {-1},
              true)
          .addRow(new Object[10])
          .buildBatch();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'tiny', '=', 0.0                                   | 1
          'tiny', '=', 0.5                                   |
          'tiny', '!=', 0.5                                  | 0 1 2
          'tiny', '<', 0.5                                   | 0 1
          'tiny', '>=', 1e-999999999                         | 2
          'tiny', '<', 1e999999999                           | 0 1 2
          'tiny', '>', 127                                   |
          'tiny', '<=', -129                                 |
          'tiny', '>', -Infinity                             | 0 1 2
          'tiny', 'in', [0, 256, 126.5, -128]                | 0 1
          'tiny', 'in', []                                   |
          'tiny', 'is_null'                                  | 3
          'tiny', 'is_not_null', null                        | 0 1 2
          'price', '=', '1.5000'                             | 1
          'price', '>', '1.505'                              | 2
          'price', '<=', 1.505                               | 0 1
          'price', '>', '-100'                               | 0 1 2
          'wide', '<', '99999999999999999999999999999.5'     | 0 1
          'ratio', '=', 0.1                                  |
          'ratio', '=', 0.10000000149011612                  | 1
          'ratio', '>', 0.1                                  | 1 2
          'ratio', '>', 1e300                                | 2
          'real', '=', 0.1                                   | 1
          'real', '=', 0                                     | 0
          'real', '<', 9007199254740993                      | 0 1 2
          'real', '=', 9007199254740993                      |
          'real', '!=', NaN                                  | 0 1 2
          'real', '<', 'Infinity'                            | 0 1 2
          'day', '=', '1969-12-31'                           | 0
          'day', '>=', '1970-01-01T00:00:01'                 | 2
          'time', '=', '1970-01-01T00:00:00Z'                | 1
          'time', '=', '1970-01-01 01:00:00.001'             | 2
          'time', '<', '1969-12-31T23:59:59.9990000000001Z'  | 0
          'time', '>', '1970-01-01T02:00+0200'               | 2
          'text', '>', 'a'                                   | 2
          'bytes', 'in', ['/w==', '']                        | 0 2
          'flag', '=', true                                  | 1 2
          """)
  void comparesLiteralsExactly(String conjunct, String expectedRows) {
    ColumnFilter filter = parseConjunct(conjunct);
    int[] rows = {0, 1, 2, 3};
    int matchCount =
        filter.filterRows(ROWS.columns().get(filter.column().fieldId() - 1), rows, rows.length);
    assertThat(
            Arrays.stream(rows, 0, matchCount)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(" ")))
        .isEqualTo(Objects.requireNonNullElse(expectedRows, ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'tiny'",
        "'tiny', '='",
        "'tiny', '==', 1",
        "'tiny', '=', null",
        "'tiny', '=', 'one'",
        "'tiny', '=', true",
        "'tiny', 'in', 1",
        "'tiny', 'is_null', false",
        "'other', '=', 1",
        "'text', '=', 1",
        "'text', '=', '\\ud800'",
        "'bytes', '=', '*'",
        "'flag', '=', 1",
        "'day', '=', '2027-02-30'",
        "'time', '=', 5",
        "'real', '=', 'x'"
      })
  void refusesInvalidConjunct(String conjunct) {
    assertThatThrownBy(() -> parseConjunct(conjunct)).hasMessageStartingWith("INVALID_ARGUMENT: ");
  }

  private static ColumnFilter parseConjunct(String conjunct) {
    String json = ("{'filter':[[" + conjunct + "]]}").replace('\'', '"');
    return FilterParser.parseFilters(
            SCHEMA::getColumn,
            JsonRequest.parseRequest(json.getBytes(StandardCharsets.UTF_8)).findArray("filter"))
        .getFirst();
  }
}
