package io.foldlake.table.metadata;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.TableSchema;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The options that define how a written row combines with the stored row of its key, as
 * docs/using/merge-rules.md specifies. An invalid combination is refused with INVALID_ARGUMENT.
 *
 * @param aggregates the function of each column that names one
 */
public record MergeOptions(
    Rule rule, @Nullable String versionColumn, SortedMap<String, Aggregate> aggregates) {
  public static final MergeOptions DEFAULT =
      new MergeOptions(Rule.LAST_WRITE, null, Collections.emptySortedMap());

  private static final String RULE_OPTION = "merge_rule";
  private static final String VERSION_OPTION = "version_column";
  private static final String AGGREGATE_PREFIX = "aggregate.";

  static final List<String> OPTION_NAMES =
      List.of(RULE_OPTION, VERSION_OPTION, AGGREGATE_PREFIX + "COLUMN");

  private static final Set<ColumnType.Kind> VERSION_KINDS =
      EnumSet.of(
          ColumnType.Kind.INT8,
          ColumnType.Kind.INT16,
          ColumnType.Kind.INT32,
          ColumnType.Kind.INT64,
          ColumnType.Kind.DATE,
          ColumnType.Kind.TIMESTAMP);

  private static final Set<ColumnType.Kind> SUM_KINDS =
      EnumSet.range(ColumnType.Kind.INT8, ColumnType.Kind.DECIMAL);

  /** The values of {@code merge_rule}. */
  public enum Rule {
    LAST_WRITE,
    VERSION,
    PARTIAL_UPDATE,
    FIRST_ROW,
    AGGREGATION
  }

  /** The values of {@code aggregate.COLUMN}. Each function skips nulls. */
  public enum Aggregate {
    SUM,
    MIN,
    MAX,
    LAST_NON_NULL
  }

  public MergeOptions {
    if (rule == Rule.VERSION && versionColumn == null) {
      throw FoldlakeException.invalidArgument(
          "option merge_rule=version needs the option version_column");
    }
    if (versionColumn != null && rule != Rule.VERSION && rule != Rule.PARTIAL_UPDATE) {
      throw FoldlakeException.invalidArgument(
          "option version_column=%s needs merge_rule=version or partial_update, but merge_rule=%s",
          versionColumn, formatValue(rule));
    }
    if (!aggregates.isEmpty() && rule != Rule.AGGREGATION) {
      throw FoldlakeException.invalidArgument(
          "option aggregate.%s needs merge_rule=aggregation, but merge_rule=%s",
          aggregates.firstKey(), formatValue(rule));
    }
  }

  static boolean isMergeOption(String name) {
    return name.equals(RULE_OPTION)
        || name.equals(VERSION_OPTION)
        || name.startsWith(AGGREGATE_PREFIX);
  }

  /** Parses the merge options among {@code options}. */
  static MergeOptions parseOptions(Map<String, String> options) {
    SortedMap<String, Aggregate> aggregates = new TreeMap<>();
    options.forEach((name, value) -> {
      if (name.startsWith(AGGREGATE_PREFIX)) {
        aggregates.put(
            name.substring(AGGREGATE_PREFIX.length()), parseValue(name, value, Aggregate.values()));
      }
    });
    String rule = options.getOrDefault(RULE_OPTION, formatValue(Rule.LAST_WRITE));
    return new MergeOptions(
        parseValue(RULE_OPTION, rule, Rule.values()), options.get(VERSION_OPTION), aggregates);
  }

  private static <T extends Enum<T>> T parseValue(String name, String value, T[] constants) {
    List<String> values = Arrays.stream(constants).map(MergeOptions::formatValue).toList();
    if (!values.contains(value)) {
      throw FoldlakeException.invalidArgument("option %s=%s is not one of %s", name, value, values);
    }
    return constants[values.indexOf(value)];
  }

  static String formatValue(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the options in their public form. */
  public SortedMap<String, String> formatOptions() {
    SortedMap<String, String> options = new TreeMap<>(Map.of(RULE_OPTION, formatValue(rule)));
    if (versionColumn != null) {
      options.put(VERSION_OPTION, versionColumn);
    }
    aggregates.forEach(
        (column, aggregate) -> options.put(AGGREGATE_PREFIX + column, formatValue(aggregate)));
    return options;
  }

  /** Throws INVALID_ARGUMENT unless every named column is a non-key column of a suitable type. */
  void validateColumns(TableSchema schema) {
    if (versionColumn != null) {
      String option = VERSION_OPTION + "=" + versionColumn;
      if (!VERSION_KINDS.contains(getValueKind(schema, versionColumn, option))) {
        throw FoldlakeException.invalidArgument(
            "option %s needs a column of an integer, date or timestamp type, but type=%s",
            option, formatValue(getValueKind(schema, versionColumn, option)));
      }
    }
    aggregates.forEach((column, aggregate) -> {
      String option = AGGREGATE_PREFIX + column + "=" + formatValue(aggregate);
      ColumnType.Kind kind = getValueKind(schema, column, option);
      if (aggregate == Aggregate.SUM && !SUM_KINDS.contains(kind)) {
        throw FoldlakeException.invalidArgument(
            "option %s needs a numeric column, but type=%s", option, formatValue(kind));
      }
      if ((aggregate == Aggregate.MIN || aggregate == Aggregate.MAX)
          && schema.columns().get(schema.getColumnIndex(column)).type().isNested()) {
        throw FoldlakeException.invalidArgument(
            "option %s needs an ordered column, but type=%s", option, formatValue(kind));
      }
    });
  }

  static int getColumnIndex(TableSchema schema, String column, String option) {
    try {
      return schema.getColumnIndex(column);
    } catch (FoldlakeException e) {
      throw new FoldlakeException(e.getCode(), "option " + option + ": " + e.getDetail(), e);
    }
  }

  private static ColumnType.Kind getValueKind(TableSchema schema, String column, String option) {
    int index = getColumnIndex(schema, column, option);
    if (schema.keyIndexes().contains(index)) {
      throw FoldlakeException.invalidArgument("option %s names a primary_key column", option);
    }
    return schema.columns().get(index).type().kind();
  }

  /** Returns the index of the version column in {@code schema}, or -1 if there is none. */
  public int findVersionIndex(TableSchema schema) {
    return versionColumn == null ? -1 : schema.getColumnIndex(versionColumn);
  }

  /** Returns whether a tombstone stays until its key is written again, to hold its version. */
  public boolean keepsTombstones() {
    return versionColumn != null;
  }

  /** Returns whether an upsert can omit columns, which then keep their stored values. */
  public boolean allowsOmittedColumns() {
    return rule == Rule.PARTIAL_UPDATE || rule == Rule.AGGREGATION;
  }

  /**
   * Returns these options, which name columns of {@code source}, with the names that those have in
   * {@code target}. Throws INVALID_ARGUMENT if it lacks the version column.
   */
  MergeOptions followColumns(TableSchema source, TableSchema target) {
    String newVersionColumn =
        versionColumn == null ? null : findName(versionColumn, source, target);
    if (versionColumn != null && newVersionColumn == null) {
      throw FoldlakeException.invalidArgument(
          "column=%s is the version_column and cannot be dropped", versionColumn);
    }
    SortedMap<String, Aggregate> newAggregates = new TreeMap<>();
    aggregates.forEach((column, aggregate) -> {
      String name = findName(column, source, target);
      if (name != null) {
        newAggregates.put(name, aggregate);
      }
    });
    return new MergeOptions(rule, newVersionColumn, newAggregates);
  }

  static @Nullable String findName(String name, TableSchema source, TableSchema target) {
    int fieldId = source.columns().get(source.getColumnIndex(name)).fieldId();
    return target.columns().stream()
        .filter(column -> column.fieldId() == fieldId)
        .map(ColumnDefinition::name)
        .findAny()
        .orElse(null);
  }

  /**
   * Throws INVALID_ARGUMENT unless {@code altered} differs only in the aggregates of {@code
   * addedColumns}, since stored rows are the result of these options.
   */
  void checkAlteration(MergeOptions altered, Set<String> addedColumns) {
    SortedMap<String, String> options = formatOptions();
    altered
        .formatOptions()
        .forEach((name, value) -> {
          boolean isAggregate = name.startsWith(AGGREGATE_PREFIX);
          String oldValue =
              options.getOrDefault(name, isAggregate ? formatValue(Aggregate.LAST_NON_NULL) : null);
          if (!value.equals(oldValue)
              && !(isAggregate
                  && addedColumns.contains(name.substring(AGGREGATE_PREFIX.length())))) {
            throw FoldlakeException.invalidArgument(
                "option %s cannot change from %s to %s; only the alteration that adds a column can set its aggregate",
                name, oldValue, value);
          }
        });
  }
}
