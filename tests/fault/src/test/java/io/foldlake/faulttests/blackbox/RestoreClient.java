package io.foldlake.faulttests.blackbox;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.client.ClientOptions;
import io.foldlake.client.TagDescription;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Tags a snapshot, scans it once it is past retention, and restores the table to it while the
 * writers run. The base is tagged too, so that a restore can be repeated until it has a reply.
 */
final class RestoreClient {
  private static final String NAME = "restore";
  private static final int TIMEOUT_SECONDS = 10;

  private final ClientContext context;
  private final SplittableRandom random;
  private int tagCount;

  RestoreClient(ClientContext context) {
    this.context = context;
    this.random = context.createRandom(NAME);
  }

  void restoreTable() {
    for (TagDescription tag : context.table.listTags()) {
      context.table.deleteTag(tag.tag());
    }
    long targetSnapshotId = tagLatestSnapshot();
    while (context.table.describeTable().earliestSnapshotId() <= targetSnapshotId) {
      if (context.isStopping()) {
        return;
      }
      ClientContext.sleepMillis(200);
    }
    new SnapshotClients(context, NAME).scanRows(targetSnapshotId, Traffic.AMOUNT_BOUND, false);
    long baseSnapshotId = tagLatestSnapshot();
    Map<String, Object> request =
        Map.of(
            "table",
            context.table.getName(),
            "snapshot_id",
            targetSnapshotId,
            "base_snapshot_id",
            baseSnapshotId,
            "writer_id",
            NAME + "-" + tagCount);
    // The second request is a duplicate, which must get the first one's snapshot.
    for (int count = 0; count < 2; count++) {
      long snapshotId = sendUntilAnswered(request).required("snapshot_id").asLong();
      context.history.recordEvent(
          new Event.Restored(
              context.history.getTimeMicros(), snapshotId, targetSnapshotId, baseSnapshotId));
    }
  }

  private JsonNode sendUntilAnswered(Map<String, Object> request) {
    List<String> endpoints = context.options.endpoints;
    AtomicReference<JsonNode> reply = new AtomicReference<>();
    while (!context.isAborted()) {
      StockActions gateway =
          new StockActions(
              ClientOptions.forEndpoints(endpoints).credentials(),
              endpoints.get(random.nextInt(endpoints.size())),
              context.allocator,
              TIMEOUT_SECONDS);
      if (context.tryOperation(
          NAME, () -> reply.set(gateway.runAction("restore_table", request)))) {
        return requireNonNull(reply.get());
      }
    }
    throw new IllegalStateException("the workload was aborted during request=" + request);
  }

  private long tagLatestSnapshot() {
    while (true) {
      long snapshotId = context.table.describeTable().snapshotId();
      try {
        context.table.createTag("tag-" + ++tagCount, snapshotId);
        return snapshotId;
      } catch (FoldlakeException e) {
        // An outage between the two calls can outlast the retention.
        if (e.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
          throw e;
        }
      }
    }
  }
}
