package io.foldlake.coordinator;

import static java.util.Objects.requireNonNull;

import io.foldlake.coordinator.state.Command;
import io.foldlake.coordinator.state.Limits;
import io.foldlake.coordinator.state.Outcome;
import io.foldlake.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Combines the head updates that a node makes during one write into the next log entry. An update
 * belongs to one batch, which is repeated as a whole under one request id. Thread-safe.
 */
final class HeadUpdateBatcher {
  private final Function<Command, Outcome> submitCommand;
  private CompletableFuture<?> latestWrite = CompletableFuture.completedFuture(null);
  private @Nullable Batch openBatch;

  private static final class Batch {
    final List<Command.UpdateHead> updates = new ArrayList<>();
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  }

  HeadUpdateBatcher(Function<Command, Outcome> submitCommand) {
    this.submitCommand = submitCommand;
  }

  /** Blocks, and returns the table after {@code update}. The first caller of a batch sends it. */
  TableState updateHead(Command.UpdateHead update) {
    Limits.checkCommand(update);
    Batch batch;
    int index;
    CompletableFuture<?> predecessor;
    synchronized (this) {
      if (openBatch == null || openBatch.updates.size() == Limits.MAX_HEAD_UPDATE_COUNT) {
        openBatch = new Batch();
      }
      batch = openBatch;
      index = batch.updates.size();
      batch.updates.add(update);
      predecessor = latestWrite;
    }
    if (index == 0) {
      predecessor.handle((_, _) -> true).join();
      writeBatch(batch);
    }
    List<Outcome> outcomes = requireNonNull(Futures.join(batch.outcome).updateOutcomes());
    return requireNonNull(outcomes.get(index).requireSuccess().table());
  }

  private void writeBatch(Batch batch) {
    synchronized (this) {
      if (batch.equals(openBatch)) {
        openBatch = null;
      }
      latestWrite = batch.outcome;
    }
    try {
      batch.outcome.complete(submitCommand.apply(new Command.UpdateHeads(batch.updates)));
    } catch (RuntimeException | Error e) {
      batch.outcome.completeExceptionally(e);
    }
  }
}
