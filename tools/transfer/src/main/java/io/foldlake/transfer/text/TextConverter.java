package io.foldlake.transfer.text;

import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.commit.ColumnNames;
import io.foldlake.transfer.options.FileFormat;
import io.foldlake.transfer.value.ValueParser;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Converts text records to Arrow batches of one table. Thread-safe. */
public final class TextConverter {
  private static final int MAX_QUOTED_LENGTH = 60;
  private static final Set<String> DELETE_OPERATIONS = Set.of("D", "-D", "-U");
  private static final Set<String> UPSERT_OPERATIONS = Set.of("U", "+I", "+U");

  private final Table table;
  private final @Nullable String versionColumn;
  private final boolean allowsOmittedColumns;
  private final FileFormat format;
  private final IntFunction<ValueParser> createParser;
  private final BufferAllocator allocator;

  /** {@code createParser} receives the index of a column of the file. */
  public TextConverter(
      Table table,
      Map<String, String> tableOptions,
      FileFormat format,
      IntFunction<ValueParser> createParser,
      BufferAllocator allocator) {
    this.table = table;
    versionColumn = tableOptions.get("version_column");
    allowsOmittedColumns =
        Set.of("partial_update", "aggregation")
            .contains(tableOptions.getOrDefault("merge_rule", ""));
    this.format = format;
    this.createParser = createParser;
    this.allocator = allocator;
  }

  /** Removes the CSV rows of only blank values, unless such values are a key of the table. */
  public List<TextRecord> removeBlankRows(List<TextRecord> records) {
    boolean canKeyBeBlank =
        table.getKeySchema().getFields().stream()
            .map(Field::getType)
            .allMatch(type -> type instanceof ArrowType.Utf8 || type instanceof ArrowType.Binary);
    return format != FileFormat.CSV || canKeyBeBlank
        ? records
        : records.stream().filter(record -> !record.getText().isBlank()).toList();
  }

  /** Returns a batch that the caller closes. Throws INVALID_ARGUMENT for the first bad value. */
  public VectorSchemaRoot convertRecords(List<String> fileColumnNames, List<TextRecord> records) {
    List<Field> tableFields = table.getSchema().getFields();
    List<String> names =
        ColumnNames.matchNames(fileColumnNames, tableFields.stream().map(Field::getName).toList());
    int operationIndex = names.indexOf(ColumnNames.OPERATION_COLUMN);
    // A JSON object can omit its null fields. A CSV file without a column would erase it unnoticed,
    // so the server refuses that.
    List<Field> fields =
        new ArrayList<>(
            tableFields.stream()
                .filter(field -> format == FileFormat.JSONL || names.contains(field.getName()))
                .toList());
    int valueCount = fields.size();
    if (operationIndex >= 0) {
      fields.add(Field.notNullable(ColumnNames.OPERATION_COLUMN, ArrowType.Utf8.INSTANCE));
    }
    int[] sourceIndexes =
        fields.stream().mapToInt(field -> names.indexOf(field.getName())).toArray();
    ValueParser[] parsers =
        Arrays.stream(sourceIndexes).mapToObj(createParser).toArray(ValueParser[]::new);
    VectorSchemaRoot batch = VectorSchemaRoot.create(new Schema(fields), allocator);
    try {
      FieldVector[] vectors = batch.getFieldVectors().toArray(FieldVector[]::new);
      Arrays.stream(vectors).forEach(vector -> vector.setInitialCapacity(records.size()));
      for (int row = 0; row < records.size(); row++) {
        TextRecord record = records.get(row);
        boolean isDelete =
            operationIndex >= 0
                && writeOperation((VarCharVector) vectors[valueCount], row, record, operationIndex);
        for (int column = 0; column < valueCount; column++) {
          boolean isOmitted =
              isDelete || (allowsOmittedColumns && !record.namesColumn(sourceIndexes[column]));
          if (!isOmitted
              || table.getPrimaryKey().contains(vectors[column].getName())
              || vectors[column].getName().equals(versionColumn)) {
            writeValue(
                parsers[column],
                vectors[column],
                row,
                record.getLineNumber(),
                sourceIndexes[column] < 0 ? null : record.getValue(sourceIndexes[column]));
          }
        }
      }
      batch.setRowCount(records.size());
      return batch;
    } catch (RuntimeException e) {
      batch.close();
      throw e;
    }
  }

  /** Returns for each record the columns of its converted {@code batch} that it names. */
  public List<BitSet> findNamedColumns(
      List<String> fileColumnNames, List<TextRecord> records, VectorSchemaRoot batch) {
    List<String> names =
        ColumnNames.matchNames(
            fileColumnNames, table.getSchema().getFields().stream().map(Field::getName).toList());
    List<Field> fields = batch.getSchema().getFields();
    int[] sourceIndexes =
        fields.stream().mapToInt(field -> names.indexOf(field.getName())).toArray();
    List<BitSet> rowColumns = new ArrayList<>();
    for (TextRecord record : records) {
      BitSet columns = new BitSet();
      for (int index = 0; index < sourceIndexes.length; index++) {
        columns.set(
            index,
            record.namesColumn(sourceIndexes[index])
                || fields.get(index).getName().equals(ColumnNames.OPERATION_COLUMN));
      }
      rowColumns.add(columns);
    }
    return rowColumns;
  }

  /** Returns whether only the key and the version of the row are read. */
  private static boolean writeOperation(
      VarCharVector operations, int row, TextRecord record, int operationIndex) {
    String operation = Objects.requireNonNullElse(record.getValue(operationIndex), "U").strip();
    if (!DELETE_OPERATIONS.contains(operation) && !UPSERT_OPERATIONS.contains(operation)) {
      throw createValueError(record.getLineNumber(), operations, operation, "it is not U or D");
    }
    operations.setSafe(row, operation.getBytes(StandardCharsets.UTF_8));
    return DELETE_OPERATIONS.contains(operation);
  }

  private static void writeValue(
      ValueParser parser, FieldVector vector, int row, long lineNumber, @Nullable String value) {
    try {
      if (!parser.writeValue(vector, row, value) && !vector.getField().isNullable()) {
        throw new IllegalArgumentException("the column cannot be null");
      }
    } catch (IllegalArgumentException | DateTimeException e) {
      throw createValueError(
          lineNumber, vector, Objects.requireNonNullElse(value, ""), e.getMessage());
    }
  }

  private static FoldlakeException createValueError(
      long lineNumber, FieldVector vector, String value, @Nullable String reason) {
    String quoted =
        value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value;
    return FoldlakeException.invalidArgument(
        "line=%d column=%s value='%s' is not a valid %s: %s",
        lineNumber,
        vector.getName(),
        quoted.replaceAll("\\p{Cc}", "?"),
        vector.getField().getType(),
        reason);
  }
}
