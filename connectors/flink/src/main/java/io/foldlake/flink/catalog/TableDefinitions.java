package io.foldlake.flink.catalog;

import static io.foldlake.client.TableChange.addColumn;
import static io.foldlake.client.TableChange.dropColumn;
import static io.foldlake.client.TableChange.makeNullable;
import static io.foldlake.client.TableChange.renameColumn;
import static io.foldlake.client.TableChange.setOption;
import static io.foldlake.client.TableChange.widenColumn;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.common.TypeName;
import io.foldlake.flink.ConnectorOptions;
import io.foldlake.flink.rows.TypeMapping;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.catalog.TableChange;
import org.apache.flink.table.types.logical.LogicalType;

/** Translates table definitions and their changes between Flink and Foldlake. */
final class TableDefinitions {
  private TableDefinitions() {}

  static org.apache.flink.table.api.Schema toFlinkSchema(Schema schema, List<String> primaryKey) {
    var builder = org.apache.flink.table.api.Schema.newBuilder();
    schema
        .getFields()
        .forEach(field -> builder.column(field.getName(), TypeMapping.toFlinkType(field)));
    return builder.primaryKey(primaryKey).build();
  }

  static void createTable(FoldlakeClient client, String name, CatalogBaseTable definition) {
    if (!(definition instanceof ResolvedCatalogTable table)
        || table.isPartitioned()
        || table.getDistribution().isPresent()
        || !table.getResolvedSchema().getWatermarkSpecs().isEmpty()
        || table.getOptions().containsKey("connector")) {
      throw new ValidationException(
          ("name=%s: the catalog stores no view, partitioning, distribution, watermark or"
                  + " connector; create a TEMPORARY view or table for those, or use LIKE with"
                  + " (EXCLUDING OPTIONS)")
              .formatted(name));
    }
    ResolvedSchema schema = table.getResolvedSchema();
    List<String> primaryKey =
        schema
            .getPrimaryKey()
            .orElseThrow(() -> new ValidationException("table=" + name + " needs a PRIMARY KEY"))
            .getColumns();
    Map<String, String> options = new HashMap<>(table.getOptions());
    Integer bucketCount =
        Configuration.fromMap(options)
            .get(ConfigOptions.key(ConnectorOptions.BUCKET_COUNT).intType().noDefaultValue());
    options.remove(ConnectorOptions.BUCKET_COUNT);
    client.createTable(
        name,
        new Schema(schema.getColumns().stream().map(TableDefinitions::toField).toList()),
        primaryKey,
        bucketCount,
        options);
  }

  private static Field toField(Column column) {
    if (!column.isPhysical()) {
      throw new ValidationException(
          "column=%s is computed or metadata; declare it in a TEMPORARY table"
              .formatted(column.getName()));
    }
    LogicalType type = column.getDataType().getLogicalType();
    return TypeMapping.toArrowField(column.getName(), type, type.isNullable());
  }

  static Stream<io.foldlake.client.TableChange> translateChange(TableChange change) {
    if (change instanceof TableChange.SetOption set) {
      return Stream.of(setOption(set.getKey(), set.getValue()));
    }
    if (change instanceof TableChange.DropColumn drop) {
      return Stream.of(dropColumn(drop.getColumnName()));
    }
    if (change instanceof TableChange.ModifyColumnName rename) {
      return Stream.of(renameColumn(rename.getOldColumnName(), rename.getNewColumnName()));
    }
    if (change instanceof TableChange.AddColumn add && add.getPosition() == null) {
      Field field = toField(add.getColumn());
      if (field.isNullable()) {
        return Stream.of(addColumn(field.getName(), formatType(field)));
      }
    }
    if (change instanceof TableChange.ModifyPhysicalColumnType modify) {
      Field before = toField(modify.getOldColumn());
      Field after = toField(modify.getNewColumn());
      if (after.isNullable() || !before.isNullable()) {
        Stream.Builder<io.foldlake.client.TableChange> steps = Stream.builder();
        if (!formatType(after).equals(formatType(before))) {
          steps.add(widenColumn(after.getName(), formatType(after)));
        }
        if (after.isNullable() && !before.isNullable()) {
          steps.add(makeNullable(after.getName()));
        }
        return steps.build();
      }
    }
    throw new ValidationException(
        ("change=%s is not supported. A table can append a nullable column, drop, rename or widen a"
                + " column, make it nullable, and set options")
            .formatted(change));
  }

  /** Returns the name that the protocol has for a type of {@link TypeMapping#toArrowField}. */
  private static String formatType(Field field) {
    ArrowType type = field.getType();
    List<Field> children = field.getChildren();
    if (type instanceof ArrowType.Int integer) {
      return "int" + integer.getBitWidth();
    }
    if (type instanceof ArrowType.Decimal decimal) {
      return "decimal128(" + decimal.getPrecision() + ", " + decimal.getScale() + ")";
    }
    if (type instanceof ArrowType.Timestamp timestamp) {
      String unit = List.of("s", "ms", "us", "ns").get(timestamp.getUnit().getFlatbufID());
      return "timestamp[" + unit + (timestamp.getTimezone() == null ? "]" : ", tz=UTC]");
    }
    if (type instanceof ArrowType.FloatingPoint number) {
      return number.getPrecision() == FloatingPointPrecision.SINGLE ? "float" : "double";
    }
    return switch (type.getTypeID()) {
      case Bool -> "bool";
      case Utf8 -> "string";
      case Binary -> "binary";
      case Date -> "date32";
      case Time -> "time64[us]";
      case List -> "list<" + formatType(children.get(0)) + ">";
      case Struct ->
          children.stream()
              .map(child -> TypeName.formatFieldName(child.getName()) + ": " + formatType(child))
              .collect(Collectors.joining(", ", "struct<", ">"));
      case Map ->
          children.get(0).getChildren().stream()
              .map(TableDefinitions::formatType)
              .collect(Collectors.joining(", ", "map<", ">"));
      default -> throw new IllegalArgumentException("Unsupported type=" + type);
    };
  }
}
