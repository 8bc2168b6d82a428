package io.foldlake.server.access;

import io.foldlake.coordinator.TableState;
import io.foldlake.server.LocalTable;
import io.foldlake.server.api.TableHandle;
import io.foldlake.storage.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.retention.GarbageCollector;
import io.foldlake.table.retention.GarbageCollector.Retention;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
    List<String> names = store.findLostObjects(List.copyOf(listRetainedNames(selection)));
    if (!names.isEmpty()) {
      names.stream().filter(listRetainedNames(selection)::contains).forEach(lostNames::add);
    }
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
