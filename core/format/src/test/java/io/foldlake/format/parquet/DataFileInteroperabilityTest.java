package io.foldlake.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RandomTable;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.bloomfilter.BloomFilter;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.internal.column.columnindex.OffsetIndex;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads data files with parquet-java and DuckDB. */
class DataFileInteroperabilityTest {
  private static final int[] ROW_COUNTS = {1, 33, 700, 3000, 9000};

  @TempDir Path directory;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 15));
  }

  private Path writeFile(TableSchema schema, List<ChangeBatch> batches) throws IOException {
    return Files.write(
        directory.resolve("data.parquet"),
        new MemoryFile(DataFileWriter.writeFile(schema, batches)).bytes);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void parquetJavaReadsValuesAndMetadata(int seed) throws IOException {
    RandomTable table = new RandomTable(seed, ROW_COUNTS[seed % ROW_COUNTS.length]);
    try (ParquetFileReader reader =
        ParquetFileReader.open(new LocalInputFile(writeFile(table.schema, table.splitRows())))) {
      MessageType schema = reader.getFileMetaData().getSchema();
      PageReadStore pages = reader.readNextRowGroup();
      RecordReader<Group> records =
          new ColumnIOFactory()
              .getColumnIO(schema)
              .getRecordReader(pages, new GroupRecordConverter(schema));
      List<Group> rows = Stream.generate(records::read).limit(pages.getRowCount()).toList();
      assertThat(rows).hasSize(table.rows.rowCount());
      for (int index = 0; index < table.schema.columns().size(); index++) {
        ColumnDefinition column = table.schema.columns().get(index);
        PrimitiveType type = schema.getType(index).asPrimitiveType();
        assertThat(type.getId().intValue()).isEqualTo(column.fieldId());
        for (int row = 0; row < rows.size(); row++) {
          Object actual =
              convertValue(column.type(), type, getStoredValue(rows.get(row), index, type));
          Object expected =
              ColumnValues.getValue(column.type(), table.rows.columns().get(index), row);
          if (!table.tombstones.get(row) && !Objects.deepEquals(actual, expected)) {
            assertThat(actual).as("%s row=%d", column, row).isEqualTo(expected);
          }
        }
        checkStatistics(reader, rows, index);
      }
      int hiddenIndex = table.schema.columns().size();
      assertThat(
              IntStream.range(0, rows.size())
                  .filter(row -> rows.get(row).getBoolean(hiddenIndex, 0))
                  .toArray())
          .isEqualTo(table.tombstones.stream().toArray());
    }
  }

  private static Object getStoredValue(Group row, int index, PrimitiveType type) {
    if (row.getFieldRepetitionCount(index) == 0) {
      return null;
    }
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> row.getBoolean(index, 0);
      case INT32 -> row.getInteger(index, 0);
      case INT64 -> row.getLong(index, 0);
      case FLOAT -> row.getFloat(index, 0);
      case DOUBLE -> row.getDouble(index, 0);
      default -> row.getBinary(index, 0);
    };
  }

  private static Object convertValue(ColumnType type, PrimitiveType storedType, Object value) {
    if (value instanceof Binary binary) {
      return type.kind() == Kind.STRING
          ? binary.toStringUsingUTF8()
          : type.kind() == Kind.BINARY || type.kind() == Kind.UUID
              ? binary.getBytes()
              : new BigDecimal(new BigInteger(binary.getBytes()), type.scale());
    }
    if (!(value instanceof Integer || value instanceof Long)) {
      return value;
    }
    long number = ((Number) value).longValue();
    if (storedType.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation timestamp) {
      assertThat(timestamp.isAdjustedToUTC()).isEqualTo(type.timeZone() != null);
      int storedScale =
          timestamp.getUnit() == TimeUnit.MILLIS
              ? 3
              : timestamp.getUnit() == TimeUnit.MICROS ? 6 : 9;
      return BigDecimal.valueOf(number, storedScale - type.scale()).longValueExact();
    }
    return type.kind() == Kind.DECIMAL ? BigDecimal.valueOf(number, type.scale()) : (Object) number;
  }

  /** Compares the chunk's statistics and page index with the values that parquet-java read. */
  private static void checkStatistics(ParquetFileReader reader, List<Group> rows, int index)
      throws IOException {
    ColumnChunkMetaData chunk = reader.getRowGroups().getFirst().getColumns().get(index);
    PrimitiveType type = chunk.getPrimitiveType();
    List<Object> values =
        rows.stream()
            .map(row -> getStoredValue(row, index, type))
            .filter(Objects::nonNull)
            .toList();
    Statistics<?> statistics = chunk.getStatistics();
    assertThat(statistics.getNumNulls()).isEqualTo(rows.size() - values.size());
    OffsetIndex offsets = reader.readOffsetIndex(chunk);
    int lastPage = offsets.getPageCount() - 1;
    assertThat(offsets.getOffset(0)).isEqualTo(chunk.getFirstDataPageOffset());
    assertThat(offsets.getOffset(lastPage) + offsets.getCompressedPageSize(lastPage))
        .isEqualTo(chunk.getStartingPos() + chunk.getTotalSize());
    boolean hasNan =
        values.stream()
            .anyMatch(
                value -> value instanceof Number number && Double.isNaN(number.doubleValue()));
    boolean hasLongValue =
        values.stream().anyMatch(value -> value instanceof Binary binary && binary.length() > 64);
    boolean isUuid = LogicalTypeAnnotation.uuidType().equals(type.getLogicalTypeAnnotation());
    if (!hasLongValue) {
      assertThat(statistics.hasNonNullValue()).isEqualTo(!values.isEmpty() && !hasNan && !isUuid);
    }
    if (!statistics.hasNonNullValue()) {
      return;
    }
    Comparator<Object> order = type.comparator();
    Object min = Collections.min(values, order);
    Object max = Collections.max(values, order);
    assertThat(order.compare(statistics.genericGetMin(), min)).isNotPositive();
    assertThat(order.compare(statistics.genericGetMax(), max)).isNotNegative();
    if (min instanceof Float || min instanceof Double) {
      assertThat(((Number) statistics.genericGetMin()).doubleValue() - ((Number) min).doubleValue())
          .isIn(0.0, -0.0, Double.NaN);
    } else if (!hasLongValue) {
      assertThat(List.<Object>of(statistics.genericGetMin(), statistics.genericGetMax()))
          .isEqualTo(List.of(min, max));
    }
    assertThat(
            reader.readColumnIndex(chunk).getNullCounts().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(statistics.getNumNulls());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void duckDbReadsValuesAndFieldIds(int seed) throws IOException, SQLException {
    RandomTable table = new RandomTable(1000L + seed, ROW_COUNTS[seed % ROW_COUNTS.length]);
    Path path = writeFile(table.schema, table.splitRows());
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      assertThat(
              queryColumn(
                  connection, "SELECT field_id FROM parquet_schema(?) WHERE name LIKE 'c%'", path))
          .isEqualTo(
              table.schema.columns().stream().map(column -> (long) column.fieldId()).toList());
      for (int index = 0; index < table.schema.columns().size(); index++) {
        ColumnDefinition column = table.schema.columns().get(index);
        Column values = table.rows.columns().get(index);
        Object[] expected =
            IntStream.range(0, values.rowCount())
                .filter(row -> !table.tombstones.get(row))
                .mapToObj(row -> ColumnValues.getValue(column.type(), values, row))
                .toArray();
        // DuckDB's dates and timestamps cover less than the whole integer range.
        long limit =
            column.type().kind() == Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE / 1_000_000;
        boolean isTemporal =
            column.type().kind() == Kind.DATE || column.type().kind() == Kind.TIMESTAMP;
        if (isTemporal
            && Arrays.stream(((LongColumn) values).values())
                .anyMatch(value -> value >= limit || value <= -limit)) {
          continue;
        }
        String expression =
            switch (column.type().kind()) {
              case INT8, INT16, INT32 -> "%s::BIGINT";
              case TIME -> "epoch_us(%s)";
              case UUID -> "unhex(replace(%s::VARCHAR, '-', ''))";
              case DATE -> "%s - DATE '1970-01-01'";
              case TIMESTAMP ->
                  column.type().scale() == 9
                      ? "epoch_ns(%s)"
                      : "epoch_us(%s) // " + (long) Math.pow(10, 6 - column.type().scale());
              default -> "%s";
            };
        String query =
            "SELECT "
                + expression.formatted(column.name())
                + " FROM read_parquet(?) WHERE NOT _foldlake_tombstone";
        assertThat(queryColumn(connection, query, path).toArray())
            .as("%s", column)
            .isEqualTo(expected);
      }
    }
  }

  private static List<Object> queryColumn(Connection connection, String query, Path path)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      statement.setString(1, path.toString());
      try (ResultSet result = statement.executeQuery()) {
        List<Object> values = new ArrayList<>();
        boolean isBlob = result.getMetaData().getColumnTypeName(1).equals("BLOB");
        while (result.next()) {
          values.add(isBlob ? result.getBytes(1) : result.getObject(1));
        }
        return values;
      }
    }
  }

  @Test
  void parquetJavaUsesTheBloomFilterOfInt64AndStringKeys() throws IOException {
    for (Kind kind : List.of(Kind.INT64, Kind.STRING)) {
      TableSchema schema =
          new TableSchema(
              List.of(new ColumnDefinition(1, "key", ColumnType.of(kind), false)), List.of(0));
      IntFunction<Object> createKey =
          index ->
              kind == Kind.INT64
                  ? (Object) (long) index
                  : "%06d".formatted(index) + "x".repeat(index % 90);
      RowBatchBuilder builder = new RowBatchBuilder(schema.columns());
      IntStream.range(0, 20_000).forEach(index -> builder.addRow(createKey.apply(index)));
      try (ParquetFileReader reader =
          ParquetFileReader.open(
              new LocalInputFile(
                  writeFile(
                      schema, List.of(new ChangeBatch(builder.buildBatch(), new BitSet())))))) {
        BloomFilter filter =
            reader.readBloomFilter(reader.getRowGroups().getFirst().getColumns().getFirst());
        IntPredicate isFound =
            index ->
                filter.findHash(
                    createKey.apply(index) instanceof String text
                        ? filter.hash(Binary.fromString(text))
                        : filter.hash((long) index));
        assertThat(IntStream.range(0, 20_000).filter(isFound).count()).isEqualTo(20_000);
        assertThat(IntStream.range(20_000, 40_000).filter(isFound).count()).isLessThan(400);
      }
    }
  }
}
