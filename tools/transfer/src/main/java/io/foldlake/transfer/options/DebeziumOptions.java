package io.foldlake.transfer.options;

import io.foldlake.common.FoldlakeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How change events are read.
 *
 * @param sourceTables the tables whose events are imported; empty if the input has only one
 * @param decimalMode for events without a schema; null accepts only unambiguous decimal text
 * @param clampsInfinity whether an infinite date or timestamp becomes a distant one, or is refused
 * @param truncatesUnknownRows whether a truncate may delete rows whose source table is not recorded
 * @param ambiguousNullAction null refuses a null that can stand for an unchanged value
 * @param reappliesEvents whether events up to the table's position count as new ones
 * @param missingKeyAction null refuses the keys that a snapshot lacks
 * @param placeholder the connector's {@code unavailable.value.placeholder}
 * @param timestampUnits by column name or {@link #OTHER_COLUMNS}, the unit of a timestamp that an
 *     event without a schema has as a number
 */
public record DebeziumOptions(
    List<String> sourceTables,
    @Nullable DecimalMode decimalMode,
    boolean clampsInfinity,
    boolean truncatesUnknownRows,
    @Nullable AmbiguousNullAction ambiguousNullAction,
    boolean reappliesEvents,
    @Nullable MissingKeyAction missingKeyAction,
    String placeholder,
    Map<String, TimeUnit> timestampUnits) {
  public static final String OTHER_COLUMNS = "";
  public static final String DEFAULT_PLACEHOLDER = "__debezium_unavailable_value";

  public DebeziumOptions(
      List<String> sourceTables,
      @Nullable DecimalMode decimalMode,
      boolean clampsInfinity,
      boolean truncatesUnknownRows,
      @Nullable AmbiguousNullAction ambiguousNullAction) {
    this(
        sourceTables,
        decimalMode,
        clampsInfinity,
        truncatesUnknownRows,
        ambiguousNullAction,
        false,
        null,
        DEFAULT_PLACEHOLDER,
        Map.of());
  }

  public DebeziumOptions(List<String> sourceTables, @Nullable DecimalMode decimalMode) {
    this(sourceTables, decimalMode, false, false, null);
  }

  /** Parses values of the form {@code [COLUMN=]UNIT}. Throws INVALID_ARGUMENT. */
  public static Map<String, TimeUnit> parseTimestampUnits(List<String> values) {
    Map<String, TimeUnit> units = new HashMap<>();
    for (String value : values) {
      int separatorIndex = value.lastIndexOf('=');
      units.put(
          separatorIndex < 0 ? OTHER_COLUMNS : value.substring(0, separatorIndex),
          switch (value.substring(separatorIndex + 1)) {
            case "s" -> TimeUnit.SECOND;
            case "ms" -> TimeUnit.MILLISECOND;
            case "us" -> TimeUnit.MICROSECOND;
            case "ns" -> TimeUnit.NANOSECOND;
            default ->
                throw FoldlakeException.invalidArgument(
                    "timestamp_unit=%s must end with s, ms, us or ns", value);
          });
    }
    return units;
  }

  /** What to do with a null that can stand for an unchanged TOAST value. */
  public enum AmbiguousNullAction {
    IGNORE,
    STORE
  }

  /** What to do with the stored keys that a completed snapshot lacks. */
  public enum MissingKeyAction {
    DELETE,
    KEEP
  }

  /** The values of Debezium's {@code decimal.handling.mode} that give JSON strings. */
  public enum DecimalMode {
    /** Base64 without a scale. It states that each column has the scale of its source. */
    PRECISE,
    STRING
  }
}
