package io.foldlake.runtime;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Converts cluster time into wall-clock time. Cluster time never jumps, so the two diverge by a
 * step whenever the cluster was stopped or its clocks were set.
 *
 * @param initialOffsetMillis wall-clock time minus cluster time before the first step
 * @param steps by ascending {@code timeMillis}; {@code changes} without those that were reversed
 * @param changes every observed change of the offset, by ascending {@code timeMillis}
 */
public record ClockSteps(long initialOffsetMillis, List<Step> steps, List<Change> changes) {
  public static final ClockSteps NONE = new ClockSteps(0, List.of(), List.of());

  /** A smaller difference from the wall clocks is corrected in the cluster time, without a step. */
  public static final long TOLERANCE_MILLIS = 1000;

  static final int MAX_STEP_COUNT = 1000;

  /** The wall clocks moved by {@code deltaMillis} just before cluster time {@code timeMillis}. */
  public record Step(long timeMillis, long deltaMillis) {}

  /** An observed step, with what is known about its cause. */
  public record Change(long timeMillis, long deltaMillis, Cause cause) {}

  public enum Cause {
    /** The clocks were set while the cluster time ran. */
    JUMP,
    /** The cluster time was stopped. The clocks can also have been set meanwhile. */
    OUTAGE,
    /** An outage that the clocks of most nodes have not confirmed yet. */
    UNCONFIRMED_OUTAGE,
    /** A drift of the clocks, or with a delta of 0, an operator's confirmation of them. */
    ADJUSTMENT,

    /** A jump that the clocks of most nodes have not confirmed yet. */
    UNCONFIRMED_JUMP;

    /** Returns the cause after most clocks have confirmed the change. */
    Cause getConfirmedCause() {
      return switch (this) {
        case UNCONFIRMED_OUTAGE -> OUTAGE;
        case UNCONFIRMED_JUMP -> JUMP;
        default -> this;
      };
    }

    boolean isUnconfirmed() {
      return getConfirmedCause() != this;
    }
  }

  /** Records before format version 4 have no {@code changes}. */
  public ClockSteps {
    if (changes == null) {
      changes =
          steps.stream()
              .map(step -> new Change(step.timeMillis(), step.deltaMillis(), Cause.OUTAGE))
              .toList();
    }
  }

  /** Returns wall-clock time minus cluster time after the last step. */
  public long getOffsetMillis() {
    return initialOffsetMillis + steps.stream().mapToLong(Step::deltaMillis).sum();
  }

  /**
   * Never decreases with {@code clusterTimeMillis}: a time before a backward step is at most the
   * time to which the clocks were set.
   */
  public long convertToWallTime(long clusterTimeMillis) {
    long offsetMillis = initialOffsetMillis;
    long wallTimeMillis = clusterTimeMillis + offsetMillis;
    for (Step step : steps) {
      offsetMillis += step.deltaMillis();
      wallTimeMillis =
          step.timeMillis() <= clusterTimeMillis
              ? clusterTimeMillis + offsetMillis
              : Math.min(wallTimeMillis, step.timeMillis() + offsetMillis);
    }
    return wallTimeMillis;
  }

  /**
   * Returns the wall-clock time that precedes {@code clusterTimeMillis} by at least {@code
   * ageMillis} both in cluster time and by the present wall clocks, without their unconfirmed
   * jumps.
   */
  public long computeAgeCutoffMillis(long clusterTimeMillis, long ageMillis) {
    return Math.min(
        convertToWallTime(clusterTimeMillis - ageMillis),
        clusterTimeMillis + getOffsetMillis() - computeUnconfirmedJumpMillis() - ageMillis);
  }

  /**
   * Returns by how much the wall clocks are ahead if their forward jumps since the last {@link
   * #confirmJumps} were errors. Nothing in the cluster distinguishes those from corrections.
   */
  public long computeUnconfirmedJumpMillis() {
    long jumpMillis = 0;
    for (Change change : changes) {
      jumpMillis =
          switch (change.cause()) {
            case JUMP, UNCONFIRMED_JUMP, UNCONFIRMED_OUTAGE ->
                Math.max(0, jumpMillis + change.deltaMillis());
            case OUTAGE -> Math.clamp(jumpMillis + change.deltaMillis(), 0, jumpMillis);
            case ADJUSTMENT -> change.deltaMillis() == 0 ? 0 : jumpMillis;
          };
    }
    return jumpMillis;
  }

  /** Records that the wall clocks are right at {@code clusterTimeMillis}. */
  public ClockSteps confirmJumps(long clusterTimeMillis) {
    return computeUnconfirmedJumpMillis() == 0
        ? this
        : appendChange(new Change(clusterTimeMillis, 0, Cause.ADJUSTMENT));
  }

  /** Returns a copy that ends with {@code added}, or with its delta at the last change's time. */
  public ClockSteps appendChange(Change added) {
    List<Change> result = new ArrayList<>(changes);
    long lastTimeMillis = changes.isEmpty() ? Long.MIN_VALUE : changes.getLast().timeMillis();
    result.add(
        new Change(
            Math.max(added.timeMillis(), lastTimeMillis), added.deltaMillis(), added.cause()));
    long evictedMillis = result.size() > MAX_STEP_COUNT ? result.removeFirst().deltaMillis() : 0;
    return deriveSteps(initialOffsetMillis + evictedMillis, result);
  }

  public boolean hasUnconfirmedChange() {
    return changes.stream().anyMatch(change -> change.cause().isUnconfirmed());
  }

  /** Confirms all changes, and adds {@code errorMillis} to the longest unconfirmed one. */
  public ClockSteps confirmChanges(long errorMillis) {
    Change longest =
        changes.stream()
            .filter(change -> change.cause().isUnconfirmed())
            .max(Comparator.comparingLong(change -> Math.abs(change.deltaMillis())))
            .orElseThrow();
    List<Change> result = new ArrayList<>(changes);
    result.set(
        changes.indexOf(longest),
        new Change(longest.timeMillis(), longest.deltaMillis() + errorMillis, longest.cause()));
    result.replaceAll(change ->
        new Change(change.timeMillis(), change.deltaMillis(), change.cause().getConfirmedCause()));
    return deriveSteps(initialOffsetMillis, result);
  }

  /**
   * Omits each change that a later one reverses, since the clocks were wrong between the two. The
   * latest clocks count as right, so the latest jumps are matched first: a jump that was itself
   * reversed then reverses nothing.
   */
  private static ClockSteps deriveSteps(long initialOffsetMillis, List<Change> changes) {
    long[] deltasMillis = changes.stream().mapToLong(Change::deltaMillis).toArray();
    BitSet unmatchedIndexes = new BitSet();
    for (int index = 0; index < changes.size(); index++) {
      unmatchedIndexes.set(index, changes.get(index).cause() != Cause.ADJUSTMENT);
    }
    for (Cause cause :
        List.of(Cause.JUMP, Cause.OUTAGE, Cause.UNCONFIRMED_JUMP, Cause.UNCONFIRMED_OUTAGE)) {
      for (int index = changes.size() - 1; index >= 0; index--) {
        if (unmatchedIndexes.get(index) && changes.get(index).cause() == cause) {
          for (int reversedIndex : findReversedIndexes(changes, unmatchedIndexes, index)) {
            deltasMillis[index] += deltasMillis[reversedIndex];
            deltasMillis[reversedIndex] = 0;
            unmatchedIndexes.clear(reversedIndex);
            unmatchedIndexes.clear(index);
          }
        }
      }
    }
    return new ClockSteps(
        initialOffsetMillis,
        IntStream.range(0, changes.size())
            .filter(index -> deltasMillis[index] != 0)
            .mapToObj(index -> new Step(changes.get(index).timeMillis(), deltasMillis[index]))
            .toList(),
        List.copyOf(changes));
  }

  /** Returns the nearest earlier change, or latest jumps, that {@code lastIndex} reverses. */
  private static List<Integer> findReversedIndexes(
      List<Change> changes, BitSet unmatchedIndexes, int lastIndex) {
    long deltaMillis = changes.get(lastIndex).deltaMillis();
    long toleranceMillis = TOLERANCE_MILLIS + Math.abs(deltaMillis) / 100;
    List<Integer> jumpIndexes = new ArrayList<>();
    long remainderMillis = deltaMillis;
    for (int index = unmatchedIndexes.previousSetBit(lastIndex - 1);
        index >= 0;
        index = unmatchedIndexes.previousSetBit(index - 1)) {
      Change change = changes.get(index);
      if (Math.abs(change.deltaMillis() + deltaMillis) <= toleranceMillis) {
        return List.of(index);
      }
      if (change.cause() == Cause.JUMP) {
        jumpIndexes.add(index);
        remainderMillis += change.deltaMillis();
        if (Math.abs(remainderMillis) <= toleranceMillis) {
          return jumpIndexes;
        }
      }
    }
    return List.of();
  }
}
