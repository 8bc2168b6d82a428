package io.foldlake.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.Bitmaps;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.StringNumbering;
import io.foldlake.format.TableSchema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSelectionTest {
  private static final int ROW_COUNT = 20_000;
  private static final int RANGE_ROW_COUNT = 3000;
  private static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition(1, "key", ColumnType.of(Kind.INT64), false),
          new ColumnDefinition(2, "status", ColumnType.of(Kind.STRING), true),
          new ColumnDefinition(3, "text", ColumnType.of(Kind.STRING), true),
          new ColumnDefinition(4, "count", ColumnType.of(Kind.INT32), true));

  private final SplittableRandom random = new SplittableRandom(1);
  private final RowBatch rows = generateRows();
  private final DataFile file =
      new MemoryFile(
              DataFileWriter.writeFile(
                  new TableSchema(COLUMNS, List.of(0)),
                  List.of(new ChangeBatch(rows, new BitSet()))))
          .openFile(new PageCache(64 << 20));

  /** Only the second half has nulls, so that ranges with and without them occur. */
  private RowBatch generateRows() {
    RowBatchBuilder builder = new RowBatchBuilder(COLUMNS);
    for (long key = 0; key < ROW_COUNT; key++) {
      boolean isNull = key > ROW_COUNT / 2 && random.nextInt(10) == 0;
      builder.addRow(
          key,
          isNull ? null : "status-" + random.nextInt(5),
          Long.toHexString(random.nextLong()),
          isNull ? null : random.nextInt());
    }
    return builder.buildBatch();
  }

  private int[] selectRandomRows() {
    return IntStream.range(0, RANGE_ROW_COUNT).filter(_ -> random.nextInt(3) > 0).toArray();
  }

  @Test
  void readsOnlySelectedRows() {
    RowReader reader = file.createReader(COLUMNS, ROW_COUNT, false);
    for (int from = 7; from + RANGE_ROW_COUNT <= ROW_COUNT; from += RANGE_ROW_COUNT) {
      int to = from + RANGE_ROW_COUNT;
      int[] selected = selectRandomRows();
      RowBatch expected = rows.sliceRows(from, to).selectRows(selected, 0, selected.length);
      assertThat(
              ColumnValues.getRows(
                  COLUMNS, reader.readSelectedRows(from, to, selected, selected.length)))
          .isEqualTo(ColumnValues.getRows(COLUMNS, expected));
    }
  }

  @Test
  void translatesDictionaryCodesWithTheCurrentNumbering() {
    RowReader reader = file.createReader(List.of(COLUMNS.get(1)), ROW_COUNT, false);
    for (int offset : List.of(0, 100)) {
      StringNumbering numbering =
          values ->
              new LongColumn(
                  values.rowCount(),
                  IntStream.range(0, values.rowCount())
                      .mapToLong(row -> Arrays.hashCode(values.getBytes(row)) + offset)
                      .toArray(),
                  null);
      int[] selected = selectRandomRows();
      Column values =
          rows.sliceRows(7, 7 + RANGE_ROW_COUNT)
              .selectRows(selected, 0, selected.length)
              .columns()
              .get(1);
      assertThat(
              reader
                  .translateCodes(numbering, 7, 7 + RANGE_ROW_COUNT, selected, selected.length)
                  .values())
          .isEqualTo(numbering.numberValues((BytesColumn) values).values());
    }
  }

  @Test
  void filtersByDictionaryWhereThereAreNoNulls() {
    ColumnDefinition status = COLUMNS.get(1);
    RowReader reader = file.createReader(List.of(status), ROW_COUNT, false);
    for (ColumnFilter.Operator operator : ColumnFilter.Operator.values()) {
      ColumnFilter filter =
          new ColumnFilter(
              status, operator, ColumnValues.buildColumn(status.type(), List.of("status-2")));
      int[] selected = selectRandomRows();
      int[] expected = selected.clone();
      Column values = rows.sliceRows(7, 7 + RANGE_ROW_COUNT).columns().get(1);
      int expectedCount = filter.filterRows(values, expected, expected.length);
      BitSet bits = new BitSet();
      Arrays.stream(selected).forEach(bits::set);
      long[] selection = Arrays.copyOf(bits.toLongArray(), Bitmaps.getWordCount(RANGE_ROW_COUNT));
      assertThat(reader.filterByDictionary(filter, 7, 7 + RANGE_ROW_COUNT, selection)).isTrue();
      assertThat(BitSet.valueOf(selection).stream().toArray())
          .isEqualTo(Arrays.copyOf(expected, expectedCount));
      assertThat(
              reader.filterByDictionary(filter, ROW_COUNT - RANGE_ROW_COUNT, ROW_COUNT, selection))
          .isFalse();
    }
  }
}
