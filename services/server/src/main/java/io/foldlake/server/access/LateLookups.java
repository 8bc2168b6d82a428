package io.foldlake.server.access;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import io.foldlake.server.access.LookupBatcher.Request;
import io.foldlake.server.access.LookupRouter.FoundRows;
import io.foldlake.server.access.LookupRouter.StartedLookup;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Replies to the requests of a batch without waiting for owners that they do not need. Among dozens
 * of owners, one is nearly always in a collection pause or busy. Thread-safe. See
 * journal/overload.md.
 */
final class LateLookups {
  /** Owners that answer within this time share one wake-up of the batch's thread. */
  private static final Duration COLLECTION_TIMEOUT = Duration.ofMillis(8);

  /** With more batches waiting for late owners, the next one holds up its own task. */
  private static final int MAX_TASK_COUNT = 64;

  /** A request whose keys are {@code [fromKey, toKey)} of its batch. */
  private record Member(Request request, int fromKey, int toKey) {}

  /** The members that {@code found} answers, and those that still wait for an owner. */
  record Replies(StartedLookup lookup, FoundRows found, List<Member> answered, List<Member> late) {}

  private final Scheduler scheduler;
  private final SnapshotResolver resolver;
  private final LookupRouter router;
  private final Consumer<Request> retry;
  private final Semaphore taskPermits = new Semaphore(MAX_TASK_COUNT);

  /** {@code retry} repeats a request whose batch was too large. */
  LateLookups(
      Scheduler scheduler,
      SnapshotResolver resolver,
      LookupRouter router,
      Consumer<Request> retry) {
    this.retry = retry;
    this.scheduler = scheduler;
    this.resolver = resolver;
    this.router = router;
  }

  /** Waits for all owners, or only briefly if {@code allowsLateReplies}. */
  Replies collectReplies(StartedLookup lookup, List<Request> batch, boolean allowsLateReplies) {
    List<Member> members = new ArrayList<>(batch.size());
    int fromKey = 0;
    for (Request request : batch) {
      members.add(new Member(request, fromKey, fromKey + request.keyRows().rowCount()));
      fromKey = members.getLast().toKey;
    }
    return !allowsLateReplies
            || lookup.calls().size() == 1
            || scheduler.await(
                CompletableFuture.allOf(lookup.listPendingResponses()), COLLECTION_TIMEOUT)
        ? new Replies(lookup, readRows(lookup), members, List.of())
        : takeAnswers(lookup, members);
  }

  /** Completes the answered requests now, and the late ones as their owners answer. */
  void sendReplies(Replies replies) {
    completeRequests(replies);
    if (replies.late.isEmpty()) {
      return;
    }
    if (!taskPermits.tryAcquire()) {
      awaitLateReplies(replies);
      return;
    }
    scheduler.execute(
        WorkClass.INTERACTIVE,
        () -> {
          try {
            awaitLateReplies(replies);
          } finally {
            taskPermits.release();
          }
        });
  }

  private void awaitLateReplies(Replies first) {
    try {
      for (Replies replies = first; !replies.late.isEmpty(); completeRequests(replies)) {
        scheduler.await(
            CompletableFuture.allOf(replies.lookup.listPendingResponses()), COLLECTION_TIMEOUT);
        CompletableFuture<?>[] responses = replies.lookup.listPendingResponses();
        if (responses.length > 0 && !hasAnswers(replies)) {
          router.awaitResponses(replies.lookup, CompletableFuture.anyOf(responses));
        }
        replies = takeAnswers(replies.lookup, replies.late);
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      boolean exceedsLimit =
          e instanceof FoldlakeException error && error.getCode() == ErrorCode.LIMIT_EXCEEDED;
      for (Member member : first.late) {
        if (exceedsLimit
            && member.toKey - member.fromKey < first.lookup.keyCount()
            && !member.request.response().isDone()) {
          // The limit is that of one request, and the others can be another client's.
          retry.accept(member.request.withIsolation());
        } else {
          member.request.response().completeExceptionally(e);
        }
      }
    }
  }

  private static boolean hasAnswers(Replies replies) {
    BitSet pendingKeys = replies.lookup.findPendingKeys();
    return replies.late.stream().anyMatch(member -> isAnswered(member, pendingKeys));
  }

  private static boolean isAnswered(Member member, BitSet pendingKeys) {
    int pendingKey = pendingKeys.nextSetBit(member.fromKey);
    return pendingKey < 0 || pendingKey >= member.toKey;
  }

  private Replies takeAnswers(StartedLookup lookup, List<Member> members) {
    BitSet pendingKeys = lookup.findPendingKeys();
    BitSet answeredKeys = new BitSet();
    List<Member> answered = new ArrayList<>();
    List<Member> late = new ArrayList<>();
    for (Member member : members) {
      if (isAnswered(member, pendingKeys)) {
        answered.add(member);
        answeredKeys.set(member.fromKey, member.toKey);
      } else {
        late.add(member);
      }
    }
    // A request without keys takes the columns of its empty result from any call.
    return answered.stream().anyMatch(member -> member.fromKey == member.toKey)
        ? new Replies(lookup, readRows(lookup), members, List.of())
        : new Replies(lookup, readRows(lookup.selectCalls(answeredKeys)), answered, late);
  }

  private FoundRows readRows(StartedLookup lookup) {
    return resolver.readSnapshotFiles(
        lookup.snapshot().getSnapshotId(), () -> router.awaitRows(lookup));
  }

  private static void completeRequests(Replies replies) {
    for (Member member : replies.answered) {
      member
          .request
          .response()
          .complete(
              new TableHandle.LookupResponse(
                  replies.found.snapshot().getSnapshotId(),
                  replies.found.snapshot().definition().schema(),
                  replies.found.selectKeys(member.fromKey, member.toKey - member.fromKey)));
    }
  }
}
