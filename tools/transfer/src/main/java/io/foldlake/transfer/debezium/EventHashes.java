package io.foldlake.transfer.debezium;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The hashes of the events that an import has read, in generations of bounded memory. */
final class EventHashes {
  /** Two generations with counts take about 50 MB, and each sorted one 2 MB. */
  private static final int GENERATION_SIZE = 250_000;

  private static final int MAX_GENERATION_COUNT = 32;

  /**
   * The end of the applied events.
   *
   * @param maxOffset see {@link LogOffsets}; null if a position of version 1 or 2 lacks it
   * @param offsetResetMillis an applied event up to this time can have a greater offset
   * @param formerMaxOffset the start of the greatest such offset; null if it is not known
   */
  record Horizon(
      LogProgress progress,
      @Nullable String maxOffset,
      long offsetResetMillis,
      @Nullable String formerMaxOffset) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Generation(long[] sortedHashes, Horizon end) {}

  private final Supplier<Horizon> currentHorizon;
  private final Deque<Generation> generations = new ArrayDeque<>();
  private Map<Long, Long> countsByHash = new HashMap<>();
  private Map<Long, Long> olderCountsByHash = Map.of();
  private Horizon horizon;

  EventHashes(Supplier<Horizon> currentHorizon) {
    this.currentHorizon = currentHorizon;
    horizon = currentHorizon.get();
  }

  /** Returns a horizon that includes every applied event whose hash is not held. */
  Horizon getHorizon() {
    return horizon;
  }

  /** Returns null for a hash that is not in the last two generations. */
  @Nullable Long findCount(long hash) {
    Long count = countsByHash.get(hash);
    return count != null ? count : olderCountsByHash.get(hash);
  }

  /** Searches only the generations whose end satisfies {@code canIncludeEvent}. */
  boolean containsHash(long hash, Predicate<Horizon> canIncludeEvent) {
    if (findCount(hash) != null) {
      return true;
    }
    for (Generation generation : generations) {
      if (canIncludeEvent.test(generation.end())
          && Arrays.binarySearch(generation.sortedHashes(), hash) >= 0) {
        return true;
      }
    }
    return false;
  }

  void addHash(long hash, long count) {
    countsByHash.put(hash, count);
    if (countsByHash.size() == GENERATION_SIZE) {
      long[] hashes = countsByHash.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
      generations.addLast(new Generation(hashes, currentHorizon.get()));
      if (generations.size() > MAX_GENERATION_COUNT) {
        horizon = generations.removeFirst().end();
      }
      olderCountsByHash = countsByHash;
      countsByHash = new HashMap<>();
    }
  }
}
