package io.foldlake.cli;

import static java.util.Objects.requireNonNull;

import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TagDescription;
import io.foldlake.client.VerificationResult;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * Checks a live table: its files on a server, and here that an earlier snapshot plus the changelog
 * equals the latest.
 *
 * <p>Both scans and the changelog are opened together and read concurrently, so the servers pin
 * what they need for as long as it takes. Nothing is stored in the table, and a killed check leaves
 * nothing behind.
 */
final class TableVerifier {
  private static final int MAX_ATTEMPT_COUNT = 12;

  /** Later attempts let the server choose, and pin, the base snapshot too. */
  private static final int EXPLICIT_BASE_ATTEMPT_COUNT = 4;

  /** The outcome; the changes after {@code baseSnapshotId} up to {@code snapshotId} were folded. */
  record Report(
      String table,
      boolean verified,
      long baseSnapshotId,
      long snapshotId,
      long rowCount,
      long changeCount,
      List<String> violations) {}

  private final Table table;

  TableVerifier(Table table) {
    this.table = table;
  }

  /**
   * Checks from {@code baseSnapshotId}, or for null from the oldest snapshot that does not expire
   * first.
   */
  Report verifyTable(@Nullable Long baseSnapshotId) {
    for (int attempt = 0; ; attempt++) {
      try {
        return verifyFrom(baseSnapshotId != null ? baseSnapshotId : selectBaseSnapshot(attempt));
      } catch (FoldlakeException e) {
        boolean isRetryable =
            e.getCode() == ErrorCode.SCHEMA_CHANGED
                || (e.getCode() == ErrorCode.SNAPSHOT_EXPIRED && baseSnapshotId == null);
        if (!isRetryable || attempt + 1 == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Starts at the oldest snapshot, and halves the distance to the latest with each attempt. */
  private @Nullable Long selectBaseSnapshot(int attempt) {
    if (attempt >= EXPLICIT_BASE_ATTEMPT_COUNT) {
      return null;
    }
    TableDescription description = table.describeTable();
    long earliestId =
        Math.max(description.earliestSnapshotId(), description.earliestAfterSnapshotId());
    return description.snapshotId() - ((description.snapshotId() - earliestId) >> attempt);
  }

  private Report verifyFrom(@Nullable Long baseSnapshotId) {
    // All three reads get this schema, unless the table is altered before they are open.
    table.refreshSchema();
    long schemaSnapshotId = table.getSchemaSnapshotId();
    List<String> columns = table.getSchema().getFields().stream().map(Field::getName).toList();
    RowDigest folded = new RowDigest(columns);
    RowDigest scanned = new RowDigest(columns);
    AtomicLong changeCount = new AtomicLong();
    AtomicReference<VerificationResult> serverResult = new AtomicReference<>();
    try (TableScanner base =
            table.openScanner(
                ScanRequest.ALL_ROWS
                    .withSnapshot(
                        baseSnapshotId == null ? null : table.createPosition(baseSnapshotId))
                    .withSchemaSnapshotId(schemaSnapshotId));
        TableScanner latest = table.openScanner(ScanRequest.ALL_ROWS);
        ChangelogReader changes =
            table.openChangelogReader(
                ChangelogRequest.startAfter(table.createPosition(base.getSnapshotId()))
                    .withEndSnapshotId(latest.getSnapshotId()))) {
      if (table.describeTable(latest.getSnapshotId()).schemaSnapshotId() != schemaSnapshotId) {
        throw new FoldlakeException(
            ErrorCode.SCHEMA_CHANGED,
            "table=%s was altered while its verification began".formatted(table.getName()));
      }
      runConcurrently(
          () -> base.readBatchesInParallel(folded::addBatch),
          () -> latest.readBatchesInParallel(scanned::addBatch),
          () -> serverResult.set(table.verifyTable(null, null)),
          () -> {
            for (ChangelogBatch batch = changes.readBatch();
                batch != null;
                batch = changes.readBatch()) {
              folded.addBatch(batch.rows());
              changeCount.addAndGet(batch.rows().getRowCount());
            }
          });
      VerificationResult files = requireNonNull(serverResult.get());
      List<String> violations = new ArrayList<>(files.violations());
      if (files.snapshotId() == latest.getSnapshotId()
          && files.rowCount() != scanned.getRowCount()) {
        violations.add(
            "snapshot_id=%d has row_count=%d, but its scan has %s"
                .formatted(files.snapshotId(), files.rowCount(), scanned));
      }
      if (!folded.matchesDigest(scanned)) {
        violations.add(
            "snapshot_id=%d plus the changelog has %s, but snapshot_id=%d has %s"
                .formatted(base.getSnapshotId(), folded, latest.getSnapshotId(), scanned));
      }
      table.listTags().forEach(tag -> violations.addAll(verifyTag(tag)));
      return new Report(
          table.getName(),
          violations.isEmpty(),
          base.getSnapshotId(),
          latest.getSnapshotId(),
          scanned.getRowCount(),
          changeCount.get(),
          violations);
    }
  }

  private List<String> verifyTag(TagDescription tag) {
    List<String> violations;
    try {
      violations = table.verifyTable(tag.snapshotId(), null).violations();
    } catch (FoldlakeException e) {
      violations =
          switch (e.getCode()) {
            case DATA_UNAVAILABLE -> List.of(e.getDetail());
            // The tag was deleted meanwhile.
            case SNAPSHOT_EXPIRED -> List.of();
            default -> throw e;
          };
    }
    return violations.stream().map(violation -> "tag=" + tag.tag() + ": " + violation).toList();
  }

  private static void runConcurrently(Runnable... tasks) {
    ConcurrentTasks.runTasks(
        tasks.length, Stream.of(tasks).map(task -> Executors.callable(task, true)).toList());
  }
}
