package io.foldlake.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.BucketNumbers;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads one snapshot as bucket splits, which different gateways serve concurrently. Every row is
 * delivered once, in no particular order, also when a gateway fails. Not thread-safe.
 */
public final class TableScanner implements AutoCloseable {
  private static final int MAX_OPEN_ATTEMPT_COUNT = 5;

  enum Content {
    ROWS,
    TOTALS,
    DELETED_KEYS
  }

  private final Table table;
  private final ScanRequest request;
  private final Content content;
  private final List<Split> splits = new ArrayList<>();
  private @Nullable Long snapshotId;
  private int nextSplitIndex;

  /** The count among which the splits number their buckets. */
  private int bucketCount;

  TableScanner(Table table, ScanRequest request, Content content) {
    this.content = content;
    this.table = table;
    this.request = request;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        openSplits();
        return;
      } catch (RuntimeException e) {
        close();
        splits.clear();
        // With a short retention, the latest snapshot can expire between the first split and the
        // others.
        boolean isRace =
            request.snapshotId() == null
                && e instanceof FoldlakeException error
                && error.getCode() == ErrorCode.SNAPSHOT_EXPIRED;
        if (!isRace || attemptCount == MAX_OPEN_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void openSplits() {
    snapshotId = table.resolveOptionalPosition(request.snapshot());
    List<String> owners =
        table.getPool().hasSeveralNodes() ? table.getRecentBucketOwners() : List.of();
    // Only the latest snapshot is known to have all buckets of a rescaled table.
    boolean usesCurrentBuckets = snapshotId == null && request.buckets() == null;
    bucketCount = Math.max(table.getBucketCount(), usesCurrentBuckets ? owners.size() : 0);
    List<Integer> buckets =
        request.buckets() != null
            ? request.buckets().stream().distinct().sorted().toList()
            : IntStream.range(0, bucketCount).boxed().toList();
    for (Map.Entry<@Nullable Gateway, List<Integer>> group :
        groupBuckets(buckets, BucketNumbers.convertOwners(owners, bucketCount)).entrySet()) {
      List<Integer> members = group.getValue();
      int splitCount =
          Math.max(
              1,
              Math.min(
                  members.size(),
                  Math.round((float) request.parallelism() * members.size() / buckets.size())));
      for (int index = 0; index < splitCount; index++) {
        openSplit(
            members.subList(
                index * members.size() / splitCount, (index + 1) * members.size() / splitCount),
            group.getKey());
      }
    }
    for (Split split : splits) {
      var unused = split.stream.awaitSchema();
    }
    table.checkFilters(
        request.filters(), Objects.requireNonNullElse(request.schemaSnapshotId(), getSnapshotId()));
  }

  /**
   * Groups buckets by the gateway on their owner, which has their recent rows in memory and usually
   * their files on disk. The key null stands for any gateway.
   */
  private Map<@Nullable Gateway, List<Integer>> groupBuckets(
      List<Integer> buckets, List<String> owners) {
    Map<@Nullable Gateway, List<Integer>> groups = new LinkedHashMap<>();
    if (owners.isEmpty()
        || buckets.isEmpty()
        || buckets.get(0) < 0
        || buckets.get(buckets.size() - 1) >= owners.size()) {
      groups.put(null, buckets);
      return groups;
    }
    Map<String, Optional<Gateway>> gateways = new HashMap<>();
    for (int bucket : buckets) {
      Optional<Gateway> gateway =
          gateways.computeIfAbsent(
              owners.get(bucket),
              nodeId -> Optional.ofNullable(table.getPool().findNodeGateway(nodeId)));
      groups.computeIfAbsent(gateway.orElse(null), unused -> new ArrayList<>()).add(bucket);
    }
    return groups;
  }

  private void openSplit(List<Integer> buckets, @Nullable Gateway gateway) {
    Split split = new Split(buckets);
    splits.add(split);
    split.stream.startAttempt(gateway != null ? gateway : table.getPool().selectGateway(null));
    if (snapshotId == null) {
      snapshotId =
          Long.parseLong(
              requireNonNull(split.stream.awaitSchema().getCustomMetadata().get("snapshot_id")));
    }
  }

  public long getSnapshotId() {
    return requireNonNull(snapshotId);
  }

  public Schema getSchema() {
    return splits.get(0).stream.awaitSchema();
  }

  /**
   * Returns the next batch, which is valid until the next call, or null at the end. Decodes on the
   * calling thread.
   */
  public @Nullable VectorSchemaRoot readBatch() {
    for (int index = 0; index < splits.size(); index++) {
      nextSplitIndex = (nextSplitIndex + 1) % splits.size();
      VectorSchemaRoot rows = splits.get(nextSplitIndex).readBatch();
      if (rows != null) {
        return rows;
      }
    }
    return null;
  }

  /**
   * Reads the remaining rows with {@link ScanRequest#parallelism} threads. The handler is called
   * concurrently, and a batch is valid until its call returns. The first exception stops every
   * split and is rethrown.
   */
  public void readBatchesInParallel(Consumer<VectorSchemaRoot> handler) {
    AtomicReference<@Nullable Throwable> firstError = new AtomicReference<>();
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    // A split is in the queue while no thread reads it. Taking turns keeps every gateway busy.
    Queue<Split> idleSplits = new ConcurrentLinkedQueue<>(splits);
    for (int index = 0; index < Math.min(request.parallelism(), splits.size()); index++) {
      tasks.add(
          CompletableFuture.runAsync(
              () -> {
                try {
                  for (Split split = idleSplits.poll(); split != null; split = idleSplits.poll()) {
                    VectorSchemaRoot rows = split.readBatch();
                    if (rows != null) {
                      handler.accept(rows);
                      idleSplits.add(split);
                    }
                  }
                } catch (RuntimeException | Error e) {
                  firstError.compareAndSet(null, e);
                  cancelSplits();
                }
              },
              task -> new Thread(task, "foldlake-scan").start()));
    }
    CompletableFuture<Void> completion =
        CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
    try {
      var unused = UnaryCall.awaitResult(completion.thenApply(ignored -> true));
    } catch (CancellationException e) {
      cancelSplits();
      completion.join();
      throw e;
    }
    if (firstError.get() instanceof RuntimeException exception) {
      throw exception;
    }
    if (firstError.get() instanceof Error error) {
      throw error;
    }
  }

  private void cancelSplits() {
    splits.forEach(split -> split.stream.cancelStream());
  }

  @Override
  public void close() {
    splits.forEach(split -> {
      split.stream.close();
      split.loader.close();
    });
  }

  private final class Split {
    final List<Integer> remainingBuckets;
    final ResumableStream stream;
    final BatchLoader loader = new BatchLoader(table.getAllocator());

    /** Stays for the next call if it cannot be decoded, as when memory is exhausted. */
    @Nullable ReceivedBatch nextBatch;

    Split(List<Integer> buckets) {
      remainingBuckets = new ArrayList<>(buckets);
      stream = new ResumableStream(table.getPool(), 1, false, this::encodeTicket);
    }

    private byte[] encodeTicket(Gateway gateway) {
      return table.encodeRequest(
          "op",
          "scan",
          // Between machines, sending a byte costs more than compressing it; see
          // journal/scan-path.md.
          "compressed",
          gateway.isLoopback() ? null : true,
          "ordered",
          true,
          "totals",
          content == Content.TOTALS ? true : null,
          "deleted_keys",
          content == Content.DELETED_KEYS ? true : null,
          "snapshot_id",
          snapshotId,
          "schema_snapshot_id",
          request.schemaSnapshotId(),
          "columns",
          request.columns(),
          "filter",
          request.filters().isEmpty()
              ? null
              : request.filters().stream().map(Filter::encodeFilter).toList(),
          "bucket_count",
          bucketCount == table.getBucketCount() ? null : bucketCount,
          "buckets",
          remainingBuckets);
    }

    @Nullable VectorSchemaRoot readBatch() {
      while (nextBatch == null && !remainingBuckets.isEmpty()) {
        ReceivedBatch batch = stream.receiveBatch(Long.MAX_VALUE);
        if (batch == null) {
          return null;
        }
        JsonNode metadata = batch.message().metadata();
        if (metadata.has("end_of_bucket")) {
          stream.completeSection();
          remainingBuckets.remove(Integer.valueOf(metadata.get("end_of_bucket").asInt()));
        }
        nextBatch = batch.hasRows() ? batch : null;
      }
      if (nextBatch == null) {
        return null;
      }
      table.getReadColumns().recordSchema(nextBatch.schema());
      VectorSchemaRoot rows = loader.loadBatch(nextBatch, null);
      nextBatch = null;
      return rows;
    }
  }
}
