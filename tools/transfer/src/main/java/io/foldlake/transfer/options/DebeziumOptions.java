package io.foldlake.transfer.options;

import java.util.List;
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
 * @param missingKeyAction null deletes the keys that a snapshot lacks if the events show that it
 *     covers the table, and refuses them otherwise
 * @param placeholder the connector's {@code unavailable.value.placeholder}
 */
public record DebeziumOptions(
    List<String> sourceTables,
    @Nullable DecimalMode decimalMode,
    boolean clampsInfinity,
    boolean truncatesUnknownRows,
    @Nullable AmbiguousNullAction ambiguousNullAction,
    boolean reappliesEvents,
    @Nullable MissingKeyAction missingKeyAction,
    String placeholder) {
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
        DEFAULT_PLACEHOLDER);
  }

  public DebeziumOptions(List<String> sourceTables, @Nullable DecimalMode decimalMode) {
    this(sourceTables, decimalMode, false, false, null);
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
