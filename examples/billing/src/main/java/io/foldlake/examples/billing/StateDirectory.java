package io.foldlake.examples.billing;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** The job's checkpoints, and the locks with which processes take turns at running it. */
final class StateDirectory implements AutoCloseable {
  private final Path checkpointDirectory;
  private final FileChannel jobLockFile;
  private final FileChannel pauseLockFile;

  StateDirectory(Path directory) throws IOException {
    try {
      checkpointDirectory = Files.createDirectories(directory.resolve("checkpoints"));
      jobLockFile = FileChannel.open(directory.resolve("job.lock"), CREATE, WRITE);
      pauseLockFile = FileChannel.open(directory.resolve("pause.lock"), CREATE, WRITE);
    } catch (FileSystemException e) {
      throw new IOException(
          "Cannot write to directory=" + directory + "; choose another --state-dir", e);
    }
  }

  Path getCheckpointDirectory() {
    return checkpointDirectory;
  }

  /** Waits until no other process runs the job. */
  FileLock lockJob() throws IOException {
    return jobLockFile.lock();
  }

  /** Makes a running job stop until the lock is released. */
  FileLock requestPause() throws IOException {
    return pauseLockFile.lock();
  }

  boolean isPauseRequested() throws IOException {
    try (FileLock lock = pauseLockFile.tryLock()) {
      return lock == null;
    }
  }

  /** Returns the last complete checkpoint or savepoint. Needs the job lock. */
  @Nullable Path findLatestCheckpoint() throws IOException {
    try (Stream<Path> files = Files.walk(checkpointDirectory)) {
      return files
          .filter(file -> file.endsWith("_metadata"))
          .max(Comparator.comparingLong(StateDirectory::readCheckpointId))
          .map(Path::getParent)
          .orElse(null);
    }
  }

  /** Ids increase across restores, whereas a copy or a clock change can reorder file times. */
  private static long readCheckpointId(Path metadataFile) {
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(metadataFile)))) {
      return Checkpoints.loadCheckpointMetadata(
              input,
              StateDirectory.class.getClassLoader(),
              metadataFile.toAbsolutePath().toString())
          .getCheckpointId();
    } catch (IOException e) {
      throw new UncheckedIOException("Could not read the checkpoint id in file=" + metadataFile, e);
    }
  }

  /** Deletes what killed runs left. Needs the job lock. */
  void deleteObsoleteCheckpoints() throws IOException {
    Path latest = findLatestCheckpoint();
    try (Stream<Path> runs = Files.list(checkpointDirectory)) {
      for (Path run : runs.filter(path -> latest == null || !latest.startsWith(path)).toList()) {
        FileUtils.deleteDirectory(run.toFile());
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (jobLockFile) {
      pauseLockFile.close();
    }
  }
}
