package io.foldlake.transfer;

import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.arrow.c.ArrowArrayStream;
import org.apache.arrow.c.Data;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBResultSet;
import org.jspecify.annotations.Nullable;

/** Reads and writes users' Parquet files through embedded DuckDB, as Arrow streams. */
final class ParquetFiles {
  private static final int BATCH_ROW_COUNT = 16_384;
  private static final String READ_FILE = "read_parquet(?, hive_partitioning = false)";

  private ParquetFiles() {}

  @FunctionalInterface
  private interface StreamHandler<T> {
    T handleStream(ArrowReader reader) throws IOException;
  }

  static Schema readSchema(Path file, BufferAllocator allocator) throws IOException {
    return runQuery(
        "SELECT * FROM " + READ_FILE + " LIMIT 0",
        file,
        allocator,
        reader -> reader.getVectorSchemaRoot().getSchema());
  }

  static void importRows(
      Path file,
      Schema tableSchema,
      BufferAllocator allocator,
      ImportCommits commits,
      ProgressListener progress)
      throws IOException {
    long totalRowCount =
        runQuery(
            "SELECT count(*) FROM " + READ_FILE,
            file,
            allocator,
            reader ->
                reader.loadNextBatch()
                    ? (Long) reader.getVectorSchemaRoot().getVector(0).getObject(0)
                    : 0L);
    runQuery(
        "SELECT * FROM " + READ_FILE,
        file,
        allocator,
        reader -> {
          VectorSchemaRoot source = reader.getVectorSchemaRoot();
          long rowCount = 0;
          try (VectorSchemaRoot batch =
              VectorSchemaRoot.create(matchSchema(source.getSchema(), tableSchema), allocator)) {
            while (reader.loadNextBatch()) {
              shareBuffers(source, batch);
              rowCount += batch.getRowCount();
              commits.commitBatch(batch, rowCount);
              progress.reportProgress(commits.getRowCount(), (double) rowCount / totalRowCount);
            }
          }
          return rowCount;
        });
  }

  /**
   * Gives the file's columns the table's names, and restores the time zone that {@link
   * #getWritableType} removes.
   */
  private static Schema matchSchema(Schema fileSchema, Schema tableSchema) {
    List<String> names =
        ColumnNames.matchNames(
            fileSchema.getFields().stream().map(Field::getName).toList(),
            tableSchema.getFields().stream().map(Field::getName).toList());
    return new Schema(
        IntStream.range(0, names.size())
            .mapToObj(index -> {
              Field field = fileSchema.getFields().get(index);
              ArrowType tableType =
                  names.get(index).equals(ColumnNames.OPERATION_COLUMN)
                      ? field.getType()
                      : tableSchema.findField(names.get(index)).getType();
              return new Field(
                  names.get(index),
                  FieldType.nullable(
                      getWritableType(tableType).equals(field.getType())
                          ? tableType
                          : field.getType()),
                  field.getChildren());
            })
            .toList());
  }

  /**
   * DuckDB would round nanoseconds with a time zone to microseconds, so they are written as UTC
   * without one.
   */
  private static ArrowType getWritableType(ArrowType type) {
    return type instanceof ArrowType.Timestamp timestamp
            && timestamp.getUnit() == TimeUnit.NANOSECOND
        ? new ArrowType.Timestamp(TimeUnit.NANOSECOND, null)
        : type;
  }

  static void exportRows(
      Path file,
      Schema schema,
      Supplier<@Nullable VectorSchemaRoot> batches,
      BufferAllocator allocator)
      throws IOException {
    if (schema.getFields().stream()
            .map(field -> field.getName().toLowerCase(Locale.ROOT))
            .distinct()
            .count()
        < schema.getFields().size()) {
      throw FoldlakeException.invalidArgument(
          "a Parquet export cannot have column names that differ only in case; select some with --columns");
    }
    BatchStream reader = new BatchStream(schema, batches, allocator);
    try (reader;
        ArrowArrayStream stream = ArrowArrayStream.allocateNew(allocator);
        Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      Data.exportArrayStream(allocator, reader, stream);
      connection.unwrap(DuckDBConnection.class).registerArrowStream("exported", stream);
      statement.execute(
          "COPY exported TO '%s' (FORMAT parquet, COMPRESSION zstd, USE_TMP_FILE false)"
              .formatted(file.toAbsolutePath().toString().replace("'", "''")));
    } catch (SQLException e) {
      throw reader.failure != null
          ? reader.failure
          : new UncheckedIOException(new IOException(e.getMessage(), e));
    }
  }

  private static <T> T runQuery(
      String query, Path file, BufferAllocator allocator, StreamHandler<T> handler)
      throws IOException {
    try (Connection connection = openConnection();
        PreparedStatement statement = connection.prepareStatement(query)) {
      // DuckDB takes a path as a pattern, so its wildcards are quoted.
      statement.setString(1, file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]"));
      try (ResultSet results = statement.executeQuery();
          ArrowReader reader =
              (ArrowReader)
                  results
                      .unwrap(DuckDBResultSet.class)
                      .arrowExportStream(allocator, BATCH_ROW_COUNT)) {
        return handler.handleStream(reader);
      }
    } catch (SQLException e) {
      throw FoldlakeException.invalidArgument(
          "cannot read file=%s as Parquet: %s",
          file, String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  private static Connection openConnection() throws SQLException {
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "jdbc_stream_results",
            "true",
            "autoinstall_known_extensions",
            "false",
            "threads",
            "4",
            "memory_limit",
            "2GB",
            "temp_directory",
            ""));
    Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'UTC'");
    }
    return connection;
  }

  private static void shareBuffers(VectorSchemaRoot source, VectorSchemaRoot target) {
    try (ArrowRecordBatch buffers = new VectorUnloader(source).getRecordBatch()) {
      new VectorLoader(target).load(buffers);
    }
  }

  /** Keeps the typed error of a scan, of which DuckDB would report only the text. */
  private static final class BatchStream extends ArrowReader {
    private final Schema schema;
    private final Supplier<@Nullable VectorSchemaRoot> batches;
    private volatile @Nullable RuntimeException failure;

    BatchStream(
        Schema schema, Supplier<@Nullable VectorSchemaRoot> batches, BufferAllocator allocator) {
      super(allocator);
      this.schema =
          new Schema(
              schema.getFields().stream()
                  .map(field -> Field.nullable(field.getName(), getWritableType(field.getType())))
                  .toList());
      this.batches = batches;
    }

    @Override
    public boolean loadNextBatch() throws IOException {
      try {
        VectorSchemaRoot batch = batches.get();
        if (batch != null) {
          shareBuffers(batch, getVectorSchemaRoot());
        }
        return batch != null;
      } catch (RuntimeException e) {
        failure = e;
        throw e;
      }
    }

    @Override
    public long bytesRead() {
      return 0;
    }

    @Override
    protected void closeReadSource() {}

    @Override
    protected Schema readSchema() {
      return schema;
    }
  }
}
