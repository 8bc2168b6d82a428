package io.foldlake.server.api;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.Futures;
import io.foldlake.table.metadata.RowTtl;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.read.SortedKeys;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanPlan;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Deletes the rows of one snapshot that have passed the table's {@code row_ttl}. The deletes are
 * conditional commits, so a row stays if it or the table's options have changed meanwhile.
 */
public final class RowExpiry {
  /** Bounds what one commit adds to the round of an owner. */
  private static final int KEYS_PER_OWNER = 8192;

  /** Below the size up to which a conflict reports its keys. */
  private static final long MAX_KEY_BYTES = 2 << 20;

  private final TableHandle table;
  private final Snapshot snapshot;
  private final TableSchema schema;
  private final int versionIndex;

  private RowExpiry(TableHandle table, Snapshot snapshot) {
    this.table = table;
    this.snapshot = snapshot;
    schema = snapshot.getDefinition().schema();
    versionIndex = snapshot.getDefinition().options().merge().findVersionIndex(schema);
  }

  /**
   * Blocks until the rows that have expired by now are deleted, and reports each commit's count.
   */
  public static void expireRows(TableHandle table, IntConsumer rowCountListener) {
    while (true) {
      try (SnapshotReader reader = table.openSnapshot(null)) {
        Snapshot head = reader.getSnapshot();
        RowTtl ttl = head.getDefinition().options().rowTtl();
        if (ttl != null && head.countLiveRows() > 0) {
          new RowExpiry(table, head).deleteExpiredRows(ttl, rowCountListener);
        }
        return;
      } catch (FoldlakeException e) {
        if (e.getCode() != ErrorCode.SCHEMA_CHANGED) {
          throw e;
        }
      }
    }
  }

  private void deleteExpiredRows(RowTtl ttl, IntConsumer rowCountListener) {
    int maxKeyCount = KEYS_PER_OWNER * Math.max(1, Set.copyOf(table.getBucketOwners()).size());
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
          rowCountListener.accept(deleteUnchangedRows(keys.sliceRows(from, from + keyCount)));
        }
        keys = keys.sliceRows(from, keys.rowCount());
      }
    }
    rowCountListener.accept(deleteUnchangedRows(keys));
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

  /** Returns the number of deleted rows. The changed ones are left to the next pass. */
  private int deleteUnchangedRows(RowBatch expiredKeys) {
    RowBatch keys = expiredKeys;
    long baseSnapshotId = snapshot.getSnapshotId();
    while (keys.rowCount() > 0) {
      try (CommitBuilder commit = table.beginCommit(snapshot.getDefinition(), null, 0)) {
        commit.setBaseSnapshot(baseSnapshotId);
        commit.requireSameDefinition();
        commit.appendChanges(
            KeyBatches.createDeletes(
                schema, keys, versionIndex, versionIndex < 0 ? null : keys.columns().getLast()));
        Futures.join(commit.submitCommit());
        break;
      } catch (CommitConflictException e) {
        RowBatch changedKeys = e.findKeys();
        if (changedKeys == null) {
          throw new FoldlakeException(
              ErrorCode.TEMPORARILY_REFUSED,
              "too many expired rows are being written: " + e.getDetail(),
              e);
        }
        keys = removeKeys(keys, changedKeys);
        baseSnapshotId = e.getComparedSnapshotId();
      }
    }
    return keys.rowCount();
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
