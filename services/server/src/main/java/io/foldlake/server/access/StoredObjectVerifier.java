package io.foldlake.server.access;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.LocalTable;
import io.foldlake.server.api.TableHandle;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.retention.GarbageCollector;
import io.foldlake.table.retention.GarbageCollector.Retention;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Checks the stored copies of every object that a table retains. It pins nothing, so an object is
 * lost only if the table still retains it after the check. Used once, by one task.
 */
final class StoredObjectVerifier {
  /** Bounds the names in memory. */
  private static final int RANGE_SNAPSHOT_COUNT = 256;

  private final String tableId;
  private final ObjectStore store;
  private final SnapshotResolver resolver;
  private final GarbageCollector collector;
  private final Set<String> lostNames = new LinkedHashSet<>();

  /** Skipped while other nodes confirm the objects, since each call can take its whole timeout. */
  private Set<String> failedNodeIds = Set.of();

  StoredObjectVerifier(LocalTable table, ObjectStore store, SnapshotResolver resolver) {
    tableId = table.tableId();
    this.store = store;
    this.resolver = resolver;
    collector = new GarbageCollector(tableId, table.snapshotLog(), store);
  }

  /** Implements {@link TableHandle#findLostObjects}. */
  List<String> findLostObjects(int maxCount) {
    TableState state = resolver.readState();
    for (long nextId = state.changelogFloor();
        nextId <= state.headSnapshotId() && lostNames.size() < maxCount;
        nextId += RANGE_SNAPSHOT_COUNT) {
      long firstId = nextId;
      long lastId = Math.min(firstId + RANGE_SNAPSHOT_COUNT - 1, state.headSnapshotId());
      verifyObjects(
          (retention, visitor) -> collector.visitRangeObjects(retention, firstId, lastId, visitor));
    }
    // Last, since the floor inherits the live objects of the snapshots that expired meanwhile.
    verifyObjects(collector::visitBaseObjects);
    return lostNames.stream().limit(maxCount).toList();
  }

  private void verifyObjects(BiConsumer<Retention, Consumer<ObjectRef>> selection) {
    SortedMap<String, String> failuresByName = verifyNames(listRetainedNames(selection), selection);
    if (failuresByName.isEmpty()) {
      return;
    }
    // A node that failed earlier can have the only intact copy.
    failedNodeIds = Set.of();
    var failure = verifyNames(failuresByName.keySet(), selection).firstEntry();
    if (failure != null) {
      throw new FoldlakeException(
          ErrorCode.DATA_UNAVAILABLE,
          "No intact copy of object %s is reachable, and %s"
              .formatted(failure.getKey(), failure.getValue()));
    }
  }

  /**
   * Of the objects that are still retained, records the lost ones and returns the undecided ones.
   */
  private SortedMap<String, String> verifyNames(
      Set<String> names, BiConsumer<Retention, Consumer<ObjectRef>> selection) {
    ObjectStore.Verification result = store.findLostObjects(List.copyOf(names), failedNodeIds);
    failedNodeIds = result.failedNodeIds();
    SortedMap<String, String> failuresByName = new TreeMap<>(result.failuresByName());
    if (!result.lostNames().isEmpty() || !failuresByName.isEmpty()) {
      Set<String> retainedNames = listRetainedNames(selection);
      result.lostNames().stream().filter(retainedNames::contains).forEach(lostNames::add);
      failuresByName.keySet().retainAll(retainedNames);
    }
    return failuresByName;
  }

  private Set<String> listRetainedNames(BiConsumer<Retention, Consumer<ObjectRef>> selection) {
    return resolver.retryLatest(() -> {
      TableHandle.TableHead head = resolver.readHead();
      TableState state = head.state();
      return resolver.readRetainedFiles(
          state,
          () -> {
            Set<String> names = new LinkedHashSet<>();
            selection.accept(
                new Retention(
                    head.snapshot(),
                    state.snapshotFloor(),
                    state.changelogFloor(),
                    state.listKeptSnapshotIds()),
                object -> names.add(object.getName(tableId)));
            return names;
          });
    });
  }
}
