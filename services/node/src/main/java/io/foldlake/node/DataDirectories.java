package io.foldlake.node;

import static io.foldlake.common.FoldlakeException.invalidArgument;

import io.foldlake.runtime.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A node's directories, locked against other processes and tied to one node id and one order. */
final class DataDirectories implements AutoCloseable {
  private static final String LOCK_FILE = "node.lock";

  private final List<FileChannel> lockChannels = new ArrayList<>();

  private DataDirectories() {}

  /**
   * Creates each missing directory, for its owner only. Throws INVALID_ARGUMENT if one is in use.
   */
  static DataDirectories openDirectories(List<Path> directories) {
    var opened = new DataDirectories();
    try {
      try {
        checkDisjoint(directories);
        for (Path directory : directories) {
          opened.lockDirectory(directory);
        }
        return opened;
      } catch (IOException | RuntimeException e) {
        opened.close();
        throw e;
      }
    } catch (IOException e) {
      throw createOpenError(directories, e);
    }
  }

  /**
   * Ties open directories to the node, and returns their identities. Throws INVALID_ARGUMENT, with
   * no identity changed, if one belongs to another node, has another index, or is omitted.
   */
  static Map<Path, DirectoryIdentity> claimDirectories(List<Path> directories, String nodeId) {
    try {
      return updateIdentities(directories, nodeId);
    } catch (IOException e) {
      throw createOpenError(directories, e);
    }
  }

  private static UncheckedIOException createOpenError(List<Path> directories, IOException cause) {
    return new UncheckedIOException(
        "cannot open data-dir=%s: %s".formatted(directories, cause), cause);
  }

  private static void checkDisjoint(List<Path> directories) throws IOException {
    for (int index = 0; index < directories.size(); index++) {
      Path realPath = resolveLinks(directories.get(index));
      for (Path earlier : directories.subList(0, index)) {
        Path earlierRealPath = resolveLinks(earlier);
        if (realPath.startsWith(earlierRealPath) || earlierRealPath.startsWith(realPath)) {
          throw invalidArgument(
              "data-dir=%s and data-dir=%s are the same directory, or one contains the other",
              earlier, directories.get(index));
        }
      }
    }
  }

  /** As {@link Path#toRealPath}, for a path that need not exist. */
  private static Path resolveLinks(Path path) throws IOException {
    Path absolutePath = path.toAbsolutePath().normalize();
    Path parent = absolutePath.getParent();
    return parent == null || Files.exists(absolutePath)
        ? absolutePath.toRealPath()
        : resolveLinks(parent).resolve(absolutePath.getFileName());
  }

  private void lockDirectory(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      new LocalDisk(directory).createDirectories("");
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
    Path lockFile = directory.resolve(LOCK_FILE);
    FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    lockChannels.add(channel);
    boolean isAcquired;
    try {
      isAcquired = channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      isAcquired = false;
    }
    if (!isAcquired) {
      throw invalidArgument(
          "data-dir=%s is in use by pid=%s", directory, Files.readString(lockFile).strip());
    }
    // Overwriting before truncating needs no new block on a full disk.
    int length = channel.write(StandardCharsets.UTF_8.encode(ProcessHandle.current().pid() + "\n"));
    channel.truncate(length);
  }

  /** Writes in list order, so the first directory has a set id before any other has it. */
  private static Map<Path, DirectoryIdentity> updateIdentities(
      List<Path> directories, String nodeId) throws IOException {
    Map<Path, DirectoryIdentity> identities = new LinkedHashMap<>();
    for (Path directory : directories) {
      DirectoryIdentity identity = DirectoryIdentity.readIdentity(directory, nodeId);
      if (identity != null) {
        checkPosition(directories, directory, identity);
        identities.put(directory, identity);
      }
    }
    String setId = Objects.requireNonNullElse(findSetId(identities), UUID.randomUUID().toString());
    for (int index = 0; index < directories.size(); index++) {
      var identity = new DirectoryIdentity(nodeId, setId, index, directories.size());
      if (!identity.equals(identities.get(directories.get(index)))) {
        identity.writeIdentity(directories.get(index));
        identities.put(directories.get(index), identity);
      }
      DirectoryIdentity.writeReserve(directories.get(index));
    }
    return identities;
  }

  private static void checkPosition(
      List<Path> directories, Path directory, DirectoryIdentity identity) {
    if (identity.index() != directories.indexOf(directory)) {
      throw invalidArgument(
          "data-dir=%s has index=%d in its %s, but index=%d in the list. List the directories in"
              + " their earlier order, and new ones last",
          directory, identity.index(), DirectoryIdentity.FILE_NAME, directories.indexOf(directory));
    }
    if (identity.directoryCount() > directories.size()) {
      throw invalidArgument(
          "data-dir=%s is one of count=%d directories, but the list has %d. List all of them, with"
              + " an empty directory for one that is lost",
          directory, identity.directoryCount(), directories.size());
    }
  }

  /** Returns the set id on which all {@code identities} must agree. */
  private static @Nullable String findSetId(Map<Path, DirectoryIdentity> identities) {
    if (identities.isEmpty()) {
      return null;
    }
    Map.Entry<Path, DirectoryIdentity> first = identities.entrySet().iterator().next();
    String setId = first.getValue().setId();
    identities.forEach((directory, identity) -> {
      if (!Objects.equals(setId, identity.setId())) {
        throw invalidArgument(
            "data-dir=%s with set=%s and data-dir=%s with set=%s were not used together. Replace"
                + " the one that is not this node's with an empty directory",
            first.getKey(), Objects.toString(setId, "none"), directory, identity.setId());
      }
    });
    return setId;
  }

  /** Releases the locks. */
  @Override
  public void close() throws IOException {
    for (FileChannel channel : lockChannels) {
      channel.close();
    }
  }
}
