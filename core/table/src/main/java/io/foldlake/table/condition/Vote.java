package io.foldlake.table.condition;

import io.foldlake.format.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some ranges of keys show about the conditional commits of a group.
 *
 * @param changedKeys by commit index, for the commits that have any
 * @param overlaps the distinct sets of the indexes of commits that write the same key
 */
public record Vote(Map<Integer, ChangedKeys> changedKeys, List<List<Integer>> overlaps) {
  public static final Vote EMPTY = new Vote(Map.of(), List.of());

  /** The bound of all {@link ChangedKeys#keyRows} of a vote. */
  private static final long MAX_KEY_BYTES = 4 << 20;

  /**
   * The keys of one commit whose row differs from that in its base snapshot.
   *
   * @param keyRows the key columns of all of them, or null if they are too large
   */
  public record ChangedKeys(long keyCount, @Nullable RowBatch keyRows) {}

  /** Combines the votes of disjoint ranges of keys. */
  public static Vote combineVotes(List<Vote> votes) {
    Map<Integer, List<ChangedKeys>> partsByCommit = new TreeMap<>();
    for (Vote vote : votes) {
      vote.changedKeys.forEach((commitIndex, keys) ->
          partsByCommit.computeIfAbsent(commitIndex, _ -> new ArrayList<>()).add(keys));
    }
    Map<Integer, ChangedKeys> changedKeys = new TreeMap<>();
    partsByCommit.forEach((commitIndex, parts) ->
        changedKeys.put(commitIndex, combineKeys(parts, MAX_KEY_BYTES / partsByCommit.size())));
    return new Vote(
        changedKeys, votes.stream().flatMap(vote -> vote.overlaps.stream()).distinct().toList());
  }

  private static ChangedKeys combineKeys(List<ChangedKeys> parts, long maxBytes) {
    List<RowBatch> batches =
        parts.stream().flatMap(part -> Stream.ofNullable(part.keyRows)).toList();
    boolean isComplete =
        batches.size() == parts.size()
            && batches.stream().mapToLong(RowBatch::getSizeBytes).sum() <= maxBytes;
    return new ChangedKeys(
        parts.stream().mapToLong(ChangedKeys::keyCount).sum(),
        isComplete ? RowBatch.concatenateBatches(batches) : null);
  }
}
