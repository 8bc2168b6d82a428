package io.foldlake.transfer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How change events are read.
 *
 * @param sourceTables the tables whose events are imported; empty if the input has only one
 * @param decimalMode for events without a schema; null accepts only unambiguous decimal text
 * @param clampsInfinity whether an infinite date or timestamp becomes a distant one, or is refused
 * @param truncatesUnknownRows whether a truncate may delete rows whose source table is not recorded
 * @param nullArrayAction null refuses a null that can be an unchanged array
 * @param reappliesEvents whether events up to the table's position count as new ones
 */
public record DebeziumOptions(
    List<String> sourceTables,
    @Nullable DecimalMode decimalMode,
    boolean clampsInfinity,
    boolean truncatesUnknownRows,
    @Nullable NullArrayAction nullArrayAction,
    boolean reappliesEvents) {
  public DebeziumOptions(
      List<String> sourceTables,
      @Nullable DecimalMode decimalMode,
      boolean clampsInfinity,
      boolean truncatesUnknownRows,
      @Nullable NullArrayAction nullArrayAction) {
    this(sourceTables, decimalMode, clampsInfinity, truncatesUnknownRows, nullArrayAction, false);
  }

  public DebeziumOptions(List<String> sourceTables, @Nullable DecimalMode decimalMode) {
    this(sourceTables, decimalMode, false, false, null);
  }

  /** What to do with a null in place of an array; see {@link NullArrays}. */
  public enum NullArrayAction {
    IGNORE,
    STORE
  }

  /** The values of Debezium's {@code decimal.handling.mode} that give JSON strings. */
  public enum DecimalMode {
    /** Base64 without a scale. It states that each column has the scale of its source. */
    PRECISE,
    STRING
  }
}
