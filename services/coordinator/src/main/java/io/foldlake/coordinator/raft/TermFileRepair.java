package io.foldlake.coordinator.raft;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites an empty file of Ratis's term and vote. Ratis renames the new file even if its write has
 * failed, so full disks during an election empty it on several members at once. The member gets the
 * last term that its other files show, as on an old disk, which the recovery rule tolerates.
 */
final class TermFileRepair {
  private static final Logger LOG = LoggerFactory.getLogger(TermFileRepair.class);

  private TermFileRepair() {}

  static void repairTermFile(MemberDirectory directory) throws IOException {
    for (Path path : directory.listRaftPaths()) {
      if (path.endsWith(RaftTreeSyncer.VOTE_FILE) && Files.size(path) == 0) {
        long term = findLastTerm(directory);
        LOG.warn("Rewriting the empty file={} with term={}", path, term);
        directory.writeAtomically(
            path, ("term=" + term + "\nvotedFor=\n").getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  private static long findLastTerm(MemberDirectory directory) throws IOException {
    long term = directory.getFile().recoveredTerm();
    for (Path path : directory.listRaftPaths()) {
      String name = path.getFileName().toString();
      Matcher snapshot = SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(name);
      if (snapshot.matches()) {
        term = Math.max(term, Long.parseLong(snapshot.group(1)));
      } else if (name.startsWith("log_")) {
        term = Math.max(term, TornWriteRepair.findLastTerm(Files.readAllBytes(path)));
      }
    }
    return term;
  }
}
