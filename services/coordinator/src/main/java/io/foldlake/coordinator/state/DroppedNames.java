package io.foldlake.coordinator.state;

import io.foldlake.common.ChangelogPosition;
import io.foldlake.coordinator.TableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * For each table name, an upper bound of the snapshot ids that former tables issued under it.
 * Beyond {@code capacity} names, the lowest bound is evicted and applies to every name. It also has
 * the ids of the last {@code capacity} dropped tables whose objects are deleted, which caches and
 * positions can still have.
 */
public final class DroppedNames {
  /** The stored form. */
  public record Image(
      SortedMap<String, Long> snapshotIds, long evictedSnapshotId, List<String> retiredTableIds) {
    public static final Image EMPTY = new Image(Collections.emptySortedMap(), 0, List.of());

    /** Names per part, which keeps a part within the size of a log entry. */
    private static final int PART_NAME_COUNT = 500;

    public Image {
      // Records of format versions 1 to 3 lack the field.
      retiredTableIds = Objects.requireNonNullElse(retiredTableIds, List.of());
    }

    public static Image ofName(String tableName, long maxSnapshotId) {
      return new Image(new TreeMap<>(Map.of(tableName, maxSnapshotId)), 0, List.of());
    }

    public long getMaxSnapshotId(String tableName) {
      return snapshotIds.getOrDefault(tableName, evictedSnapshotId);
    }

    /** Returns the commands that add these bounds to a coordinator's. */
    public List<Command> createMergeCommands() {
      List<Command> commands = new ArrayList<>();
      var remaining = new TreeMap<>(snapshotIds);
      do {
        SortedMap<String, Long> part = new TreeMap<>();
        while (part.size() < PART_NAME_COUNT && !remaining.isEmpty()) {
          Map.Entry<String, Long> entry = remaining.pollFirstEntry();
          part.put(entry.getKey(), entry.getValue());
        }
        commands.add(new Command.MergeDroppedNames(new Image(part, evictedSnapshotId, List.of())));
      } while (!remaining.isEmpty());
      retiredTableIds.stream()
          .gather(Gatherers.windowFixed(PART_NAME_COUNT))
          .forEach(ids ->
              commands.add(
                  new Command.MergeDroppedNames(
                      new Image(Collections.emptySortedMap(), evictedSnapshotId, ids))));
      return commands;
    }
  }

  private final int capacity;
  private final SortedMap<String, Long> snapshotIds = new TreeMap<>();
  private final LinkedHashSet<String> retiredTableIds = new LinkedHashSet<>();
  private long evictedSnapshotId;

  DroppedNames(int capacity) {
    this.capacity = capacity;
  }

  long getMaxSnapshotId(String tableName) {
    return snapshotIds.getOrDefault(tableName, evictedSnapshotId);
  }

  /** A table without commits has issued no id, and its predecessors have their own bounds. */
  void recordDrop(TableState table) {
    if (table.headSnapshotId() > 0) {
      raiseBound(table.tableName(), Math.max(table.headSnapshotId(), table.maxDroppedSnapshotId()));
    }
  }

  /** Calls that are open can issue further snapshot ids under a name that a table has left. */
  void recordRename(String formerName) {
    raiseBound(formerName, ChangelogPosition.UNKNOWN_MAX_SNAPSHOT_ID);
  }

  void retireTableId(String tableId) {
    retiredTableIds.add(tableId);
    if (retiredTableIds.size() > capacity) {
      retiredTableIds.removeFirst();
    }
  }

  boolean isTableIdRetired(String tableId) {
    return retiredTableIds.contains(tableId);
  }

  void mergeImage(Image image) {
    image.retiredTableIds().forEach(this::retireTableId);
    evictedSnapshotId = Math.max(evictedSnapshotId, image.evictedSnapshotId());
    snapshotIds.values().removeIf(snapshotId -> snapshotId < evictedSnapshotId);
    image.snapshotIds().forEach(this::raiseBound);
  }

  private void raiseBound(String tableName, long snapshotId) {
    if (snapshotId > getMaxSnapshotId(tableName)) {
      snapshotIds.put(tableName, snapshotId);
    }
    if (snapshotIds.size() > capacity) {
      var lowest = Collections.min(snapshotIds.entrySet(), Map.Entry.comparingByValue());
      evictedSnapshotId = lowest.getValue();
      snapshotIds.remove(lowest.getKey());
    }
  }

  Image createImage() {
    return new Image(new TreeMap<>(snapshotIds), evictedSnapshotId, List.copyOf(retiredTableIds));
  }

  void restoreImage(Image image) {
    retiredTableIds.clear();
    retiredTableIds.addAll(image.retiredTableIds());
    snapshotIds.clear();
    snapshotIds.putAll(image.snapshotIds());
    evictedSnapshotId = image.evictedSnapshotId();
  }
}
