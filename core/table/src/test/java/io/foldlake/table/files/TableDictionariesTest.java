package io.foldlake.table.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.RowEncoder;
import io.foldlake.format.TableSchema;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableDictionariesTest {
  private static final int MIN_ROW_COUNT = SizeLimits.DEFAULT.getMinEncodedRowCount();
  private static final TableSchema SCHEMA = createSchema("city");

  private final BoundedCache<TableDictionaries, TableDictionaries.Entry> cache =
      new BoundedCache<>(100_000, BoundedCache.Eviction.OLDEST);

  private static TableSchema createSchema(String columnName) {
    return new TableSchema(
        List.of(
            new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.INT64), false),
            new ColumnDefinition(2, columnName, ColumnType.of(ColumnType.Kind.STRING), true)),
        List.of(0));
  }

  private TableDictionaries createTable() {
    return new TableDictionaries(cache, SizeLimits.DEFAULT);
  }

  /** Returns whether the rows got codes. */
  private static boolean encodeRows(TableDictionaries table, int rowCount) {
    var builder = new RowBatchBuilder(SCHEMA.columns());
    LongStream.range(0, rowCount).forEach(id -> builder.addRow(id, "city " + id % 200));
    var batch = new ChangeBatch(builder.buildBatch(), new BitSet());
    return table.encodeBatches(SCHEMA, List.of(batch)).getFirst().rows().columns().get(1).codes()
        != null;
  }

  @Test
  void encodesFromTheFirstLargeChunkOn() {
    TableDictionaries table = createTable();
    assertThat(encodeRows(table, MIN_ROW_COUNT - 1)).isFalse();
    assertThat(encodeRows(table, MIN_ROW_COUNT)).isTrue();
    assertThat(encodeRows(table, 1)).isTrue();
    assertThat(table.getEncoder(createSchema("town"))).isSameAs(RowEncoder.NONE);
    table.releaseMemory();
    assertThat(cache.getSizeBytes()).isZero();
  }

  @Test
  void laterTablesDoNotEvictTheDictionariesOfEarlierOnes() {
    List<TableDictionaries> tables = Stream.generate(this::createTable).limit(50).toList();
    List<Boolean> results = tables.stream().map(table -> encodeRows(table, MIN_ROW_COUNT)).toList();
    assertThat(results).startsWith(true).endsWith(false);
    assertThat(tables).map(table -> encodeRows(table, 1)).isEqualTo(results);
  }
}
