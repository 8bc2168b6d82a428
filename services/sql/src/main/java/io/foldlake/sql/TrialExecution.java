package io.foldlake.sql;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * An execution that {@link QueryAdmission} can preempt. It withholds its result until it is
 * confirmed, since the next execution can return rows in another order.
 */
final class TrialExecution {
  private static final int MAX_WITHHELD_BYTES = 4 << 20;

  private record Batch(ProcessMessage.Bytes header, ProcessMessage.Bytes body) {}

  /** True for a confirmation and false for a preemption, whichever is first. */
  private final CompletableFuture<Boolean> decision = new CompletableFuture<>();

  private final List<Batch> withheldBatches = new ArrayList<>();
  private long withheldBytes;

  /** Returns false if the execution was preempted. */
  boolean confirmExecution() {
    decision.complete(true);
    return decision.join();
  }

  void preemptExecution() {
    decision.complete(false);
  }

  boolean isPreempted() {
    return !decision.getNow(true);
  }

  void runOnPreemption(Runnable action) {
    var _ =
        decision.thenAccept(isConfirmed -> {
          if (!isConfirmed) {
            action.run();
          }
        });
  }

  /** Sends or withholds a batch. Only the query's thread calls this and {@link #flushBatches}. */
  void addBatch(ByteBuffer header, ByteBuffer body, BiConsumer<ByteBuffer, ByteBuffer> sender) {
    withheldBytes += header.remaining() + body.remaining();
    if (withheldBytes > MAX_WITHHELD_BYTES) {
      preemptExecution();
    }
    if (!decision.isDone()) {
      withheldBatches.add(
          new Batch(ProcessMessage.Bytes.copyBytes(header), ProcessMessage.Bytes.copyBytes(body)));
    } else if (!isPreempted()) {
      flushBatches(sender);
      sender.accept(header, body);
    }
  }

  /** Sends the withheld batches of a confirmed execution. */
  void flushBatches(BiConsumer<ByteBuffer, ByteBuffer> sender) {
    withheldBatches.forEach(
        batch -> sender.accept(batch.header().viewBytes(), batch.body().viewBytes()));
    discardBatches();
  }

  /** Also drops the batches of an attempt that {@link MemoryRetries} repeats. */
  void discardBatches() {
    withheldBatches.clear();
    withheldBytes = 0;
  }
}
