package io.foldlake.table.metadata;

import io.foldlake.changelog.arrow.ArrowField;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The nested types that every interface can represent. */
final class NestedTypes {
  private NestedTypes() {}

  /** Throws LIMIT_EXCEEDED unless a stream can have all of the columns. */
  static void checkPartCount(List<ColumnDefinition> columns) {
    int partCount = columns.stream().mapToInt(column -> column.type().countNodes() - 1).sum();
    if (partCount > ArrowField.MAX_NESTED_FIELD_COUNT) {
      throw FoldlakeException.limitExceeded(
          "the nested columns have part_count=%d; limit=%d",
          partCount, ArrowField.MAX_NESTED_FIELD_COUNT);
    }
  }

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED. */
  static void validateType(String columnName, ColumnType type) {
    if (!type.isNested()) {
      return;
    }
    validateNode(columnName, type, 1);
    if (type.countNodes() > ColumnType.MAX_NODE_COUNT) {
      throw FoldlakeException.limitExceeded(
          "the type of column=%s has part_count=%d; limit=%d",
          columnName, type.countNodes(), ColumnType.MAX_NODE_COUNT);
    }
  }

  private static void validateNode(String columnName, ColumnType type, int depth) {
    if (depth > ColumnType.MAX_DEPTH) {
      throw FoldlakeException.limitExceeded(
          "the type of column=%s exceeds max_depth=%d", columnName, ColumnType.MAX_DEPTH);
    }
    if (type.kind() == Kind.STRUCT && type.children().isEmpty()) {
      throw FoldlakeException.invalidArgument("column=%s has a struct without fields", columnName);
    }
    if (type.kind() == Kind.MAP) {
      ColumnType key = type.getChildType(0).getChildType(0);
      if (key.isNested() || key.kind() == Kind.FLOAT || key.kind() == Kind.DOUBLE) {
        throw FoldlakeException.invalidArgument(
            "column=%s has a map whose key has the nested or floating-point type=%s",
            columnName, key.kind());
      }
    }
    // SQL ignores the case of a field's name.
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (ColumnType.Child child : type.children()) {
      String name = child.name();
      if (name.isEmpty()
          || name.length() > TableDefinition.MAX_COLUMN_NAME_LENGTH
          || name.chars().anyMatch(Character::isISOControl)
          || !names.add(name)) {
        throw FoldlakeException.invalidArgument(
            "column=%s has field=%.255s, which is not a name of 1 to %d characters that is unique"
                + " in any case and has no control character",
            columnName, name, TableDefinition.MAX_COLUMN_NAME_LENGTH);
      }
      validateNode(columnName, child.type(), depth + 1);
    }
  }
}
