package io.foldlake.coordinator.raft;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.ReplicatedLog;
import io.foldlake.coordinator.raft.RaftProtocol.LogPosition;
import io.foldlake.coordinator.raft.RaftProtocol.RaftMessage;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.Timestamp;

/** Sends Ratis's requests over the node-to-node transport. Methods block Ratis's own threads. */
final class TransportRpc implements RaftServerRpc, ServerFactory {
  /** Longer than the election timeout, so that followers replace a leader that cannot hear them. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(150);

  private static final Duration INACTIVITY_TIMEOUT = Duration.ofSeconds(3);

  /** {@code acceptedAt} is the start of the term, or when the follower last accepted an append. */
  private record Follower(
      LeaderState leader, FollowerInfo info, AtomicReference<Timestamp> acceptedAt) {}

  private final Transport transport;
  private final MemberDirectory directory;
  private final RecoveryGate gate;
  private final LogHealth health;
  private volatile long resignedTerm;
  private volatile Timestamp candidacyStart = Timestamp.currentTime();
  private final Map<String, Follower> followers = new ConcurrentHashMap<>();

  TransportRpc(
      Transport transport, MemberDirectory directory, RecoveryGate gate, LogHealth health) {
    this.transport = transport;
    this.directory = directory;
    this.gate = gate;
    this.health = health;
  }

  /** Keeps the member from succeeding itself in {@code term}, unless no other member does. */
  void deferCandidacy(long term, long durationMillis) {
    resignedTerm = term;
    candidacyStart = Timestamp.currentTime().addTimeMs(durationMillis);
  }

  /** On a leader, returns false for a member that has recently accepted no entry or heartbeat. */
  boolean isFollowerActive(String address) {
    Follower follower = followers.get(address);
    return follower == null
        || requireNonNull(follower.acceptedAt().get()).elapsedTimeMs()
            < INACTIVITY_TIMEOUT.toMillis();
  }

  /** On a leader, returns the eligible follower with the longest log, or the latest answer. */
  Optional<String> findSuccessor(Predicate<String> isEligible) {
    return followers.entrySet().stream()
        .filter(entry -> isEligible.test(entry.getKey()) && isFollowerActive(entry.getKey()))
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparingLong((Follower follower) -> follower.info().getMatchIndex())
                    .thenComparing(follower -> requireNonNull(follower.acceptedAt().get()))))
        .map(Map.Entry::getKey);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (request.getCandidateLastEntry().getTerm() <= resignedTerm
        && candidacyStart.elapsedTimeMs() < 0) {
      throw new IOException(
          "The member leaves the election after term=%d to others".formatted(resignedTerm));
    }
    try {
      gate.checkVote(
          transport.getLocalAddress(),
          request.getCandidateTerm(),
          getLastEntry(request),
          request.getPreVote());
    } catch (FoldlakeException e) {
      throw new IOException(e);
    }
    // The candidate counts its own vote.
    directory.syncRaftFiles();
    byte[] reply =
        callPeer(RaftProtocol.REQUEST_VOTE, request.getServerRequest(), request, () -> {});
    // Ratis discards the vote of a member with an empty log. The gate has already vetted that vote.
    return RequestVoteReplyProto.parseFrom(reply).toBuilder().clearLastEntry().build();
  }

  static LogPosition getLastEntry(RequestVoteRequestProto request) {
    return LogPosition.createPosition(
        request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    String address = getReceiver(request.getServerRequest());
    Follower receiver = requireNonNull(followers.get(address));
    FollowerInfo follower = receiver.info();
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            callPeer(
                RaftProtocol.APPEND_ENTRIES,
                request.getServerRequest(),
                request,
                () -> checkLiveness(address, follower, request.getLeaderTerm())));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      throw reportFollowerTerm(address, reply.getTerm());
    }
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      receiver.acceptedAt().set(Timestamp.currentTime());
    }
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= follower.getMatchIndex()) {
      // The follower has lost entries. Ratis never resends below its match index, which this
      // resets.
      follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
    return reply;
  }

  /** Keeps Ratis's leader from stepping down while its followers merely wait for their disks. */
  private void checkLiveness(String address, FollowerInfo follower, long term) {
    var _ =
        transport
            .call(address, ReplicatedLog.REPORT_TERM, new Empty(), LIVENESS_INTERVAL)
            .thenAccept(report -> {
              if (report.term() <= term) {
                follower.updateLastRpcResponseTime();
              }
            });
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    InstallSnapshotReplyProto reply =
        InstallSnapshotReplyProto.parseFrom(
            callPeer(RaftProtocol.INSTALL_SNAPSHOT, request.getServerRequest(), request, () -> {}));
    if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
      throw reportFollowerTerm(getReceiver(request.getServerRequest()), reply.getTerm());
    }
    return reply;
  }

  /**
   * Asks the leader to step down, and returns the failure that replaces the reply. Given the reply,
   * Ratis's appender would wait for the server's monitor, which a leader that is already stepping
   * down holds for 5 seconds while it waits for the appender.
   */
  private IOException reportFollowerTerm(String address, long term) {
    Follower follower = requireNonNull(followers.get(address));
    IOException failure =
        new IOException("The member at address=%s is in term=%d".formatted(address, term));
    try {
      follower.leader().onFollowerTerm(follower.info(), term);
    } catch (IllegalStateException e) {
      // The leader's term has already ended.
      failure.addSuppressed(e);
    }
    return failure;
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        callPeer(RaftProtocol.START_ELECTION, request.getServerRequest(), request, () -> {}));
  }

  private static String getReceiver(RaftRpcRequestProto header) {
    return RatisServer.getAddress(RaftPeerId.valueOf(header.getReplyId()));
  }

  private byte[] callPeer(
      RpcMethod<RaftMessage, RaftMessage> method,
      RaftRpcRequestProto header,
      MessageLite request,
      Runnable handleDelay)
      throws IOException {
    String address = getReceiver(header);
    if (!health.canLead()) {
      // Without this member's heartbeats, the others elect a leader.
      throw new IOException("The member's log has failed or is stalled");
    }
    try {
      CompletableFuture<RaftMessage> reply =
          transport.call(
              address,
              method,
              new RaftMessage(gate.requireClusterId(null), request.toByteArray()),
              REQUEST_TIMEOUT);
      while (true) {
        try {
          byte[] content = reply.get(LIVENESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS).content();
          // A reply can make Ratis store a new term.
          directory.checkClusterId();
          return content;
        } catch (TimeoutException e) {
          handleDelay.run();
        }
      }
    } catch (ExecutionException | FoldlakeException | CancellationException e) {
      throw new IOException(
          "%s to address=%s failed: %s".formatted(method.name(), address, e.getMessage()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "%s to address=%s was interrupted".formatted(method.name(), address));
    }
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    followers.put(
        RatisServer.getAddress(follower.getId()),
        new Follower(state, follower, new AtomicReference<>(Timestamp.currentTime())));
    return ServerFactory.super.newLogAppender(server, state, follower);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  /** Ratis only displays this address; peers are reached by their ids. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("transport", 0);
  }

  // The transport opens, repairs and closes its connections itself.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception failure, boolean shouldReconnect) {}

  @Override
  public void close() {}
}
