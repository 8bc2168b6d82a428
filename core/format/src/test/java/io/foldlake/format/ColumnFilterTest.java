package io.foldlake.format;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ColumnFilter.Operator;
import io.foldlake.format.ColumnType.Kind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ColumnFilterTest {
  /** Three ascending values of each representation. */
  static Stream<Object[]> getValues() {
    return Stream.of(
        new Object[] {ColumnType.of(Kind.INT64), List.of(Long.MIN_VALUE, 0, 7)},
        new Object[] {ColumnType.of(Kind.FLOAT), List.of(-2f, -1f, 0.5f)},
        new Object[] {ColumnType.of(Kind.DOUBLE), List.of(-2.0, -1.0, 0.5)},
        new Object[] {ColumnType.of(Kind.STRING), List.of("", "z", "é")},
        new Object[] {
          new ColumnType(Kind.DECIMAL, 38, 0, null),
          List.of(new BigDecimal(-200), new BigDecimal(-1), BigDecimal.TEN)
        });
  }

  private static int[] filterRows(
      ColumnType type, List<?> values, Operator operator, Object... operands) {
    return filterColumn(type, ColumnValues.buildColumn(type, values), operator, operands);
  }

  private static int[] filterColumn(
      ColumnType type, Column values, Operator operator, Object... operands) {
    ColumnFilter filter =
        new ColumnFilter(
            new ColumnDefinition(1, "value", type, true),
            operator,
            ColumnValues.buildColumn(type, List.of(operands)));
    int[] rows = IntStream.range(0, values.rowCount()).toArray();
    return Arrays.copyOf(rows, filter.filterRows(values, rows, rows.length));
  }

  @ParameterizedTest
  @MethodSource("getValues")
  void appliesEachOperator(ColumnType type, List<Object> ascending) {
    Object middle = ascending.get(1);
    List<Object> values = Arrays.asList(ascending.get(0), middle, ascending.get(2), null);
    assertThat(filterRows(type, values, Operator.EQUAL, middle)).containsExactly(1);
    assertThat(filterRows(type, values, Operator.NOT_EQUAL, middle)).containsExactly(0, 2);
    assertThat(filterRows(type, values, Operator.LESS, middle)).containsExactly(0);
    assertThat(filterRows(type, values, Operator.LESS_OR_EQUAL, middle)).containsExactly(0, 1);
    assertThat(filterRows(type, values, Operator.GREATER, middle)).containsExactly(2);
    assertThat(filterRows(type, values, Operator.GREATER_OR_EQUAL, middle)).containsExactly(1, 2);
    assertThat(filterRows(type, values, Operator.IN, ascending.get(2), ascending.get(0)))
        .containsExactly(0, 2);
    assertThat(filterRows(type, values, Operator.IN, Collections.nCopies(20, middle).toArray()))
        .containsExactly(1);
    assertThat(filterRows(type, values, Operator.IN)).isEmpty();
    assertThat(filterRows(type, values, Operator.IS_NULL)).containsExactly(3);
    assertThat(filterRows(type, ascending, Operator.IS_NULL)).isEmpty();
    assertThat(filterRows(type, values, Operator.IS_NOT_NULL)).containsExactly(0, 1, 2);
  }

  @Test
  void filtersDictionaryCodesAsTheirValues() {
    ColumnType type = ColumnType.of(Kind.STRING);
    List<String> values = Arrays.asList("b", "", null, "c", "a", "b", "", "c", "b");
    BytesColumn plain = (BytesColumn) ColumnValues.buildColumn(type, values);
    DictionaryEncoder encoder = new DictionaryEncoder();
    Column coded =
        new BytesColumn(
            encoder.getDictionary(), requireNonNull(encoder.encodeValues(plain)), plain.validity());

    assertThat(filterColumn(type, coded, Operator.EQUAL, "b")).containsExactly(0, 5, 8);
    assertThat(filterColumn(type, coded, Operator.EQUAL, "")).containsExactly(1, 6);
    assertThat(filterColumn(type, coded, Operator.NOT_EQUAL, "b")).containsExactly(1, 3, 4, 6, 7);
    assertThat(filterColumn(type, coded, Operator.LESS, "b")).containsExactly(1, 4, 6);
    assertThat(filterColumn(type, coded, Operator.IN, "a", "c", "d")).containsExactly(3, 4, 7);
    assertThat(filterColumn(type, coded, Operator.IS_NULL)).containsExactly(2);
  }

  @Test
  void comparesFloatsAsIeee754() {
    ColumnType type = ColumnType.of(Kind.DOUBLE);
    List<Double> values = List.of(-0.0, 0.0, Double.NaN);
    assertThat(filterRows(type, values, Operator.GREATER_OR_EQUAL, 0.0)).containsExactly(0, 1);
    assertThat(filterRows(type, values, Operator.NOT_EQUAL, 0.0)).containsExactly(2);
    assertThat(filterRows(type, values, Operator.IN, Collections.nCopies(20, -0.0).toArray()))
        .containsExactly(0, 1);
  }
}
