package io.foldlake.sql;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.TableSchema;
import io.foldlake.server.api.TableCatalog;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views of {@code information_schema}, for the tables that the caller can read. */
final class InformationSchema {
  private static final String TABLE_NAME = "table_name";
  private static final String PRIMARY_KEY = "PRIMARY KEY";

  /** A column, and its position from 1 in the table or in the key. */
  private record TableColumn(String tableName, ColumnDefinition column, long position) {}

  private InformationSchema() {}

  /** Throws INVALID_ARGUMENT for an unknown view. */
  static RowSource createView(String viewName, TableCatalog tables) {
    return switch (SyntaxTrees.foldCase(viewName)) {
      case "schemata" ->
          new SystemTable<>(List.of(SchemaNames.MAIN))
              .addString("catalog_name", _ -> null)
              .addString("schema_name", name -> name)
              .addString("schema_owner", _ -> null);
      case "tables" ->
          describeTables(tables, Stream::of, name -> name)
              .addString("table_type", _ -> "BASE TABLE");
      case "views" ->
          describeTables(tables, _ -> Stream.<String>empty(), name -> name)
              .addString("view_definition", _ -> null);
      case "columns" ->
          describeColumns(tables, TableSchema::columns)
              .addString("column_default", _ -> null)
              .addString("is_nullable", item -> item.column().isNullable() ? "YES" : "NO")
              .addString("data_type", item -> SqlTypes.getTypeName(item.column().type()))
              .addInteger("character_maximum_length", _ -> null)
              .addInteger(
                  "numeric_precision", item -> selectFor(Kind.DECIMAL, item, ColumnType::precision))
              .addInteger("numeric_scale", item -> selectFor(Kind.DECIMAL, item, ColumnType::scale))
              .addInteger(
                  "datetime_precision", item -> selectFor(Kind.TIMESTAMP, item, ColumnType::scale));
      case "table_constraints" ->
          addConstraint(describeTables(tables, Stream::of, name -> name), name -> name)
              .addString("constraint_type", _ -> PRIMARY_KEY);
      case "key_column_usage" ->
          addConstraint(
              describeColumns(tables, TableSchema::getKeyColumns), TableColumn::tableName);
      default ->
          throw FoldlakeException.invalidArgument(
              "information_schema has no view=%s; views=[columns, key_column_usage, schemata, table_constraints, tables, views]",
              viewName);
    };
  }

  private static @Nullable Integer selectFor(
      Kind kind, TableColumn item, ToIntFunction<ColumnType> getter) {
    return item.column().type().kind() == kind ? getter.applyAsInt(item.column().type()) : null;
  }

  private static <T> SystemTable<T> addConstraint(
      SystemTable<T> view, Function<T, String> getTableName) {
    return view.addString("constraint_catalog", _ -> null)
        .addString("constraint_schema", _ -> SchemaNames.MAIN)
        .addString("constraint_name", item -> getTableName.apply(item) + "_pkey");
  }

  private static <T> SystemTable<T> describeTables(
      TableCatalog tables,
      Function<String, Stream<T>> listItems,
      Function<T, String> getTableName) {
    return new SystemTable<T>(
            1,
            filters ->
                tables.listTables().stream()
                    .map(TableState::tableName)
                    .filter(name -> filters.stream().allMatch(filter -> canMatch(filter, name)))
                    .sorted()
                    .flatMap(listItems))
        .addString("table_catalog", _ -> null)
        .addString("table_schema", _ -> SchemaNames.MAIN)
        .addString(TABLE_NAME, getTableName::apply);
  }

  /** The columns of each table cost a request, so a filter on the name is applied first. */
  private static boolean canMatch(ColumnFilter filter, String tableName) {
    return !filter.column().name().equals(TABLE_NAME)
        || filter.filterRows(
                ColumnValues.buildColumn(SqlTypes.STRING, List.of(tableName)), new int[1], 1)
            == 1;
  }

  private static SystemTable<TableColumn> describeColumns(
      TableCatalog tables, Function<TableSchema, List<ColumnDefinition>> selectColumns) {
    return describeTables(
            tables, name -> listColumns(tables, name, selectColumns), TableColumn::tableName)
        .addString("column_name", item -> item.column().name())
        .addInteger("ordinal_position", TableColumn::position);
  }

  private static Stream<TableColumn> listColumns(
      TableCatalog tables,
      String tableName,
      Function<TableSchema, List<ColumnDefinition>> selectColumns) {
    try {
      List<ColumnDefinition> columns =
          selectColumns.apply(tables.openTable(tableName, null).getDefinition().schema());
      return IntStream.range(0, columns.size())
          .mapToObj(index -> new TableColumn(tableName, columns.get(index), index + 1L));
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw new FoldlakeException(
            e.getCode(),
            "cannot list the columns of table=%1$s, which table_name != '%1$s' excludes: %2$s"
                .formatted(tableName, e.getDetail()),
            e);
      }
      return Stream.empty();
    }
  }
}
