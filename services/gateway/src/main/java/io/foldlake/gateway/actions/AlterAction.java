package io.foldlake.gateway.actions;

import static io.foldlake.gateway.call.JsonRequest.buildObject;

import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.common.FoldlakeException;
import io.foldlake.common.TypeName;
import io.foldlake.format.ColumnType;
import io.foldlake.gateway.call.GatewayContext;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitResult;
import io.foldlake.table.metadata.ColumnChange;
import io.foldlake.table.metadata.TableAlteration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Serves {@code alter_table}. The committer checks the changes against the latest definition. */
public final class AlterAction {
  private static final String[] OPERATIONS =
      Arrays.stream(ColumnChange.Operation.values())
          .map(operation -> operation.name().toLowerCase(Locale.ROOT))
          .toArray(String[]::new);

  private AlterAction() {}

  public static Object alterTable(GatewayContext context, JsonRequest request) {
    request.allowFields("changes", "options", "writer_id");
    TableAlteration alteration =
        new TableAlteration(
            request.getObjects("changes").stream().map(AlterAction::parseChange).toList(),
            request.getStringMap("options"));
    if (alteration.changes().isEmpty() && alteration.options().isEmpty()) {
      throw FoldlakeException.invalidArgument("alter_table needs changes or options");
    }
    CommitResult result =
        Futures.join(
            context
                .openTable(request)
                .alterTable(alteration, request.findName("writer_id"), request.getName("table")));
    return buildObject("snapshot_id", result.snapshotId(), "duplicate", result.isDuplicate());
  }

  private static ColumnChange parseChange(JsonRequest change) {
    ColumnChange.Operation operation =
        ColumnChange.Operation.valueOf(change.getChoice("op", OPERATIONS).toUpperCase(Locale.ROOT));
    String name = getString(change, "name");
    return switch (operation) {
      case ADD_COLUMN, WIDEN_COLUMN ->
          new ColumnChange(
              operation,
              name,
              null,
              parseType(name, getString(change.allowFields("name", "type"), "type")));
      case RENAME_COLUMN ->
          ColumnChange.renameColumn(
              name, getString(change.allowFields("name", "new_name"), "new_name"));
      case DROP_COLUMN, MAKE_NULLABLE -> {
        change.allowFields("name");
        yield new ColumnChange(operation, name, null, null);
      }
    };
  }

  private static ColumnType parseType(String columnName, String text) {
    TypeName type = TypeName.parseType(text);
    if (type == null) {
      throw FoldlakeException.invalidArgument(
          "type=%.200s of column=%s is not one of %s", text, columnName, TypeName.SYNTAX);
    }
    return convertType(columnName, text, type);
  }

  private static ColumnType convertType(String columnName, String text, TypeName type) {
    List<ColumnType.Child> children =
        type.fields().stream()
            .map(field ->
                new ColumnType.Child(field.name(), convertType(columnName, text, field.type())))
            .toList();
    ColumnType.Kind kind = ColumnType.Kind.valueOf(type.kind().toUpperCase(Locale.ROOT));
    if (kind == ColumnType.Kind.DECIMAL
        && (type.precision() < Math.max(1, type.scale())
            || type.precision() > ArrowTypes.MAX_DECIMAL_PRECISION)) {
      throw FoldlakeException.invalidArgument(
          "type=%s of column=%s needs a precision from 1 to %d that is at least its scale",
          text, columnName, ArrowTypes.MAX_DECIMAL_PRECISION);
    }
    return switch (kind) {
      case LIST -> ColumnType.createList(children.getFirst().type());
      case STRUCT -> ColumnType.createStruct(children);
      case MAP -> ColumnType.createMap(children.getFirst().type(), children.getLast().type());
      default -> new ColumnType(kind, type.precision(), type.scale(), type.timeZone());
    };
  }

  private static String getString(JsonRequest change, String field) {
    return JsonRequest.requireField(field, change.findString(field));
  }
}
