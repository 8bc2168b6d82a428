package io.foldlake.transfer.debezium;

import io.foldlake.transfer.debezium.UnconfirmedValues.Cause;
import io.foldlake.transfer.options.DebeziumOptions.AmbiguousNullAction;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Completes an update with the unchanged TOAST values of its key's previous row. A value never
 * moves to another key: a snapshot or a replay can have put another row at the old one.
 */
final class UnavailableValues {
  private final ChangeDecoder decoder;
  private final UnconfirmedValues unconfirmedValues;
  private final @Nullable AmbiguousNullAction nullAction;

  UnavailableValues(
      ChangeDecoder decoder,
      UnconfirmedValues unconfirmedValues,
      @Nullable AmbiguousNullAction nullAction) {
    this.decoder = decoder;
    this.unconfirmedValues = unconfirmedValues;
    this.nullAction = nullAction;
  }

  /**
   * Returns null for an update of a row that a later event has deleted. Throws INVALID_ARGUMENT.
   */
  @Nullable DebeziumChange completeUpdate(
      DebeziumChange update, @Nullable String @Nullable [] oldRow, Delivery delivery) {
    if (oldRow == null) {
      unconfirmedValues.removeReplacedValues(update, update.unavailableColumns());
      unconfirmedValues.addValues(
          update, update.unavailableColumns(), Cause.MISSING_ROW, delivery.isTableAhead());
      return update.unavailableColumns().isEmpty() ? update : null;
    }
    BitSet ambiguousColumns =
        nullAction == AmbiguousNullAction.STORE
            ? new BitSet()
            : decoder.findAmbiguousColumns(update, oldRow);
    BitSet keptColumns = (BitSet) ambiguousColumns.clone();
    keptColumns.or(update.unavailableColumns());
    unconfirmedValues.removeReplacedValues(update, keptColumns);
    if (nullAction == null) {
      unconfirmedValues.addValues(
          update, ambiguousColumns, Cause.AMBIGUOUS_NULL, delivery == Delivery.REPEATED);
    }
    @Nullable String[] values = update.values().clone();
    keptColumns.stream().forEach(index -> values[index] = oldRow[index]);
    return update.withValues(values);
  }

  /**
   * Returns a mask of the deleted row's columns that the insert of a key change can send as null.
   */
  long computeAmbiguousColumnMask(DebeziumChange delete, @Nullable String @Nullable [] oldRow) {
    return decoder.findAmbiguousColumns(delete, oldRow).stream()
        .mapToLong(UnavailableValues::getColumnBit)
        .reduce(0, (mask, bit) -> mask | bit);
  }

  /** The columns after the 63rd share one bit. */
  private static long getColumnBit(int index) {
    return 1L << Math.min(index, Long.SIZE - 1);
  }

  /**
   * Throws INVALID_ARGUMENT if an insert or a read can lack a value. {@code ambiguousColumnMask} is
   * that of the key change's delete, or 0.
   */
  void checkNewRow(DebeziumChange change, long ambiguousColumnMask) {
    BitSet columns = (BitSet) change.unavailableColumns().clone();
    if (ambiguousColumnMask != 0 && nullAction != AmbiguousNullAction.STORE) {
      change.absentFields().stream()
          .mapToInt(field -> decoder.findColumnIndex(field, change.event().lineNumber()))
          .filter(index -> (ambiguousColumnMask & getColumnBit(index)) != 0)
          .forEach(columns::set);
    }
    unconfirmedValues.addValues(change, columns, Cause.KEY_CHANGE, false);
  }
}
