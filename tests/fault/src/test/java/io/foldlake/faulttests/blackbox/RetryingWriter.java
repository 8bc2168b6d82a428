package io.foldlake.faulttests.blackbox;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.CommitResult;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.client.WriterDescription;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Pipelines commits through the Java client. A crashing writer drops its connections with commits
 * in flight, and then replays from an earlier sequence, like a process restarted from a checkpoint.
 */
final class RetryingWriter {
  private static final int MAX_IN_FLIGHT_COUNT = 56;

  /** With the commits in flight, this stays within the 64 that the table remembers. */
  private static final int MAX_REPLAY_COUNT = 7;

  private final ClientContext context;
  private final int writerIndex;
  private final boolean isCrashing;
  private final String writerId;
  private final SplittableRandom random;
  private final Pacer pacer;
  private final AtomicLong acknowledgedSequence = new AtomicLong();
  private long sentSequence;

  RetryingWriter(ClientContext context, int writerIndex, double rateShare, boolean isCrashing) {
    this.context = context;
    this.writerIndex = writerIndex;
    this.isCrashing = isCrashing;
    this.writerId = "writer-" + writerIndex;
    this.random = context.createRandom(writerId);
    this.pacer = new Pacer(context, rateShare);
  }

  /** Commits until the traffic stops and every commit that was sent is acknowledged. */
  void runWriter() {
    while (!context.isAborted()
        && (!context.isStopping() || acknowledgedSequence.get() < sentSequence)) {
      context.tryOperation(writerId, this::runSession);
    }
  }

  /** Commits {@code commitCount} commits without pauses. */
  void preloadTable(int commitCount) {
    try (TableWriter writer = context.table.openWriter(writerId, 1)) {
      for (int sequence = 1; sequence <= commitCount; sequence++) {
        submitCommit(writer, sequence).join();
      }
    }
  }

  /** Records the last published commit. Any thread can call this. */
  void describeWriter() {
    long startMicros = context.history.getTimeMicros();
    WriterDescription description = context.table.describeWriter(writerId);
    context.history.recordEvent(
        new Event.WriterDescribed(
            startMicros,
            context.history.getTimeMicros(),
            description.snapshotId(),
            Traffic.createCommitId(writerIndex, description.sequence()),
            description.sourcePosition()));
  }

  private void runSession() {
    try (FoldlakeClient client =
        FoldlakeClient.connectTo(ClientOptions.forEndpoints(context.options.endpoints))) {
      long sequence =
          Math.max(0, acknowledgedSequence.get() - random.nextInt(MAX_REPLAY_COUNT + 1));
      long crashSequence = isCrashing ? sentSequence + 1 + random.nextInt(100) : Long.MAX_VALUE;
      Table table = client.openTable(context.table.getName());
      int columnNumber = SchemaClient.getLastColumnNumber(table.getSchema());
      TableWriter writer = table.openWriter(writerId, sequence + 1);
      Deque<CompletableFuture<CommitResult>> inFlight = new ArrayDeque<>();
      while (!context.isStopping() || sequence < sentSequence) {
        if (sequence >= sentSequence) {
          pacer.awaitCommitTime();
        }
        sequence++;
        context.history.recordEvent(
            new Event.ColumnOmitted(Traffic.createCommitId(writerIndex, sequence), columnNumber));
        inFlight.add(submitCommit(writer, sequence));
        if (sequence >= crashSequence) {
          ClientContext.sleepMillis(random.nextInt(20));
          return;
        }
        while (inFlight.size() >= MAX_IN_FLIGHT_COUNT
            || (!inFlight.isEmpty() && inFlight.element().isDone())) {
          awaitResult(inFlight.remove());
        }
      }
      inFlight.forEach(RetryingWriter::awaitResult);
      writer.close();
    }
  }

  private static void awaitResult(CompletableFuture<CommitResult> result) {
    try {
      result.get();
    } catch (InterruptedException | ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private CompletableFuture<CommitResult> submitCommit(TableWriter writer, long sequence) {
    long commitId = Traffic.createCommitId(writerIndex, sequence);
    sentSequence = Math.max(sentSequence, sequence);
    try (VectorSchemaRoot rows =
        ArrowRows.encodeCommit(context.traffic.generateCommit(commitId), context.allocator)) {
      long startMicros = context.history.getTimeMicros();
      String sourcePosition = Traffic.getSourcePosition(commitId);
      return (sourcePosition == null
              ? writer.commitRowsAsync(rows)
              : writer.commitRowsAsync(rows, sourcePosition))
          .whenComplete((result, _) -> {
            if (result != null) {
              context.recordAcknowledgement(
                  commitId, startMicros, result.snapshotId(), result.commitIndex());
              acknowledgedSequence.accumulateAndGet(sequence, Math::max);
            } else {
              context.history.recordEvent(new Event.Unanswered(commitId, startMicros));
            }
          });
    }
  }
}
