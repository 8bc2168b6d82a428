package io.foldlake.server.owner;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ChangeBatch;
import io.foldlake.runtime.Futures;
import io.foldlake.server.LocalTable;
import io.foldlake.server.ServerContext;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.protocol.KeyPosition;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.server.protocol.SizeSample;
import io.foldlake.server.protocol.StagingProtocol;
import io.foldlake.table.TableEngine;
import io.foldlake.table.metadata.BucketDelta;
import io.foldlake.table.metadata.BucketState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Serves prepare requests: it cuts the staged rows into chunks of bounded size, and fetches and
 * prepares them in parallel.
 */
final class Preparer {
  /**
   * The peak heap of a chunk in units of its staged size: the rows, old rows, changelog and encoded
   * files.
   */
  private static final int CHUNK_MEMORY_FACTOR = 6;

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);
  private static final long FETCH_NANOS_PER_BYTE = 500;
  private static final Duration SUSPICION_CHECK_INTERVAL = Duration.ofMillis(50);

  private final ServerContext context;
  private final ServerSettings settings;
  private final ServerCounters counters;
  private final int memoryKibibytes;
  private final Semaphore memory;

  private record Chunk(KeyPosition from, KeyPosition to, long sizeBytes) {}

  /** Ends a prepare whose commits cannot all be fetched. */
  private static final class StageLostException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient OwnerProtocol.PrepareResponse response;

    StageLostException(List<Long> stageIds, boolean isGatewayUnreachable) {
      response =
          new OwnerProtocol.PrepareResponse(List.of(), List.of(), stageIds, isGatewayUnreachable);
    }
  }

  Preparer(ServerContext context, ServerSettings settings, ServerCounters counters) {
    this.context = context;
    this.settings = settings;
    this.counters = counters;
    memoryKibibytes = (int) Math.max(1, settings.prepareBytes() >> 10);
    memory = new Semaphore(memoryKibibytes, true);
  }

  OwnerProtocol.PrepareResponse prepareBuckets(
      LocalTable table, OwnerProtocol.PrepareRequest request) {
    if (!request.stageGroups().isEmpty() && !context.store().hasSpaceForCommits()) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE,
          "the disks that owner="
              + context.getLocalNodeId()
              + " writes to are at the reserve for compaction");
    }
    SortedMap<Integer, BucketState> states = table.bucketStates().resolveStates(request.base());
    TableEngine.PrepareBase base =
        new TableEngine.PrepareBase(
            table.definition(), request.base().snapshotId() + 1, request.epoch(), states);
    TableEngine.PrepareResult result;
    try {
      result = table.engine().finishPrepare(base, prepareChunks(table, request, base));
    } catch (StageLostException e) {
      return e.response;
    }
    result.buckets().forEach(table.bucketStates()::addState);
    List<BucketDelta> deltas =
        result.buckets().stream()
            .map(state ->
                BucketDelta.computeDelta(requireNonNull(states.get(state.bucket())), state))
            .toList();
    return new OwnerProtocol.PrepareResponse(deltas, result.changelogFiles(), List.of(), false);
  }

  private List<TableEngine.PreparedChunk> prepareChunks(
      LocalTable table, OwnerProtocol.PrepareRequest request, TableEngine.PrepareBase base) {
    List<Chunk> chunks = planChunks(request, table.definition().bucketCount());
    List<CompletableFuture<Optional<TableEngine.PreparedChunk>>> results = new ArrayList<>();
    for (Chunk chunk : chunks) {
      if (results.size() > settings.coreCount()) {
        Futures.join(results.get(results.size() - settings.coreCount() - 1));
      }
      Supplier<Optional<TableEngine.PreparedChunk>> task =
          () -> prepareChunk(table, request, base, chunk);
      boolean isLast = results.size() == chunks.size() - 1;
      results.add(
          isLast
              ? CompletableFuture.completedFuture(task.get())
              : context.scheduler().submit(task));
    }
    return results.stream().map(Futures::join).flatMap(Optional::stream).toList();
  }

  private List<Chunk> planChunks(OwnerProtocol.PrepareRequest request, int bucketCount) {
    if (request.stageGroups().isEmpty()) {
      return List.of();
    }
    long totalBytes = request.samples().stream().mapToLong(SizeSample::sizeBytes).sum();
    long chunkCount = Math.max(1, Math.ceilDiv(totalBytes, settings.maxChunkBytes()));
    long targetBytes = Math.ceilDiv(totalBytes, chunkCount);
    List<Chunk> chunks = new ArrayList<>();
    KeyPosition from = KeyPosition.atBucketStart(0);
    long sizeBytes = 0;
    for (SizeSample sample : request.samples()) {
      if (chunkCount > 1
          && sizeBytes > 0
          && sizeBytes + sample.sizeBytes() / 2 > targetBytes
          && KeyPosition.ORDER.compare(from, sample.position()) < 0) {
        chunks.add(new Chunk(from, sample.position(), sizeBytes));
        from = sample.position();
        sizeBytes = 0;
      }
      sizeBytes += sample.sizeBytes();
    }
    chunks.add(new Chunk(from, KeyPosition.atBucketStart(bucketCount), sizeBytes));
    return chunks;
  }

  private Optional<TableEngine.PreparedChunk> prepareChunk(
      LocalTable table,
      OwnerProtocol.PrepareRequest request,
      TableEngine.PrepareBase base,
      Chunk chunk) {
    int permitCount =
        Math.clamp((chunk.sizeBytes() * CHUNK_MEMORY_FACTOR) >> 10, 1, memoryKibibytes);
    memory.acquireUninterruptibly(permitCount);
    try {
      long startNanos = context.scheduler().getNanoTime();
      List<TableEngine.CommitRows> rows = fetchRows(request, chunk);
      counters.addCount("prepare_chunks", 1);
      counters.addCount(
          "prepare_fetch_us", (context.scheduler().getNanoTime() - startNanos) / 1000);
      return rows.isEmpty()
          ? Optional.empty()
          : Optional.of(table.engine().prepareChunk(base, rows));
    } finally {
      memory.release(permitCount);
    }
  }

  private List<TableEngine.CommitRows> fetchRows(
      OwnerProtocol.PrepareRequest request, Chunk chunk) {
    BitSet buckets = new BitSet();
    Arrays.stream(request.base().buckets()).forEach(buckets::set);
    Duration timeout = FETCH_TIMEOUT.plusNanos(chunk.sizeBytes() * FETCH_NANOS_PER_BYTE);
    List<CompletableFuture<StagingProtocol.FetchResponse>> responses =
        request.stageGroups().stream()
            .map(group ->
                context.callNode(
                    group.gatewayNodeId(),
                    StagingProtocol.FETCH,
                    new StagingProtocol.FetchRequest(
                        group.stageIds(), buckets.toLongArray(), chunk.from(), chunk.to()),
                    timeout))
            .toList();
    List<TableEngine.CommitRows> rows = new ArrayList<>();
    for (int index = 0; index < responses.size(); index++) {
      OwnerProtocol.StageGroup group = request.stageGroups().get(index);
      StagingProtocol.FetchResponse response = awaitResponse(group, responses.get(index));
      if (response.rows() != null) {
        int[] commitIndexes = new int[response.rows().rowCount()];
        for (int commit = 0, row = 0;
            commit < response.rowCounts().length;
            row += response.rowCounts()[commit++]) {
          Arrays.fill(
              commitIndexes,
              row,
              row + response.rowCounts()[commit],
              group.commitIndexes()[commit]);
        }
        rows.add(
            new TableEngine.CommitRows(
                new ChangeBatch(response.rows(), BitSet.valueOf(response.deletes())),
                commitIndexes));
      }
    }
    return rows;
  }

  private StagingProtocol.FetchResponse awaitResponse(
      OwnerProtocol.StageGroup group, CompletableFuture<StagingProtocol.FetchResponse> future) {
    boolean isDone;
    do {
      isDone = context.scheduler().await(future, SUSPICION_CHECK_INTERVAL);
    } while (!isDone && !context.isSuspected(group.gatewayNodeId()));
    if (!isDone || future.isCompletedExceptionally()) {
      throw new StageLostException(Arrays.stream(group.stageIds()).boxed().toList(), true);
    }
    StagingProtocol.FetchResponse response = Futures.join(future);
    if (!response.lostStageIds().isEmpty()) {
      throw new StageLostException(response.lostStageIds(), false);
    }
    return response;
  }
}
