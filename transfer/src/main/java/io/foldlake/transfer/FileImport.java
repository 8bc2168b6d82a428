package io.foldlake.transfer;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Upserts the rows of a file into a table, which it creates if necessary. The rows are committed in
 * order, a few megabytes at a time, so memory is bounded and a failure leaves a prefix of the file
 * in the table.
 */
public final class FileImport {
  private static final int CONVERTER_COUNT =
      Math.min(6, Runtime.getRuntime().availableProcessors());

  private final FoldlakeClient client;
  private final String tableName;
  private final ImportOptions options;
  private final ProgressListener progress;
  private @Nullable FileSurvey survey;
  private volatile @Nullable ImportCommits commits;
  private volatile boolean isTableCreated;

  /** A finished import; {@code snapshotId} holds its last row. */
  public record Result(String table, boolean created, long rowCount, long snapshotId) {}

  private record Conversion(
      CompletableFuture<VectorSchemaRoot> batch, long lastLineNumber, double fraction) {}

  public FileImport(
      FoldlakeClient client, String tableName, ImportOptions options, ProgressListener progress) {
    this.client = client;
    this.tableName = tableName;
    this.options = options;
    this.progress = progress;
  }

  /** Imports the file. After an exception, {@link #describeOutcome} says what was committed. */
  public Result runImport() throws IOException {
    if (!Files.isRegularFile(options.file())) {
      throw FoldlakeException.invalidArgument(
          "file=%s does not exist or is not a regular file", options.file());
    }
    Table table = openTable();
    ImportCommits started =
        new ImportCommits(
            table.openWriter(), options.format() == FileFormat.PARQUET ? "row" : "line");
    commits = started;
    try {
      if (options.format() == FileFormat.PARQUET) {
        ParquetFiles.importRows(
            options.file(), table.getSchema(), client.getAllocator(), started, progress);
      } else {
        importText(table, started);
      }
    } finally {
      // The error of a commit concerns earlier rows than an error in the file, so it takes
      // precedence.
      started.finishCommits();
    }
    return new Result(
        tableName,
        isTableCreated,
        started.getRowCount(),
        started.getRowCount() > 0 ? started.getSnapshotId() : table.describeTable().snapshotId());
  }

  /** Says what has and has not been committed so far. Thread-safe. */
  public String describeOutcome() {
    ImportCommits current = commits;
    return (isTableCreated ? "Table " + tableName + " was created. " : "")
        + (current == null ? "No row was committed." : current.describeOutcome());
  }

  private Table openTable() throws IOException {
    Table table;
    try {
      table = client.openTable(tableName);
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      if (options.primaryKey().isEmpty()) {
        throw new FoldlakeException(
            e.getCode(), e.getDetail() + "; give --primary-key to create it from the file", e);
      }
      return createTable();
    }
    if (!options.primaryKey().isEmpty()
        && !options.primaryKey().stream()
            .map(name -> ColumnNames.findName(name, table.getPrimaryKey()).orElse(name))
            .toList()
            .equals(table.getPrimaryKey())) {
      throw FoldlakeException.invalidArgument(
          "table=%s has primary_key=%s, not %s",
          tableName, table.getPrimaryKey(), options.primaryKey());
    }
    return table;
  }

  private Table createTable() throws IOException {
    List<String> primaryKey = options.primaryKey();
    Schema schema =
        options.format() == FileFormat.PARQUET
            ? ParquetFiles.readSchema(options.file(), client.getAllocator())
            : getSurvey(primaryKey).inferSchema(primaryKey);
    List<String> names = schema.getFields().stream().map(Field::getName).toList();
    Map<String, String> keysByColumn = new HashMap<>();
    primaryKey.forEach(
        key -> ColumnNames.findName(key, names).ifPresent(name -> keysByColumn.put(name, key)));
    List<Field> fields =
        schema.getFields().stream()
            .filter(field -> !field.getName().equals(ColumnNames.OPERATION_COLUMN))
            .map(field ->
                Field.nullable(
                    keysByColumn.getOrDefault(field.getName(), field.getName()), field.getType()))
            .toList();
    Table table = client.createTable(tableName, new Schema(fields), primaryKey);
    isTableCreated = true;
    return table;
  }

  private synchronized FileSurvey getSurvey(List<String> primaryKey) {
    if (survey == null) {
      try (TextSource source = openSource(primaryKey)) {
        survey = FileSurvey.surveyFile(source);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return survey;
  }

  private TextSource openSource(List<String> primaryKey) throws IOException {
    return options.format() == FileFormat.CSV
        ? CsvSource.openSource(options, primaryKey)
        : new JsonLinesSource(options);
  }

  /** Parses on this thread, converts on others, and commits in order. */
  private void importText(Table table, ImportCommits target) throws IOException {
    Deque<Conversion> conversions = new ArrayDeque<>();
    try (TextSource source = openSource(table.getPrimaryKey());
        ExecutorService converters = Executors.newFixedThreadPool(CONVERTER_COUNT)) {
      TextConverter converter =
          new TextConverter(
              table,
              options,
              source.canGroupDigitsByDot(),
              () -> getSurvey(table.getPrimaryKey()),
              client.getAllocator());
      for (List<TextRecord> records = source.readRecords();
          !records.isEmpty();
          records = source.readRecords()) {
        List<TextRecord> batchRecords = records;
        List<String> columnNames = source.getColumnNames();
        conversions.add(
            new Conversion(
                CompletableFuture.supplyAsync(
                    () -> converter.convertRecords(columnNames, batchRecords), converters),
                records.getLast().getLineNumber(),
                source.getFraction()));
        while (conversions.size() > CONVERTER_COUNT) {
          commitConversion(conversions.remove(), target);
        }
      }
      while (!conversions.isEmpty()) {
        commitConversion(conversions.remove(), target);
      }
    } finally {
      conversions.stream()
          .filter(conversion -> !conversion.batch().isCompletedExceptionally())
          .forEach(conversion -> conversion.batch().join().close());
    }
  }

  private void commitConversion(Conversion conversion, ImportCommits target) {
    try (VectorSchemaRoot batch = conversion.batch().join()) {
      target.commitBatch(batch, conversion.lastLineNumber());
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    progress.reportProgress(target.getRowCount(), conversion.fraction());
  }
}
