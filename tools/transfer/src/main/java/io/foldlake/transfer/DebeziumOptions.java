package io.foldlake.transfer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How change events are read.
 *
 * @param sourceTables the tables whose events are imported; empty if the input has only one
 * @param decimalMode null to take it from the schema, or from other values of the column
 */
public record DebeziumOptions(List<String> sourceTables, @Nullable DecimalMode decimalMode) {
  /** The values of Debezium's {@code decimal.handling.mode} that give JSON strings. */
  public enum DecimalMode {
    PRECISE,
    STRING
  }
}
