package io.foldlake.faulttests.blackbox;

import io.foldlake.client.Table;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;

/** What the clients of a workload share. Thread-safe. */
final class ClientContext {
  /** The errors that faults explain. */
  private static final Set<ErrorCode> AVAILABILITY_CODES =
      EnumSet.of(
          ErrorCode.BACKPRESSURE,
          ErrorCode.TEMPORARILY_REFUSED,
          ErrorCode.COMMIT_UNKNOWN,
          ErrorCode.DATA_UNAVAILABLE);

  final WorkloadOptions options;
  final Traffic traffic;
  final History history;
  final InheritedValueRecorder inheritedValues;
  final Table table;
  final BufferAllocator allocator = new RootAllocator();

  private final ConcurrentSkipListMap<Long, Long> ackMicrosBySnapshotId =
      new ConcurrentSkipListMap<>();
  private final long startMicros;
  private volatile Table latestTable;
  private volatile boolean isStopping;
  private volatile boolean isAborted;
  private volatile long finalSnapshotId = Long.MAX_VALUE;

  ClientContext(WorkloadOptions options, History history, Table table) {
    this.options = options;
    this.traffic = options.createTraffic();
    this.history = history;
    this.inheritedValues = new InheritedValueRecorder(history);
    this.table = table;
    this.latestTable = table;
    this.startMicros = history.getTimeMicros();
  }

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(Math.max(0, millis));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  SplittableRandom createRandom(String clientName) {
    return new SplittableRandom(options.seed * 31 + clientName.hashCode());
  }

  /** Returns the changes a second that all writers together offer now. */
  int getChangeRate() {
    int phaseCount = options.changeRates.size();
    long phase =
        (history.getTimeMicros() - startMicros)
            * phaseCount
            / (options.durationSeconds * 1_000_000L);
    return options.changeRates.get((int) Math.min(phase, phaseCount - 1));
  }

  void recordAcknowledgement(long commitId, long sentMicros, long snapshotId, int commitIndex) {
    long endMicros = history.getTimeMicros();
    history.recordEvent(
        new Event.Acknowledged(commitId, sentMicros, endMicros, snapshotId, commitIndex));
    ackMicrosBySnapshotId.putIfAbsent(snapshotId, endMicros);
  }

  long getAcknowledgedSnapshotId() {
    return ackMicrosBySnapshotId.isEmpty() ? 0 : ackMicrosBySnapshotId.lastKey();
  }

  /** Returns a lower bound of the time since a snapshot was published. */
  long getAgeMillis(long snapshotId) {
    Map.Entry<Long, Long> entry = ackMicrosBySnapshotId.ceilingEntry(snapshotId);
    return entry == null ? 0 : (history.getTimeMicros() - entry.getValue()) / 1000;
  }

  /** Runs an operation and records its error. Returns whether it succeeded. */
  boolean tryOperation(String clientName, Runnable operation) {
    try {
      operation.run();
      return true;
    } catch (RuntimeException e) {
      if (isAborted) {
        return false;
      }
      if (e instanceof FoldlakeException error && AVAILABILITY_CODES.contains(error.getCode())) {
        history.recordEvent(
            new Event.Unavailable(clientName, history.getTimeMicros(), error.getCode().name()));
      } else {
        history.recordEvent(new Event.Failed(clientName, e + " at " + List.of(e.getStackTrace())));
      }
      sleepMillis(200);
      return false;
    }
  }

  /** Returns a handle with a recent schema. {@link #table} keeps the first one. */
  Table getLatestTable() {
    return latestTable;
  }

  void setLatestTable(Table latest) {
    latestTable = latest;
  }

  boolean isStopping() {
    return isStopping;
  }

  boolean isAborted() {
    return isAborted;
  }

  /** Makes every client return. Errors after this are not recorded. */
  void abortClients() {
    isAborted = true;
    isStopping = true;
    finalSnapshotId = 0;
  }

  void stopTraffic() {
    isStopping = true;
  }

  /** Returns the snapshot at which stream readers stop, which is unbounded while writers run. */
  long getFinalSnapshotId() {
    return finalSnapshotId;
  }

  void setFinalSnapshotId(long snapshotId) {
    finalSnapshotId = snapshotId;
  }
}
