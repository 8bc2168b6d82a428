package io.foldlake.faulttests.blackbox;

import io.foldlake.client.Filter;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.TableDescription;
import io.foldlake.client.TableScanner;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Scans, lookups and descriptions of the latest and of earlier snapshots. Not thread-safe. */
final class SnapshotClients {
  private final ClientContext context;
  private final History history;
  private final SplittableRandom random;

  SnapshotClients(ClientContext context, String name) {
    this.context = context;
    this.history = context.history;
    this.random = context.createRandom(name);
  }

  void runRandomScan() {
    int amountBound =
        random.nextBoolean() ? Traffic.AMOUNT_BOUND : random.nextInt(Traffic.AMOUNT_BOUND);
    readRandomSnapshot(snapshotId -> scanRows(snapshotId, amountBound, random.nextInt(4) == 0));
  }

  void runRandomLookups() {
    readRandomSnapshot(snapshotId -> lookUpRows(snapshotId, /* hasMinSnapshot= */ false));
  }

  void runRecentLookups() {
    lookUpRows(null, /* hasMinSnapshot= */ true);
  }

  void scanRows(@Nullable Long requestedSnapshotId, int amountBound, boolean isProjected) {
    ScanRequest request =
        ScanRequest.ALL_ROWS
            .withSnapshotId(requestedSnapshotId)
            .withColumns(isProjected ? ArrowRows.PROJECTION : null)
            .withFilters(
                amountBound < Traffic.AMOUNT_BOUND
                    ? List.of(new Filter("amount", "<", amountBound))
                    : List.of());
    long startMicros = history.getTimeMicros();
    try (TableScanner scanner = context.table.openScanner(request)) {
      Digest digest = digestRows(scanner, isProjected, context.inheritedValues::recordValue);
      history.recordEvent(
          new Event.Scanned(
              startMicros,
              history.getTimeMicros(),
              requestedSnapshotId,
              scanner.getSnapshotId(),
              amountBound,
              digest));
      if (!isProjected) {
        history.recordEvent(
            new Event.SchemaScanned(
                scanner.getSnapshotId(), scanner.getSchema().getFields().getLast().getName()));
      }
    }
  }

  static Digest digestRows(
      TableScanner scanner, boolean isProjected, Consumer<Event.InheritedValue> inheritedValues) {
    Digest digest = Digest.EMPTY;
    for (VectorSchemaRoot batch; (batch = scanner.readBatch()) != null; ) {
      ArrowRows rows = new ArrowRows(batch, isProjected, inheritedValues);
      for (int row = 0; row < batch.getRowCount(); row++) {
        digest = digest.addRow(rows.getLong("id", row), rows.getVersion(row));
      }
    }
    return digest;
  }

  TableDescription describeTable() {
    long startMicros = history.getTimeMicros();
    TableDescription description = context.table.describeTable();
    history.recordEvent(
        new Event.Described(
            startMicros,
            history.getTimeMicros(),
            description.snapshotId(),
            description.maxSortedRunCount()));
    return description;
  }

  private void lookUpRows(@Nullable Long requestedSnapshotId, boolean hasMinSnapshot) {
    try (LookupSession session =
        requestedSnapshotId == null
            ? context.table.openLookupSession()
            : context.table.openLookupSession(requestedSnapshotId)) {
      for (int count = 0; count < 10; count++) {
        ClientContext.sleepMillis(10);
        long lookupSeed = random.nextLong();
        Long minSnapshotId =
            hasMinSnapshot ? Long.valueOf(context.getAcknowledgedSnapshotId()) : null;
        long startMicros = history.getTimeMicros();
        try (VectorSchemaRoot keys =
                ArrowRows.encodeKeys(
                    context.traffic.generateLookupKeys(lookupSeed), context.allocator);
            LookupResult result =
                session.lookUpRows(
                    keys,
                    minSnapshotId == null ? null : context.table.createPosition(minSnapshotId))) {
          ArrowRows rows =
              new ArrowRows(result.rows(), false, context.inheritedValues::recordValue);
          Digest digest = Digest.EMPTY;
          for (int row = 0; row < result.rows().getRowCount(); row++) {
            digest =
                digest.addRow(
                    rows.getInt("_request_index", row),
                    rows.getLong("id", row),
                    rows.getVersion(row));
          }
          history.recordEvent(
              new Event.LookedUp(
                  startMicros,
                  history.getTimeMicros(),
                  requestedSnapshotId,
                  minSnapshotId,
                  result.snapshotId(),
                  lookupSeed,
                  digest));
        }
      }
    }
  }

  /** Reads the latest snapshot, any retained one, or one at the retention boundary. */
  private void readRandomSnapshot(Consumer<@Nullable Long> read) {
    TableDescription description = describeTable();
    long earliest = description.earliestSnapshotId();
    Long snapshotId =
        switch (random.nextInt(4)) {
          case 0 -> random.nextLong(earliest, description.snapshotId() + 1);
          case 1 -> Math.clamp(earliest + random.nextInt(-1, 2), 0, description.snapshotId());
          default -> null;
        };
    try {
      read.accept(snapshotId);
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
        throw e;
      }
      // A read of the latest snapshot can outlast it, when it resumes after a long outage.
      long position = snapshotId == null ? description.snapshotId() : snapshotId;
      history.recordEvent(
          new Event.Expired(
              Event.ExpiredRead.TIME_TRAVEL, position, describeTable().earliestSnapshotId()));
    }
  }
}
