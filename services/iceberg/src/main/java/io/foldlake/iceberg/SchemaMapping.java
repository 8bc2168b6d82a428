package io.foldlake.iceberg;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.format.parquet.RescaledFile;
import io.foldlake.runtime.Scheduler;
import io.foldlake.table.files.ParallelLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Describes columns in Iceberg's types. */
final class SchemaMapping {
  private static final int MICROSECOND_SCALE = 6;

  private SchemaMapping() {}

  /** Throws INVALID_ARGUMENT if two fields have the same path, by which Iceberg indexes them. */
  static Schema convertSchema(TableSchema schema) {
    try {
      return new Schema(
          schema.columns().stream().map(SchemaMapping::convertColumn).toList(),
          schema.getKeyColumns().stream()
              .map(ColumnDefinition::fieldId)
              .collect(Collectors.toSet()));
    } catch (ValidationException e) {
      throw FoldlakeException.invalidArgument(
          "Iceberg refuses the table's columns; rename the one that is named like another's field: %s",
          e.getMessage());
    }
  }

  private static Types.NestedField convertColumn(ColumnDefinition column) {
    Type type = convertType(column.type(), column.fieldId(), 0);
    return column.isNullable()
        ? Types.NestedField.optional(column.fieldId(), column.name(), type)
        : Types.NestedField.required(column.fieldId(), column.name(), type);
  }

  private static List<Types.NestedField> convertChildren(
      ColumnType type, int columnId, int nodeIndex) {
    List<Types.NestedField> fields = new ArrayList<>();
    int childIndex = nodeIndex + 1;
    for (ColumnType.Child child : type.children()) {
      fields.add(
          Types.NestedField.optional(
              ColumnType.computeNestedFieldId(columnId, childIndex),
              child.name(),
              convertType(child.type(), columnId, childIndex)));
      childIndex += child.type().countNodes();
    }
    return fields;
  }

  private static Type convertType(ColumnType type, int columnId, int nodeIndex) {
    List<Types.NestedField> children = convertChildren(type, columnId, nodeIndex);
    return switch (type.kind()) {
      case STRUCT -> Types.StructType.of(children);
      case LIST ->
          Types.ListType.ofOptional(children.getFirst().fieldId(), children.getFirst().type());
      case MAP -> {
        List<Types.NestedField> entry = children.getFirst().type().asStructType().fields();
        yield Types.MapType.ofOptional(
            entry.getFirst().fieldId(),
            entry.getLast().fieldId(),
            entry.getFirst().type(),
            entry.getLast().type());
      }
      case BOOLEAN -> Types.BooleanType.get();
      case INT8, INT16, INT32 -> Types.IntegerType.get();
      case INT64 -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case STRING -> Types.StringType.get();
      case BINARY -> Types.BinaryType.get();
      case TIME -> Types.TimeType.get();
      case UUID -> Types.UUIDType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> {
        boolean hasZone = type.timeZone() != null;
        if (type.scale() > MICROSECOND_SCALE) {
          yield hasZone
              ? Types.TimestampNanoType.withZone()
              : Types.TimestampNanoType.withoutZone();
        }
        yield hasZone ? Types.TimestampType.withZone() : Types.TimestampType.withoutZone();
      }
    };
  }

  /**
   * Returns the columns that {@code file} stores in seconds or milliseconds, which engines would
   * take for microseconds. Opens the file only if the table has a column of such a unit.
   */
  static List<ColumnDefinition> findUnscaledColumns(ExportedSnapshot snapshot, ExportedFile file) {
    return snapshot.getSchema().columns().stream()
        .filter(column ->
            column.type().kind() == ColumnType.Kind.TIMESTAMP
                && column.type().scale() < MICROSECOND_SCALE
                && snapshot.reader().openDataFile(file.object()).hasUnscaledTimestamps(column))
        .toList();
  }

  /**
   * Throws INVALID_ARGUMENT if a row of the snapshot has a timestamp that overflows microseconds.
   */
  static void checkTimestamps(ExportedSnapshot snapshot, Scheduler scheduler) {
    List<ExportedFile> files = snapshot.getFiles();
    ParallelLoop.runIterations(
        scheduler,
        files.size(),
        index -> {
          ExportedFile file = files.get(index);
          for (ColumnDefinition column : findUnscaledColumns(snapshot, file)) {
            DataFile data = snapshot.reader().openDataFile(file.object());
            var maskedRows = file.computeMaskedRows(snapshot.reader());
            if (RescaledFile.hasOverflow(data, column, row -> !maskedRows.contains(row))) {
              throw FoldlakeException.invalidArgument(
                  "column=%s has a timestamp outside Iceberg's range of 292,000 years around 1970;"
                      + " update or delete that row",
                  column.name());
            }
          }
        });
  }
}
