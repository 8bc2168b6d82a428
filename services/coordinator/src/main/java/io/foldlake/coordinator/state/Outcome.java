package io.foldlake.coordinator.state;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one command.
 *
 * @param isApplied false if the command failed or its condition did not hold
 * @param table the table after the command, for the commands that return it
 * @param nameVersion the version of the consumer, tag or pin that the command names, after it
 * @param updateOutcomes for {@link Command.UpdateHeads}, the outcome of each update
 */
public record Outcome(
    boolean isApplied,
    @Nullable TableState table,
    @Nullable ErrorCode errorCode,
    String errorDetail,
    long nameVersion,
    @Nullable List<Outcome> updateOutcomes) {
  static final Outcome APPLIED = new Outcome(true, null, null, "");
  static final Outcome NOT_APPLIED = new Outcome(false, null, null, "");

  public Outcome(
      boolean isApplied,
      @Nullable TableState table,
      @Nullable ErrorCode errorCode,
      String errorDetail) {
    this(isApplied, table, errorCode, errorDetail, 0);
  }

  public Outcome(
      boolean isApplied,
      @Nullable TableState table,
      @Nullable ErrorCode errorCode,
      String errorDetail,
      long nameVersion) {
    this(isApplied, table, errorCode, errorDetail, nameVersion, null);
  }

  static Outcome createBatch(List<Outcome> updateOutcomes) {
    return new Outcome(true, null, null, "", 0, updateOutcomes);
  }

  static Outcome createFailure(ErrorCode code, String detail) {
    return new Outcome(false, null, code, detail);
  }

  /** Returns this outcome, or throws its error. */
  public Outcome requireSuccess() {
    if (errorCode != null) {
      throw new FoldlakeException(errorCode, errorDetail);
    }
    return this;
  }
}
