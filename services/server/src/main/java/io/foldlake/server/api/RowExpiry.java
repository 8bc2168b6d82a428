package io.foldlake.server.api;

import io.foldlake.cluster.StorageStatus;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.ClusterStatus;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.table.metadata.RowTtl;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.read.BeforeImages;
import io.foldlake.table.read.SortedKeys;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanPlan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows of one snapshot that have passed the table's {@code row_ttl}. The deletes are
 * conditional commits, so a row stays if it or the table's options have changed meanwhile.
 */
public final class RowExpiry {
  /** Bounds what one commit adds to the round of an owner. */
  private static final int KEYS_PER_OWNER = 8192;

  /** Below the size up to which a conflict reports its keys. */
  private static final long MAX_KEY_BYTES = 2 << 20;

  /** Bounds the deletes of one commit, and its before-images. No node takes that for large. */
  private static final long MAX_COMMIT_BYTES = 12 << 20;

  /**
   * Each part of a pass has its own snapshot, so that earlier ones can expire, and its own scan.
   */
  private static final int MAX_PART_COUNT = 16;

  private static final long MIN_PART_BYTES = 64 << 20;

  /** The longest wait of other commits for the repetition of a delete. */
  private static final Duration HOLD_TIME = Duration.ofSeconds(2);

  /** {@code rowCountListener} gets the number of rows that each commit has deleted. */
  public record Environment(
      Scheduler scheduler, Coordinator coordinator, IntConsumer rowCountListener) {}

  /** What successive parts of one table have left. Used by one part at a time. */
  public static final class Remainder {
    private long rowCount = Long.MAX_VALUE;
    private boolean hasGrown;

    /** Returns whether the last part began with more rows than its predecessor had left. */
    public boolean hasGrown() {
      return hasGrown;
    }
  }

  private final TableHandle table;
  private final Environment environment;
  private final Snapshot snapshot;
  private final TableSchema schema;
  private final int versionIndex;

  /** What the delete of one row reads and writes. */
  private final long rowBytes;

  private final Remainder remainder;

  /** The rows that the table has gained since the previous part. Low disks do not defer them. */
  private final long addedCount;

  private long deletedCount;
  private long uncheckedBytes;

  /** Set after the first conflict, from which on a conflict holds the table's other writers. */
  private @Nullable String writerId;

  private long sequence;

  private RowExpiry(
      TableHandle table, Environment environment, Snapshot snapshot, Remainder remainder) {
    this.remainder = remainder;
    addedCount = Math.max(0, snapshot.countLiveRows() - remainder.rowCount);
    remainder.hasGrown = addedCount > 0;
    remainder.rowCount = snapshot.countLiveRows();
    this.table = table;
    this.environment = environment;
    this.snapshot = snapshot;
    schema = snapshot.getDefinition().schema();
    versionIndex = snapshot.getDefinition().options().merge().findVersionIndex(schema);
    rowBytes =
        Math.max(BeforeImages.estimateRowBytes(snapshot), KeyBatches.estimateDeleteBytes(schema));
  }

  /**
   * Blocks until the rows that have expired by now are deleted. Throws BACKPRESSURE if their
   * changelog could fill the disks.
   */
  public static void expireRows(TableHandle table, Environment environment) {
    int partNumber = 1;
    while (!runPart(table, environment, new Remainder(), partNumber == MAX_PART_COUNT)) {
      partNumber++;
    }
  }

  /** Runs one part of {@link #expireRows}, and returns whether that has completed the pass. */
  public static boolean expirePart(
      TableHandle table, Environment environment, Remainder remainder) {
    return runPart(table, environment, remainder, false);
  }

  private static boolean runPart(
      TableHandle table, Environment environment, Remainder remainder, boolean isLast) {
    while (true) {
      try (SnapshotReader reader = table.openSnapshot(null)) {
        Snapshot head = reader.getSnapshot();
        RowTtl ttl = head.getDefinition().options().rowTtl();
        return ttl == null
            || head.countLiveRows() == 0
            || new RowExpiry(table, environment, head, remainder).deleteExpiredRows(ttl, isLast);
      } catch (FoldlakeException e) {
        if (e.getCode() != ErrorCode.SCHEMA_CHANGED) {
          throw e;
        }
      }
    }
  }

  /** Returns whether the scan has reached its end. */
  private boolean deleteExpiredRows(RowTtl ttl, boolean isLast) {
    long maxDeletedCount =
        isLast
            ? Long.MAX_VALUE
            : addedCount
                + Math.max(MIN_PART_BYTES / rowBytes, snapshot.countLiveRows() / MAX_PART_COUNT);
    int ownerCount = Math.max(1, Set.copyOf(table.getBucketOwners()).size());
    int maxKeyCount = Math.clamp(MAX_COMMIT_BYTES / rowBytes, 1, KEYS_PER_OWNER * ownerCount);
    RowBatch keys = RowBatch.EMPTY;
    try (PlanResults results = table.startPlan(snapshot, snapshot, createPlan(ttl), 1)) {
      for (RowBatch batch; (batch = results.takeRows()) != null; ) {
        if (batch.rowCount() == 0) {
          continue;
        }
        keys = keys.rowCount() == 0 ? batch : RowBatch.concatenateBatches(List.of(keys, batch));
        int keyCount =
            Math.clamp(MAX_KEY_BYTES * keys.rowCount() / keys.getSizeBytes(), 1, maxKeyCount);
        int from = 0;
        for (; from + keyCount <= keys.rowCount(); from += keyCount) {
          if (deletedCount > maxDeletedCount) {
            return false;
          }
          deleteUnchangedRows(keys.sliceRows(from, from + keyCount));
        }
        keys = keys.sliceRows(from, keys.rowCount());
      }
    }
    if (keys.rowCount() > 0) {
      deleteUnchangedRows(keys);
    }
    return true;
  }

  /** Selects the key columns, and then any version column, of the expired rows. */
  private ScanPlan createPlan(RowTtl ttl) {
    long cutoffMillis =
        table
            .getClockSteps()
            .computeAgeCutoffMillis(table.getClusterTimeMillis(), ttl.durationMillis());
    List<ScanOutput> outputs =
        Stream.concat(
                schema.keyIndexes().stream(), Stream.of(versionIndex).filter(index -> index >= 0))
            .map(index -> new ScanOutput(ScanOutput.Function.VALUE, index))
            .toList();
    return new ScanPlan(outputs, List.of(ttl.createFilter(schema, cutoffMillis)), false, null);
  }

  /**
   * Leaves the changed rows to the next pass. No row changes between a conflict that holds the
   * other writers and the next attempt, so a batch usually takes at most three.
   */
  private void deleteUnchangedRows(RowBatch expiredKeys) {
    checkDiskSpace();
    RowBatch keys = expiredKeys;
    long baseSnapshotId = snapshot.getSnapshotId();
    while (true) {
      try {
        commitDeletes(keys, baseSnapshotId);
        break;
      } catch (CommitConflictException e) {
        RowBatch changedKeys = e.findKeys();
        if (changedKeys != null) {
          keys = removeKeys(keys, changedKeys);
          baseSnapshotId = e.getComparedSnapshotId();
        }
        // With a writer id, even a commit without keys is needed, to end the hold.
        if (writerId == null) {
          if (keys.rowCount() == 0) {
            break;
          }
          writerId = "row-ttl-%016x".formatted(environment.scheduler().generateRandomLong());
        }
      }
    }
    deletedCount += keys.rowCount();
    remainder.rowCount -= keys.rowCount();
    uncheckedBytes += Math.clamp(deletedCount - addedCount, 0, keys.rowCount()) * rowBytes;
    environment.rowCountListener().accept(keys.rowCount());
  }

  private void commitDeletes(RowBatch keys, long baseSnapshotId) {
    try (CommitBuilder commit =
        table.beginCommit(snapshot.getDefinition(), writerId, writerId == null ? 0 : ++sequence)) {
      commit.setBaseSnapshot(baseSnapshotId);
      commit.requireSameDefinition();
      if (writerId != null) {
        commit.holdWritersOnConflict(HOLD_TIME);
      }
      KeyBatches.appendDeletes(
          commit, schema, keys, versionIndex, versionIndex < 0 ? null : keys.columns().getLast());
      Futures.join(commit.submitCommit());
    }
  }

  /**
   * The changelog of the deletes takes space before they free any. On low disks a pass ends about
   * one full commit after {@link #addedCount} rows. That leaves the rest to other commits, and
   * still keeps up with the table's writers.
   */
  private void checkDiskSpace() {
    if (uncheckedBytes < MAX_COMMIT_BYTES / 2) {
      return;
    }
    uncheckedBytes = 0;
    ClusterStatus status = environment.coordinator().getClusterStatus();
    List<StorageStatus> disks =
        status.storage().entrySet().stream()
            .filter(
                entry -> status.view().isAlive(entry.getKey()) && !entry.getValue().hasFailedDisk())
            .map(Map.Entry::getValue)
            .toList();
    long nodeCount =
        disks.stream().filter(disk -> disk.freeBytes() >= 2 * disk.reserveBytes()).count();
    if (nodeCount < Math.min(disks.size(), status.view().placement().replicaCount())) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE,
          "table=%s has further expired rows, whose deletes wait because only node_count=%d storage nodes have twice their reserve free"
              .formatted(table.getTableName(), nodeCount));
    }
  }

  /** {@code removedKeys} is a subset of the distinct {@code keys}. */
  private RowBatch removeKeys(RowBatch keys, RowBatch removedKeys) {
    RowBatch keyColumns =
        new RowBatch(keys.rowCount(), keys.columns().subList(0, schema.keyIndexes().size()));
    SortedKeys sorted =
        SortedKeys.sortKeys(
            snapshot.getDefinition(),
            RowBatch.concatenateBatches(List.of(keyColumns, removedKeys)));
    int[] starts = sorted.groupStarts();
    int[] rows =
        IntStream.range(0, sorted.getKeyCount())
            .filter(key -> starts[key + 1] == starts[key] + 1)
            .map(key -> sorted.rowOrder()[starts[key]])
            .toArray();
    return keys.selectRows(rows, 0, rows.length);
  }
}
