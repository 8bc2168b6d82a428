package io.foldlake.server.committer;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The large commits of a table that are being prepared: one of each size class, so that none waits
 * for a commit of four times its size. The smaller classes add little memory and work to the
 * largest. Any task can read it, and only the committer's task changes it.
 */
final class LargeCommits {
  private final List<LargeCommit> preparations = new CopyOnWriteArrayList<>();

  /** Starts the first of {@code candidates} in each size class that has no unresolved commit. */
  void startPreparations(
      List<PendingCommit> candidates, Function<PendingCommit, LargeCommit> starter) {
    preparations.stream()
        .filter(preparation -> preparation.getCommit().isResolved())
        .forEach(this::endPreparation);
    for (PendingCommit candidate : candidates) {
      int sizeClass = getSizeClass(candidate);
      if (getCommits().stream().noneMatch(commit -> getSizeClass(commit) == sizeClass)) {
        preparations.add(starter.apply(candidate));
      }
    }
  }

  /** The classes are bounded by the powers of four. */
  private static int getSizeClass(PendingCommit commit) {
    return Long.numberOfLeadingZeros(commit.getWorkBytes()) / 2;
  }

  List<PendingCommit> getCommits() {
    return preparations.stream().map(LargeCommit::getCommit).toList();
  }

  /** Returns the preparations whose early rounds have ended, oldest first. */
  List<LargeCommit> findReadyPreparations() {
    return preparations.stream().filter(LargeCommit::isReady).toList();
  }

  /** Returns {@code Long.MAX_VALUE} without a preparation whose objects are needed. */
  long findMinimum(ToLongFunction<LargeCommit> getter) {
    return preparations.stream()
        .filter(preparation -> !preparation.isReady() || !preparation.getCommit().isResolved())
        .mapToLong(getter)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Discards the early chunks, which have the columns from before an alteration. */
  void restartPreparations() {
    getCommits().forEach(PendingCommit::recordRestart);
    endPreparations();
  }

  void endPreparations() {
    preparations.forEach(this::endPreparation);
  }

  void endPreparation(LargeCommit preparation) {
    preparation.cancelPreparation();
    preparations.remove(preparation);
  }
}
