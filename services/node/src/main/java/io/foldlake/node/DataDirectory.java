package io.foldlake.node;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.LocalDisk;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Properties;

/** A node's directory, locked against other processes and tied to one node id. */
final class DataDirectory implements AutoCloseable {
  static final String LOCK_FILE = "node.lock";
  static final String IDENTITY_FILE = "identity.properties";

  private static final String FORMAT_VERSION = "1";

  private final FileChannel lockChannel;

  private DataDirectory(FileChannel lockChannel) {
    this.lockChannel = lockChannel;
  }

  /**
   * Creates the directory, for its owner only, if it is missing. Throws INVALID_ARGUMENT if it is
   * in use or belongs to another node.
   */
  static DataDirectory openDirectory(Path directory, String nodeId) {
    boolean isNew = !Files.exists(directory);
    var disk = new LocalDisk(directory);
    try {
      if (isNew) {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      }
      FileChannel channel =
          FileChannel.open(
              directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      try {
        acquireLock(channel, directory);
        // An empty file names no other node. A power loss leaves one after an unsynced copy.
        Path identityFile = directory.resolve(IDENTITY_FILE);
        if (!Files.exists(identityFile) || Files.size(identityFile) == 0) {
          writeIdentity(directory, nodeId);
          disk.syncDirectory("");
        }
        verifyIdentity(directory, nodeId);
        channel
            .truncate(0)
            .write(StandardCharsets.UTF_8.encode(ProcessHandle.current().pid() + "\n"));
        return new DataDirectory(channel);
      } catch (IOException | RuntimeException e) {
        channel.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open data-dir=%s: %s".formatted(directory, e), e);
    }
  }

  private static void acquireLock(FileChannel channel, Path directory) throws IOException {
    boolean isAcquired;
    try {
      isAcquired = channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      isAcquired = false;
    }
    if (!isAcquired) {
      throw FoldlakeException.invalidArgument(
          "data-dir=%s is in use by pid=%s",
          directory, Files.readString(directory.resolve(LOCK_FILE)).strip());
    }
  }

  private static void writeIdentity(Path directory, String nodeId) throws IOException {
    Path temporaryFile = directory.resolve(IDENTITY_FILE + ".tmp");
    Files.writeString(
        temporaryFile,
        "version=" + FORMAT_VERSION + "\nid=" + nodeId + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, directory.resolve(IDENTITY_FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  private static void verifyIdentity(Path directory, String nodeId) throws IOException {
    var identity = new Properties();
    try (Reader reader =
        Files.newBufferedReader(directory.resolve(IDENTITY_FILE), StandardCharsets.ISO_8859_1)) {
      identity.load(reader);
    }
    if (!FORMAT_VERSION.equals(identity.getProperty("version"))
        || !nodeId.equals(identity.getProperty("id"))) {
      throw FoldlakeException.invalidArgument(
          "%s has version=%s id=%s; expected version=%s id=%s",
          directory.resolve(IDENTITY_FILE),
          identity.getProperty("version"),
          identity.getProperty("id"),
          FORMAT_VERSION,
          nodeId);
    }
  }

  /** Releases the lock. */
  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
