package io.foldlake.benchmarks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary directory and the commands run for it. It is removed on {@link #close}, and also on
 * SIGINT and SIGTERM.
 */
final class Workspace implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);
  private static final int MAX_ERROR_LINE_COUNT = 40;

  private final Path directory;
  private volatile @Nullable Process runningProcess;
  private volatile Supplier<List<String>> cleanupCommand = List::of;

  Workspace(@Nullable Path parentDirectory) throws IOException {
    Path parent =
        parentDirectory == null ? Path.of(System.getProperty("java.io.tmpdir")) : parentDirectory;
    directory =
        Files.createTempDirectory(Files.createDirectories(parent), "foldlake-bench-")
            .toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path getDirectory() {
    return directory;
  }

  /** Sets the source of a command that runs before the directory is deleted, unless it is empty. */
  void setCleanupCommand(Supplier<List<String>> command) {
    cleanupCommand = command;
  }

  /** Runs a command to its end. If it fails, the exception has the last lines of its output. */
  void runCommand(ProcessBuilder builder) throws IOException, InterruptedException {
    Path output = Files.createTempFile(directory, "command-", ".txt");
    Process process = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    runningProcess = process;
    int exitCode = process.waitFor();
    if (exitCode != 0) {
      List<String> lines =
          new String(Files.readAllBytes(output), StandardCharsets.UTF_8).lines().toList();
      throw new IOException(
          "A command failed: program=%s exit_code=%d%n%s"
              .formatted(
                  builder.command().getFirst(),
                  exitCode,
                  String.join(
                      "\n",
                      lines.subList(
                          Math.max(0, lines.size() - MAX_ERROR_LINE_COUNT), lines.size()))));
    }
  }

  @Override
  public synchronized void close() {
    if (!Files.exists(directory)) {
      return;
    }
    try {
      Process process = runningProcess;
      if (process != null && process.isAlive()) {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly().waitFor();
        descendants.forEach(ProcessHandle::destroyForcibly);
      }
      List<String> command = cleanupCommand.get();
      if (!command.isEmpty()) {
        runCleanupCommand(command);
      }
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(path);
        }
      }
    } catch (IOException | UncheckedIOException failure) {
      LOG.warn("Could not remove directory={}", directory, failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private void runCleanupCommand(List<String> command) throws InterruptedException {
    try {
      runCommand(new ProcessBuilder(command));
    } catch (IOException failure) {
      LOG.warn("The clean-up failed: command={} cause={}", command, failure.getMessage());
    }
  }
}
