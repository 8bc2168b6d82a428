package io.foldlake.flink.source;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.flink.TableReference;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest snapshot of a source's table when its job is submitted. It is a part of the job graph,
 * so it is the same after every restart, and in all sources of the job that read the table.
 *
 * <p>Flink tells a source neither its query nor its submission. But one thread translates all
 * sources of a job before any is serialized. So the sources that a thread creates share one choice,
 * until the first serialization makes it.
 */
final class SubmissionSnapshot implements Serializable {
  private static final long serialVersionUID = 1;
  private static final long UNRESOLVED = -1;

  /** Weak, since the sources of a query that is only validated or explained are not serialized. */
  private static final ThreadLocal<Set<SharedChoice>> CHOICES =
      ThreadLocal.withInitial(() -> Collections.newSetFromMap(new WeakHashMap<>()));

  private static final class SharedChoice {
    final String tableId;
    long snapshotId = UNRESOLVED;

    SharedChoice(String tableId) {
      this.tableId = tableId;
    }

    synchronized long resolveSnapshotId(Table table) {
      if (snapshotId == UNRESOLVED) {
        snapshotId = table.describeTable().snapshotId();
      }
      return snapshotId;
    }

    synchronized boolean isResolved() {
      return snapshotId != UNRESOLVED;
    }
  }

  private final TableReference table;
  private final String pinName = BucketEnumerator.createPinName();
  private final boolean isScanned;
  private transient @Nullable SharedChoice choice;
  private long snapshotId = UNRESOLVED;

  /**
   * @param isScanned whether to pin the snapshot, which could expire before the enumerator starts
   */
  SubmissionSnapshot(TableReference table, boolean isScanned) {
    this.table = table;
    this.isScanned = isScanned;
    Set<SharedChoice> choices = CHOICES.get();
    choices.removeIf(SharedChoice::isResolved);
    choice =
        choices.stream()
            .filter(candidate -> candidate.tableId.equals(table.tableId()))
            .findAny()
            .orElseGet(() -> new SharedChoice(table.tableId()));
    choices.add(choice);
  }

  String getPinName() {
    return pinName;
  }

  synchronized long resolveSnapshotId() {
    if (choice != null) {
      try (FoldlakeClient client = table.connection().connectClient()) {
        Table opened = table.openTable(client);
        snapshotId = choice.resolveSnapshotId(opened);
        if (isScanned) {
          opened.pinSnapshot(pinName, opened.createPosition(snapshotId));
        }
      }
      choice = null;
    }
    return snapshotId;
  }

  private void writeObject(ObjectOutputStream output) throws IOException {
    resolveSnapshotId();
    output.defaultWriteObject();
  }
}
