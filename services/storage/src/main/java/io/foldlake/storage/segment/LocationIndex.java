package io.foldlake.storage.segment;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The location of each name, as a log-structured merge tree: recent changes in memory, and sorted
 * runs on disk. Reads are concurrent with all methods. One task at a time flushes.
 *
 * <p>Invariant: a change leaves memory only after the runs include it, so a read that consults the
 * changes before the runs misses none.
 */
final class LocationIndex {
  /** A flush also merges each run that has at most this multiple of the younger entries. */
  private static final int MERGE_RATIO = 4;

  private final Disk disk;
  private final ConcurrentNavigableMap<String, Location> changes = new ConcurrentSkipListMap<>();
  private final List<Long> obsoleteRunIds;

  /** Youngest first. */
  private volatile List<IndexRun> runs;

  private volatile boolean hasFailedRead;

  private interface RunQuery<T> {
    T queryRuns(List<IndexRun> runs) throws IOException;
  }

  /** {@code storedRunIds} are those of all run files. The unused ones become obsolete. */
  LocationIndex(Disk disk, List<IndexRun.Summary> summaries, Collection<Long> storedRunIds) {
    this.disk = disk;
    runs = summaries.stream().map(summary -> new IndexRun(disk, summary)).toList();
    obsoleteRunIds = new ArrayList<>(storedRunIds);
    summaries.forEach(summary -> obsoleteRunIds.remove(Long.valueOf(summary.runId())));
  }

  @Nullable Location findLocation(String name) throws IOException {
    Location location = changes.get(name);
    if (location == null) {
      location = runQuery(queriedRuns -> findInRuns(queriedRuns, name));
    }
    return location.equals(Location.TOMBSTONE) ? null : location;
  }

  private static Location findInRuns(List<IndexRun> queriedRuns, String name) throws IOException {
    for (IndexRun run : queriedRuns) {
      Location location = run.findLocation(name);
      if (location != null) {
        return location;
      }
    }
    return Location.TOMBSTONE;
  }

  /** Returns the first {@code maxCount} entries after {@code previousName} with {@code prefix}. */
  List<Map.Entry<String, Location>> listEntries(String prefix, String previousName, int maxCount)
      throws IOException {
    String startName = previousName.compareTo(prefix) > 0 ? previousName : prefix;
    List<Map.Entry<String, Location>> changedEntries =
        changes.tailMap(startName, false).entrySet().stream()
            .takeWhile(entry -> entry.getKey().startsWith(prefix))
            .toList();
    return runQuery(queriedRuns -> {
      EntryCursor cursor = openCursor(changedEntries, queriedRuns, startName);
      List<Map.Entry<String, Location>> entries = new ArrayList<>();
      while (entries.size() < maxCount) {
        var entry = cursor.readEntry();
        if (entry == null || !entry.getKey().startsWith(prefix)) {
          break;
        }
        if (!entry.getValue().equals(Location.TOMBSTONE)) {
          entries.add(entry);
        }
      }
      return entries;
    });
  }

  void setLocation(String name, Location location) {
    changes.put(name, location);
  }

  int getChangeCount() {
    return changes.size();
  }

  List<Map.Entry<String, Location>> copyChanges() {
    return List.copyOf(changes.entrySet());
  }

  List<IndexRun.Summary> listRuns() {
    return runs.stream().map(IndexRun::getSummary).toList();
  }

  /**
   * Moves a result of {@link #copyChanges} into a new run. It merges all runs once most of their
   * entries are superseded, which it tells from {@code liveCount}.
   */
  void flushChanges(List<Map.Entry<String, Location>> flushedChanges, long runId, long liveCount)
      throws IOException {
    if (flushedChanges.isEmpty()) {
      return;
    }
    List<IndexRun.Summary> summaries = listRuns();
    boolean mergesAll =
        summaries.stream().mapToLong(IndexRun.Summary::entryCount).sum() > 2 * liveCount;
    long entryCount = flushedChanges.size();
    int mergedCount = 0;
    while (mergedCount < summaries.size()
        && (mergesAll || summaries.get(mergedCount).entryCount() <= MERGE_RATIO * entryCount)) {
      entryCount += summaries.get(mergedCount++).entryCount();
    }
    List<IndexRun> nextRuns = new ArrayList<>(runs.subList(mergedCount, runs.size()));
    IndexRun run;
    try {
      EntryCursor entries = openCursor(flushedChanges, runs.subList(0, mergedCount), "");
      run = IndexRun.writeRun(disk, runId, entries, !nextRuns.isEmpty());
    } catch (IOException e) {
      hasFailedRead = true;
      obsoleteRunIds.add(runId);
      disk.delete(SegmentPaths.getRunPath(runId));
      throw e;
    }
    if (run.getSummary().entryCount() > 0) {
      nextRuns.addFirst(run);
    } else {
      obsoleteRunIds.add(runId);
    }
    runs = List.copyOf(nextRuns);
    summaries.subList(0, mergedCount).forEach(summary -> obsoleteRunIds.add(summary.runId()));
    flushedChanges.forEach(entry -> changes.remove(entry.getKey(), entry.getValue()));
  }

  /**
   * Deletes the files of merged runs. A start from a checkpoint that names one rebuilds the index.
   */
  void deleteObsoleteRuns() throws IOException {
    while (!obsoleteRunIds.isEmpty()) {
      disk.delete(SegmentPaths.getRunPath(obsoleteRunIds.getLast()));
      obsoleteRunIds.removeLast();
    }
  }

  /** Returns whether a read has failed, and a verification of all runs now fails too. */
  boolean isDamaged() {
    if (hasFailedRead) {
      try {
        runQuery(queriedRuns -> {
          hasFailedRead = false;
          for (IndexRun run : queriedRuns) {
            run.verifyBlocks();
          }
          return true;
        });
      } catch (IOException _) {
        return true;
      }
    }
    return false;
  }

  /** Repeats a query whose runs a concurrent flush has replaced and deleted. */
  @SuppressWarnings("ReferenceEquality")
  private <T> T runQuery(RunQuery<T> query) throws IOException {
    while (true) {
      List<IndexRun> queriedRuns = runs;
      try {
        return query.queryRuns(queriedRuns);
      } catch (IOException e) {
        if (queriedRuns == runs) {
          hasFailedRead = true;
          throw e;
        }
      }
    }
  }

  private static EntryCursor openCursor(
      List<Map.Entry<String, Location>> changedEntries, List<IndexRun> runs, String previousName)
      throws IOException {
    List<EntryCursor> cursors = new ArrayList<>(List.of(EntryCursor.fromEntries(changedEntries)));
    for (IndexRun run : runs) {
      cursors.add(run.openCursor(previousName));
    }
    return EntryCursor.mergeCursors(cursors);
  }
}
