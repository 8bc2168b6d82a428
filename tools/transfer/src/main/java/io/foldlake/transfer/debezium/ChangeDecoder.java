package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.commit.ColumnNames;
import io.foldlake.transfer.debezium.DebeziumChange.Kind;
import io.foldlake.transfer.options.DebeziumOptions;
import io.foldlake.transfer.options.DebeziumOptions.DecimalMode;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** Decodes events into changes of a table's columns. Thread-safe. */
final class ChangeDecoder {
  private static final int MAX_QUOTED_LENGTH = 60;

  private final List<Field> columns;
  private final List<String> columnNames;
  private final int[] keyIndexes;
  private final List<DebeziumValues> decoders;
  private final Placeholders placeholders;
  private final @Nullable DecimalMode decimalMode;
  private final Map<String, Integer> indexesByField = new ConcurrentHashMap<>();

  ChangeDecoder(Table table, DebeziumOptions options) {
    columns = table.getSchema().getFields();
    columnNames = columns.stream().map(Field::getName).toList();
    keyIndexes = table.getPrimaryKey().stream().mapToInt(columnNames::indexOf).toArray();
    Map<String, TimeUnit> units = new HashMap<>();
    options
        .timestampUnits()
        .forEach((name, unit) ->
            units.put(
                name.equals(DebeziumOptions.OTHER_COLUMNS)
                    ? name
                    : ColumnNames.findName(name, columnNames)
                        .orElseThrow(() ->
                            FoldlakeException.invalidArgument(
                                "--timestamp-unit names column=%s, which is not among the table's columns=%s",
                                name, columnNames)),
                unit));
    decoders =
        columns.stream()
            .map(column ->
                new DebeziumValues(
                    column,
                    options,
                    units.getOrDefault(column.getName(), units.get(DebeziumOptions.OTHER_COLUMNS))))
            .toList();
    placeholders = new Placeholders(options.placeholder());
    decimalMode = options.decimalMode();
  }

  BitSet getKeyColumns() {
    BitSet keyColumns = new BitSet();
    Arrays.stream(keyIndexes).forEach(keyColumns::set);
    return keyColumns;
  }

  String getColumnName(int index) {
    return columnNames.get(index);
  }

  /**
   * Returns no change for a truncate or a signal, and two for an update of the key. Throws
   * INVALID_ARGUMENT.
   */
  List<DebeziumChange> decodeChanges(DebeziumEvent event) {
    return switch (event.operation()) {
      case 'r' -> List.of(decodeChange(event, Kind.READ));
      case 'c' -> List.of(decodeChange(event, Kind.INSERT));
      case 'd' -> List.of(decodeChange(event, Kind.DELETE));
      case 'u' -> decodeUpdate(event);
      default -> List.of();
    };
  }

  private List<DebeziumChange> decodeUpdate(DebeziumEvent event) {
    DebeziumChange update = decodeChange(event, Kind.UPDATE);
    if (event.before().isObject()) {
      DebeziumChange delete = decodeChange(event, Kind.DELETE);
      if (!delete.key().contains(null) && !delete.key().equals(update.key())) {
        return List.of(delete, decodeChange(event, Kind.INSERT));
      }
    }
    return List.of(update);
  }

  private DebeziumChange decodeChange(DebeziumEvent event, Kind kind) {
    @Nullable String[] values = new String[columns.size()];
    BitSet unavailableColumns = new BitSet();
    List<String> absentFields = new ArrayList<>();
    boolean canLackValues = kind != Kind.READ && event.isFromPostgres();
    for (Map.Entry<String, JsonNode> field :
        (kind == Kind.DELETE ? event.before() : event.after()).properties()) {
      String name = field.getKey();
      int index = findColumnIndex(name, event.lineNumber());
      if (placeholders.isPlaceholder(field.getValue())) {
        if (isKeyColumn(index)) {
          throw FoldlakeException.invalidArgument(
              "line=%d has a placeholder in the key column=%s; give the source table REPLICA IDENTITY FULL",
              event.lineNumber(), name);
        }
        unavailableColumns.set(index);
      } else if (kind != Kind.DELETE || isKeyColumn(index)) {
        values[index] = decodeValue(event, field, index);
      }
      if (canLackValues
          && !unavailableColumns.get(index)
          && canBeAbsent(event, kind, field, index)
          && !isKeyColumn(index)) {
        absentFields.add(name);
      }
    }
    @Nullable String[] key = new String[keyIndexes.length];
    Arrays.setAll(key, index -> values[keyIndexes[index]]);
    return new DebeziumChange(
        event, kind, Arrays.asList(key), values, unavailableColumns, absentFields);
  }

  private boolean canBeAbsent(
      DebeziumEvent event, Kind kind, Map.Entry<String, JsonNode> field, int index) {
    JsonNode schema = event.fields().get(field.getKey());
    if (schema == null && !field.getValue().isNull()) {
      return (kind == Kind.DELETE || !event.before().isObject())
          && AmbiguousNulls.canBeDefault(
              field.getValue(), columns.get(index).getType(), decimalMode);
    }
    return AmbiguousNulls.canBeAbsent(field.getValue(), schema)
        && AmbiguousNulls.canBeAbsent(event.before().path(field.getKey()), schema);
  }

  /** Returns the values of the event's {@code before}. Throws INVALID_ARGUMENT. */
  @Nullable String[] decodeBeforeImage(DebeziumEvent event) {
    @Nullable String[] values = new String[columns.size()];
    for (Map.Entry<String, JsonNode> field : event.before().properties()) {
      int index = findColumnIndex(field.getKey(), event.lineNumber());
      values[index] = decodeValue(event, field, index);
    }
    return values;
  }

  /**
   * Returns the columns of {@code oldRow} whose values the change's absent fields can stand for.
   */
  BitSet findAmbiguousColumns(DebeziumChange change, @Nullable String @Nullable [] oldRow) {
    BitSet ambiguousColumns = new BitSet();
    for (String field : change.absentFields()) {
      int index = findColumnIndex(field, change.event().lineNumber());
      String stored = oldRow == null ? null : oldRow[index];
      if (stored != null
          && !AmbiguousNulls.isSameValue(stored, findValue(change, field, index))
          && canStandForValue(change, field, stored, columns.get(index).getType())) {
        ambiguousColumns.set(index);
      }
    }
    return ambiguousColumns;
  }

  /**
   * The before-image of a delete has the stored value under the full identity, and else can have a
   * default.
   */
  private @Nullable String findValue(DebeziumChange change, String field, int index) {
    return change.isDelete() && hasValueWithoutSchema(change, field)
        ? decodeValue(change.event(), Map.entry(field, getImage(change).path(field)), index)
        : change.values()[index];
  }

  /** Returns the columns of the absent fields that are null, or the default in their schema. */
  BitSet findEmptyColumns(DebeziumChange change) {
    BitSet emptyColumns = new BitSet();
    change.absentFields().stream()
        .filter(field -> !hasValueWithoutSchema(change, field))
        .forEach(field -> emptyColumns.set(findColumnIndex(field, change.event().lineNumber())));
    return emptyColumns;
  }

  private static JsonNode getImage(DebeziumChange change) {
    return change.isDelete() ? change.event().before() : change.event().after();
  }

  private boolean canStandForValue(
      DebeziumChange change, String field, String stored, ArrowType type) {
    return canBeRoundedNumeric(change, field, stored, type)
        || (hasValueWithoutSchema(change, field)
            ? AmbiguousNulls.canBecomeDefault(stored, getImage(change).path(field), type)
            : AmbiguousNulls.canLackPlaceholder(stored, change.event().fields().get(field), type));
  }

  private boolean canBeRoundedNumeric(
      DebeziumChange change, String field, String stored, ArrowType type) {
    return decimalMode == null
        && AmbiguousNulls.canBeRoundedNumeric(
            change.event(), field, getImage(change).path(field), stored, type);
  }

  private static boolean hasValueWithoutSchema(DebeziumChange change, String field) {
    return !change.event().fields().containsKey(field) && getImage(change).hasNonNull(field);
  }

  /**
   * Returns those of {@code ambiguousColumns} whose source type or default the event does not
   * identify. Ignoring their values would discard ordinary changes.
   */
  BitSet selectUnidentifiedColumns(
      DebeziumChange change, BitSet ambiguousColumns, @Nullable String[] oldRow) {
    BitSet selectedColumns = new BitSet();
    for (String field : change.absentFields()) {
      int index = findColumnIndex(field, change.event().lineNumber());
      selectedColumns.set(
          index,
          ambiguousColumns.get(index)
              && (hasValueWithoutSchema(change, field)
                  || canBeRoundedNumeric(
                      change,
                      field,
                      Objects.requireNonNull(oldRow[index]),
                      columns.get(index).getType())));
    }
    return selectedColumns;
  }

  private @Nullable String decodeValue(
      DebeziumEvent event, Map.Entry<String, JsonNode> field, int index) {
    try {
      return decoders.get(index).decodeValue(field.getValue(), event.fields().get(field.getKey()));
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw FoldlakeException.invalidArgument(
          "line=%d column=%s value=%." + MAX_QUOTED_LENGTH + "s cannot be decoded: %s",
          event.lineNumber(),
          field.getKey(),
          field.getValue(),
          e.getMessage());
    }
  }

  private boolean isKeyColumn(int index) {
    return Arrays.stream(keyIndexes).anyMatch(keyIndex -> keyIndex == index);
  }

  int findColumnIndex(String field, long lineNumber) {
    Integer index = indexesByField.get(field);
    return index != null ? index : matchField(field, lineNumber);
  }

  private synchronized int matchField(String field, long lineNumber) {
    Integer index = indexesByField.get(field);
    if (index == null) {
      index =
          ColumnNames.findName(field, columnNames)
              .map(columnNames::indexOf)
              .filter(similarIndex ->
                  columnNames.contains(field) || !indexesByField.containsValue(similarIndex))
              .orElseThrow(() ->
                  FoldlakeException.invalidArgument(
                      "line=%d has column=%s, which is not among the table's columns=%s; add it with `foldlake table alter`",
                      lineNumber, field, columnNames));
      indexesByField.put(field, index);
    }
    return index;
  }
}
