package io.foldlake.coordinator.raft;

import static io.foldlake.coordinator.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.foldlake.coordinator.TestNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All members lose power at once, on disks that drop unsynced directory entries. */
@Execution(ExecutionMode.CONCURRENT)
class PowerLossTest {
  private static final String SNAPSHOT = "snapshot\\.\\d+_\\d+";

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsCommitsInNewSegmentsAndSnapshots(int memberCount) throws IOException {
    try (RatisGroup group = RatisGroup.formGroupOnVolatileDisks(root, memberCount)) {
      group.commitSnapshots(3);
      restartWithoutLoss(group);
      purgeFirstSegment(group);
      group.commitSnapshots(RatisGroup.SNAPSHOT_ENTRY_COUNT);
      restartWithoutLoss(group);
    }
  }

  @Test
  void keepsAVoteThatNoAppendFollowed() throws IOException {
    try (RatisGroup group = RatisGroup.formGroupOnVolatileDisks(root, 3);
        TestNetwork.Endpoint candidate = group.network.openEndpoint("candidate")) {
      List<String> members = group.listMembersLeaderFirst();
      String clusterId = group.getClient().getClusterId();
      members.forEach(member -> group.network.blockLink(member, members.getLast()));
      var request = RequestVoteRequestProto.newBuilder().setCandidateTerm(100);
      request.getCandidateLastEntryBuilder().setTerm(99).setIndex(1000);
      request
          .getServerRequestBuilder()
          .setRequestorId(ByteString.copyFromUtf8(members.getFirst().replace(':', '#')))
          .setReplyId(ByteString.copyFromUtf8(members.getLast().replace(':', '#')))
          .getRaftGroupIdBuilder()
          .setId(RatisServer.GROUP_ID.toByteString());
      var message = new RaftProtocol.RaftMessage(clusterId, request.build().toByteArray());
      waitUntil(
          "the member has voted",
          () -> {
            candidate
                .call(members.getLast(), RaftProtocol.REQUEST_VOTE, message, Duration.ofSeconds(30))
                .join();
            return readVote(group, members.getLast()).contains("term=100");
          });
      String vote = readVote(group, members.getLast());
      group.losePower();
      assertThat(readVote(group, members.getLast())).isEqualTo(vote);
    }
  }

  private static String readVote(RatisGroup group, String address) {
    return contentOf(group.findFiles(address, "raft-meta").getFirst().toFile());
  }

  @Test
  void keepsAnInstalledSnapshot() throws IOException {
    try (RatisGroup group = RatisGroup.formGroupOnVolatileDisks(root, 3)) {
      purgeFirstSegment(group);
      String follower = group.listMembersLeaderFirst().getLast();
      group.stopMember(follower);
      group.removeDirectory(follower);
      group.startMember(follower);
      group.assertMemberHoldsAllCommits(follower);
      restartWithoutLoss(group);
      assertThat(group.findFiles(follower, SNAPSHOT)).isNotEmpty();
    }
  }

  /** Ratis installs a snapshot with two renames, between which the member has none. */
  @Test
  void setsAsideALogThatStartsAfterItsSnapshot() throws IOException {
    try (RatisGroup group = RatisGroup.formGroup(root, 3)) {
      purgeFirstSegment(group);
      String member = group.awaitLeader();
      group.stopMember(member);
      Files.move(group.findFiles(member, "sm").getFirst(), root.resolve("sm"));
      group.startMember(member);
      assertThat(group.findFiles(member, "damaged-.*")).hasSize(1);
      group.assertMemberHoldsAllCommits(member);
    }
  }

  private static void purgeFirstSegment(RatisGroup group) {
    for (int index = 0; index < 5; index++) {
      group.getClient().createTable("large" + index, new byte[1 << 20]);
    }
    group.commitSnapshots(RatisGroup.SNAPSHOT_ENTRY_COUNT + 20);
    String leader = group.awaitLeader();
    waitUntil(
        "the leader has purged its first segment",
        () -> group.findFiles(leader, "log_0-\\d+").isEmpty());
  }

  private static void restartWithoutLoss(RatisGroup group) throws IOException {
    group.losePower();
    group.addresses.forEach(group::startMember);
    group.awaitRecovery();
    group.assertNoCommitLost();
    for (String address : group.addresses) {
      assertThat(group.findFiles(address, "damaged-.*")).isEmpty();
    }
  }
}
