package io.foldlake.coordinator.raft;

import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.runtime.WorkClass;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The calls between members of the Raft group. A member is identified by its transport address. */
final class RaftProtocol {
  static final RpcMethod<RaftMessage, RaftMessage> REQUEST_VOTE = createRatisMethod("requestVote");
  static final RpcMethod<RaftMessage, RaftMessage> APPEND_ENTRIES =
      createRatisMethod("appendEntries");
  static final RpcMethod<RaftMessage, RaftMessage> INSTALL_SNAPSHOT =
      createRatisMethod("installSnapshot");
  static final RpcMethod<RaftMessage, RaftMessage> START_ELECTION =
      createRatisMethod("startElection");
  static final RpcMethod<Empty, Empty> PING =
      new RpcMethod<>("raft.ping", Empty.class, Empty.class, WorkClass.CONTROL);
  static final RpcMethod<ReportRequest, Report> REPORT_LOG =
      new RpcMethod<>("raft.reportLog", ReportRequest.class, Report.class);
  static final RpcMethod<JoinRequest, Empty> JOIN_GROUP =
      new RpcMethod<>("raft.joinGroup", JoinRequest.class, Empty.class);

  /** One Ratis request or reply, as Protocol Buffers. */
  record RaftMessage(String clusterId, byte[] content) {}

  /** The reporter durably fences {@code fencedAddresses} before it reads its log. */
  record ReportRequest(@Nullable String clusterId, List<String> fencedAddresses) {}

  record JoinRequest(String clusterId, String address) {}

  enum DiskStatus {
    /** The directory has never belonged to a group, as far as it can tell. */
    NEW,
    /** The member is known to lack entries: it began empty or set a corrupt log aside. */
    INCOMPLETE,
    /** The member has caught up once. The directory can still be an old copy. */
    COMPLETE
  }

  /** Ordered as Raft compares logs. */
  record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, -1);

    static LogPosition createPosition(long term, long index) {
      return term == 0 ? EMPTY : new LogPosition(term, index);
    }

    boolean isBefore(LogPosition other) {
      return compareTo(other) < 0;
    }

    @Override
    public int compareTo(LogPosition other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
  }

  /** {@code previousMembers} is empty except during a membership change, when both lists vote. */
  record Configuration(List<String> members, List<String> previousMembers) {
    SortedSet<String> listAllMembers() {
      SortedSet<String> addresses = new TreeSet<>(members);
      addresses.addAll(previousMembers);
      return addresses;
    }

    boolean hasQuorum(Collection<String> addresses) {
      return hasMajority(members, addresses)
          && (previousMembers.isEmpty() || hasMajority(previousMembers, addresses));
    }

    /** Returns whether every quorum has a member outside {@code addresses}. */
    boolean hasWitnessOutside(Collection<String> addresses) {
      return !hasMajority(members, addresses) && !hasMajority(previousMembers, addresses);
    }

    private static boolean hasMajority(List<String> voters, Collection<String> addresses) {
      int count = 0;
      for (String voter : voters) {
        count += addresses.contains(voter) ? 1 : 0;
      }
      return count > voters.size() / 2;
    }
  }

  /** What a member holds. {@code fences} is described in {@link MemberFile}. */
  record Report(
      @Nullable String clusterId,
      DiskStatus status,
      long term,
      LogPosition lastEntry,
      Configuration configuration,
      SortedMap<String, Long> fences) {}

  private RaftProtocol() {}

  private static RpcMethod<RaftMessage, RaftMessage> createRatisMethod(String name) {
    return new RpcMethod<>("raft." + name, RaftMessage.class, RaftMessage.class);
  }
}
