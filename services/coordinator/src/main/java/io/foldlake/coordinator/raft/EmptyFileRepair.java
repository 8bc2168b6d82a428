package io.foldlake.coordinator.raft;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the small files of Ratis that are empty. Ratis renames a new file even if its write has
 * failed, so full disks can empty one on all members at once.
 */
final class EmptyFileRepair {
  private static final Logger LOG = LoggerFactory.getLogger(EmptyFileRepair.class);

  private EmptyFileRepair() {}

  /** One empty digest would hide all snapshots. A snapshot has a checksum of its own. */
  static void repairDigests(List<Path> paths) throws IOException {
    for (Path path : paths) {
      if (SimpleStateMachineStorage.SNAPSHOT_REGEX
          .matcher(path.getFileName().toString())
          .matches()) {
        File digest = MD5FileUtil.getDigestFileForFile(path.toFile());
        if (digest.exists() && digest.length() == 0) {
          LOG.warn("Rewriting the empty file={}", digest);
          MD5FileUtil.computeAndSaveMd5ForFile(path.toFile());
        }
      }
    }
  }

  /**
   * Needed before a snapshot, after which the log can lose the configuration's {@code entry}. Ratis
   * only logs a failure to store it, so the file can also be missing or stale.
   */
  static void repairConfiguration(MemberDirectory directory, Path path, LogEntryProto entry)
      throws IOException {
    if (readConfigurationIndex(path) < entry.getIndex()) {
      LOG.warn("Rewriting file={} with the configuration at index={}", path, entry.getIndex());
      directory.writeAtomically(path, entry.toByteArray());
    }
  }

  /** Returns -1 if the file has no configuration. */
  private static long readConfigurationIndex(Path path) throws IOException {
    try {
      byte[] content = Files.readAllBytes(path);
      return content.length == 0 ? -1 : LogEntryProto.parseFrom(content).getIndex();
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return -1;
    }
  }

  /**
   * The member gets the last term that its other files show, as on an old disk, which the recovery
   * rule tolerates.
   */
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
