package io.foldlake.server.committer;

import io.foldlake.runtime.Scheduler;
import io.foldlake.server.protocol.CommitterProtocol;
import io.foldlake.server.protocol.RoutingHints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's connection to one committer. It outlives the committer until its outcomes are
 * delivered. Thread-safe.
 */
final class GatewaySession {
  private final Scheduler scheduler;
  private final GatewaySessions sessions;
  private final CommitSequencer sequencer;
  private final String gatewayNodeId;
  private final List<CommitterProtocol.CommitOutcome> outcomes = new ArrayList<>();

  /**
   * By stage id, the commits whose outcome the gateway can have lacked when it built a submission
   * that is yet to arrive. It sends no successor of a commit that it knows to have failed.
   */
  private final Map<Long, PendingCommit> recentCommits = new HashMap<>();

  private final List<Long> deliveredStageIds = new ArrayList<>();
  private long firstOutcomeNumber;
  private long nextSubmitNumber;
  private long takenCommitCount;
  private long lastPollNanos;
  private volatile int readerCount;
  private boolean isClosed;
  private @Nullable HeldPoll heldPoll;

  private record HeldPoll(
      CommitterProtocol.PollRequest request,
      CompletableFuture<CommitterProtocol.PollResponse> response,
      Runnable cancelTimer) {}

  GatewaySession(
      Scheduler scheduler,
      GatewaySessions sessions,
      CommitSequencer sequencer,
      String gatewayNodeId) {
    this.scheduler = scheduler;
    this.sessions = sessions;
    this.sequencer = sequencer;
    this.gatewayNodeId = gatewayNodeId;
    lastPollNanos = scheduler.getNanoTime();
  }

  int getReaderCount() {
    return readerCount;
  }

  /** Stops the reports of heads to a gateway that has left. */
  void detachSession() {
    sessions.removeSession(this);
  }

  /** Queues the commits, unless the request is a repetition. */
  CommitterProtocol.SubmitResponse submitCommits(CommitterProtocol.SubmitRequest request) {
    List<PendingCommit> commits = new ArrayList<>();
    synchronized (this) {
      if (request.submitNumber() != nextSubmitNumber) {
        return new CommitterProtocol.SubmitResponse(0);
      }
      nextSubmitNumber++;
      takenCommitCount += request.commits().size();
      for (CommitterProtocol.CommitDescriptor descriptor : request.commits()) {
        CommitterProtocol.CommitOrigin origin = descriptor.origin();
        var commit =
            new PendingCommit(
                gatewayNodeId,
                this::addOutcome,
                descriptor,
                origin == null ? null : recentCommits.get(origin.previousStageId()));
        recentCommits.put(descriptor.stageId(), commit);
        commits.add(commit);
      }
      deliveredStageIds.forEach(recentCommits::remove);
      deliveredStageIds.clear();
    }
    return new CommitterProtocol.SubmitResponse(sequencer.enqueueCommits(commits));
  }

  CompletableFuture<CommitterProtocol.PollResponse> pollOutcomes(
      CommitterProtocol.PollRequest request) {
    CompletableFuture<CommitterProtocol.PollResponse> response = new CompletableFuture<>();
    // A repeated or late poll is answered separately, so that it cannot displace the current one.
    Runnable cancelTimer =
        scheduler.schedule(
            CommitterProtocol.POLL_HOLD_TIME, () -> response.complete(buildResponse(request)));
    synchronized (this) {
      lastPollNanos = scheduler.getNanoTime();
      readerCount = request.readerCount();
      if (request.outcomeCount() > firstOutcomeNumber) {
        var delivered = outcomes.subList(0, (int) (request.outcomeCount() - firstOutcomeNumber));
        delivered.forEach(outcome -> deliveredStageIds.add(outcome.stageId()));
        delivered.clear();
        firstOutcomeNumber = request.outcomeCount();
      }
      if (heldPoll == null
          || heldPoll.response().isDone()
          || request.snapshotId() > heldPoll.request().snapshotId()
          || request.outcomeCount() > heldPoll.request().outcomeCount()) {
        heldPoll = new HeldPoll(request, response, cancelTimer);
      }
    }
    answerPoll();
    return response;
  }

  private synchronized void addOutcome(CommitterProtocol.CommitOutcome outcome) {
    outcomes.add(outcome);
  }

  /** Marks the end of the outcomes. */
  void closeSession() {
    synchronized (this) {
      isClosed = true;
    }
    answerPoll();
  }

  /** Answers the held poll if there is anything that the gateway does not have. */
  void answerPoll() {
    HeldPoll poll;
    synchronized (this) {
      poll = heldPoll;
      GatewaySessions.PublishedHead head = sessions.getHead();
      if (poll == null
          || (outcomes.isEmpty()
              && !isClosed
              && head.snapshotId() <= poll.request().snapshotId()
              && head.snapshotId() <= poll.request().versionsSnapshotId()
              && head.assignmentVersion() == poll.request().assignmentVersion())) {
        return;
      }
      heldPoll = null;
    }
    poll.cancelTimer().run();
    poll.response().complete(buildResponse(poll.request()));
  }

  private synchronized CommitterProtocol.PollResponse buildResponse(
      CommitterProtocol.PollRequest request) {
    GatewaySessions.PublishedHead head = sessions.getHead();
    return new CommitterProtocol.PollResponse(
        request.outcomeCount() == firstOutcomeNumber ? List.copyOf(outcomes) : List.of(),
        head.snapshotId(),
        head.manifestName(),
        sessions.listChangesAfter(request.snapshotId()),
        head.snapshotId() > request.versionsSnapshotId() ? head.versions() : null,
        head.assignmentVersion(),
        head.assignmentVersion() == request.assignmentVersion() ? List.of() : head.bucketOwners(),
        head.assignmentVersion() == request.assignmentVersion() ? RoutingHints.NONE : head.hints(),
        isClosed,
        takenCommitCount);
  }

  synchronized long getLastPollNanos() {
    return lastPollNanos;
  }
}
