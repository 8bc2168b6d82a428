package io.foldlake.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnTree;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.NestedCodec;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NestedColumnWriterTest {
  private static final int ELEMENT_COUNT = 700_000;

  @Test
  void writesListsThatSpanPagesBetweenNullAndEmptyRows(@TempDir Path directory) throws Exception {
    ColumnType number = ColumnType.of(ColumnType.Kind.INT64);
    ColumnType list = ColumnType.createList(number);
    long[] validity = {0b11010};
    var elements =
        new LongColumn(ELEMENT_COUNT + 1, LongStream.rangeClosed(0, ELEMENT_COUNT).toArray(), null);
    int[] offsets = {0, 0, ELEMENT_COUNT, ELEMENT_COUNT, ELEMENT_COUNT, ELEMENT_COUNT + 1};
    var tree = new ColumnTree.Branch(5, validity, offsets, List.of(new ColumnTree.Leaf(elements)));
    var rows =
        new RowBatch(
            5,
            List.of(
                new LongColumn(5, new long[] {0, 1, 2, 3, 4}, null),
                NestedCodec.encodeValues(list, tree, validity, Integer.MAX_VALUE)));
    var schema =
        new TableSchema(
            List.of(
                new ColumnDefinition(1, "id", number, false),
                new ColumnDefinition(2, "items", list, true)),
            List.of(0));
    EncodedFile encoded =
        DataFileWriter.writeFile(schema, List.of(new ChangeBatch(rows, new BitSet())));
    Path file = Files.write(directory.resolve("data.parquet"), new MemoryFile(encoded).bytes);

    String query =
        "SELECT list(items ORDER BY id) IS NOT DISTINCT FROM [NULL, range(%d), NULL, [], [%d]] FROM read_parquet('%s')"
            .formatted(ELEMENT_COUNT, ELEMENT_COUNT, file);
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement();
        var result = statement.executeQuery(query)) {
      assertThat(result.next() && result.getBoolean(1)).isTrue();
    }
  }
}
