package io.foldlake.coordinator.raft;

import static io.foldlake.coordinator.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.ReplicatedLog.Leadership;
import io.foldlake.coordinator.TestNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstEntryConflictTest {
  @TempDir Path root;

  private static List<String> listMembersWithEntries(RatisGroup group) {
    return group.addresses.stream()
        .filter(address -> !group.findFiles(address, "log_.*").isEmpty())
        .toList();
  }

  /** Sends the heartbeat of a leader that has not yet replicated an entry to {@code receiver}. */
  private static void sendHeartbeat(
      RatisGroup group, String leader, Leadership leadership, String receiver) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder().setLeaderTerm(leadership.term()).setLeaderCommit(1);
    request
        .getServerRequestBuilder()
        .setRequestorId(ByteString.copyFromUtf8(leader.replace(':', '#')))
        .setReplyId(ByteString.copyFromUtf8(receiver.replace(':', '#')))
        .getRaftGroupIdBuilder()
        .setId(RatisServer.GROUP_ID.toByteString());
    RaftProtocol.RaftMessage message =
        new RaftProtocol.RaftMessage(leadership.clusterId(), request.build().toByteArray());
    try (TestNetwork.Endpoint endpoint = group.network.openEndpoint("sender")) {
      endpoint.call(receiver, RaftProtocol.APPEND_ENTRIES, message, Duration.ofSeconds(20)).join();
    }
  }

  @Test
  void firstLeaderRejoinsAfterItsOnlyEntryWasReplaced() {
    try (RatisGroup group = new RatisGroup(root, 3)) {
      for (String address : group.addresses) {
        group.network.loseRequests(RaftProtocol.APPEND_ENTRIES.name(), address);
      }
      group.addresses.forEach(group::startMember);
      waitUntil("a leader has written an entry", () -> !listMembersWithEntries(group).isEmpty());
      waitUntil(
          "all members take part",
          () -> group.addresses.stream().allMatch(address -> group.getLog(address).hasReports()));
      String firstLeader = listMembersWithEntries(group).getFirst();
      group.network.healLinks();
      group.network.isolateAddress(firstLeader);
      String secondLeader = group.awaitLeader();
      Leadership leadership = group.getLog(secondLeader).getLeadership();
      group.getClient().createTable("orders", new byte[] {1});
      List<String> others =
          group.addresses.stream().filter(address -> !address.equals(firstLeader)).toList();
      group.network.healLinks();
      others.forEach(group.network::isolateAddress);
      sendHeartbeat(group, secondLeader, leadership, firstLeader);
      group.network.healLinks();
      group.awaitRecovery();
      group.network.isolateAddress(others.get(1 - others.indexOf(secondLeader)));
      group.getClient().createTable("shipments", new byte[] {1});
      assertThat(group.getClient().listTables()).hasSize(2);
    }
  }
}
