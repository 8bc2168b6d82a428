package io.foldlake.transfer.debezium;

import io.foldlake.common.FoldlakeException;
import org.jspecify.annotations.Nullable;

/**
 * Checks the halves of key changes that {@link UnavailableValues} cannot match, because the other
 * half can be an event of an earlier import. Only the columns of those events are stored: the ones
 * in which a deleted row had a value without a placeholder, and the ones that an insert lacked.
 */
final class UnmatchedHalves {
  private final ChangeDecoder decoder;
  private long deleteMask;
  private long insertMask;

  /** The bits of {@link #deleteMask} that a complete replay withdraws. */
  private long provisionalDeleteMask;

  /** For the first half that is late, unless it proves to be part of a replay in log order. */
  private @Nullable FoldlakeException pendingError;

  UnmatchedHalves(ChangeDecoder decoder, ImportPosition.History start) {
    this.decoder = decoder;
    deleteMask = start.deleteMask();
    insertMask = start.insertMask();
  }

  long getDeleteMask() {
    return deleteMask;
  }

  long getInsertMask() {
    return insertMask;
  }

  /**
   * Records the column mask of a delete or an insert.
   *
   * @param provisionalMask the bits of a delete's {@code mask} that hold only if it is late
   */
  void addHalf(DebeziumChange change, long mask, long provisionalMask, boolean canBeLate) {
    long commonMask = mask & (change.isDelete() ? insertMask : deleteMask);
    if (canBeLate && commonMask != 0 && pendingError == null) {
      pendingError =
          FoldlakeException.invalidArgument(
              "line=%d column=%s can be an unchanged TOAST value of a key change whose other half was"
                  + " imported earlier; if the input ends inside a replay of one partition, continue with its next"
                  + " event; otherwise give the source table REPLICA IDENTITY FULL and import a new snapshot, or"
                  + " repeat with --ambiguous-nulls store if its keys never change, or, for a number, with"
                  + " --decimal-mode precise or string if that is the connector's decimal.handling.mode",
              change.event().lineNumber(),
              decoder.getColumnName(Long.numberOfTrailingZeros(commonMask)));
    }
    if (change.isDelete()) {
      provisionalDeleteMask |= provisionalMask & ~deleteMask;
      provisionalDeleteMask &= ~mask | provisionalMask;
      deleteMask |= mask;
    } else {
      insertMask |= mask;
    }
  }

  /** Accepts the halves of a replay, in which each has followed or preceded its other half. */
  void acceptHalves() {
    pendingError = null;
    deleteMask &= ~provisionalDeleteMask;
    provisionalDeleteMask = 0;
  }

  /** Forgets all halves, at a new snapshot. */
  void clearHalves() {
    acceptHalves();
    deleteMask = 0;
    insertMask = 0;
  }

  /** Throws INVALID_ARGUMENT for a half that was not accepted. */
  void checkHalves() {
    if (pendingError != null) {
      throw pendingError;
    }
  }
}
