package io.foldlake.coordinator.raft;

import io.foldlake.coordinator.raft.RaftProtocol.DiskStatus;
import io.foldlake.coordinator.state.RecordEnvelope;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a member stores beside its Raft log.
 *
 * @param clusterId null until the member learns it
 * @param initialMembers the configuration that applies until the log holds one
 * @param recoveredTerm the highest term reported to any recovery of this member
 * @param fences by address, the highest term in which that member's requests are refused; {@link
 *     #UNRESOLVED_FENCE} until it has been asked for its term
 */
record MemberFile(
    @Nullable String clusterId,
    DiskStatus status,
    List<String> initialMembers,
    long recoveredTerm,
    SortedMap<String, Long> fences) {
  static final long UNRESOLVED_FENCE = Long.MAX_VALUE;
  static final RecordEnvelope<MemberFile> ENVELOPE =
      new RecordEnvelope<>("FLCM", 1, MemberFile.class);

  static MemberFile createEmpty(DiskStatus status) {
    return new MemberFile(null, status, List.of(), 0, new TreeMap<>());
  }

  MemberFile withStatus(DiskStatus newStatus) {
    return new MemberFile(clusterId, newStatus, initialMembers, recoveredTerm, fences);
  }

  MemberFile withFences(SortedMap<String, Long> newFences) {
    return new MemberFile(clusterId, status, initialMembers, recoveredTerm, newFences);
  }
}
