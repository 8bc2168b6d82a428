package io.foldlake.benchmarks;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.benchmarks.metrics.Json;
import io.foldlake.benchmarks.metrics.Report;
import io.foldlake.benchmarks.peers.PeerRunner;
import io.foldlake.benchmarks.workload.Profile;
import io.foldlake.benchmarks.workload.Workload;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The systems of {@code bench --compare}, each a Maven module that only the {@code peers} profile
 * builds.
 */
enum PeerProcess {
  PAIMON("io.foldlake.benchmarks.paimon.PaimonSystem"),
  FLUSS("io.foldlake.benchmarks.fluss.FlussSystem");

  private static final long MIB = 1 << 20;

  private final String mainClass;

  PeerProcess(String mainClass) {
    this.mainClass = mainClass;
  }

  /**
   * Returns the peers that can run {@code profile}. Paimon has no server for lookups or replicas.
   */
  static List<PeerProcess> listPeers(Profile profile) {
    return switch (profile) {
      case PEER -> List.of(PAIMON, FLUSS);
      case HOST -> List.of(FLUSS);
      default -> List.of();
    };
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Downloads and compiles the peers, which also writes their class paths. */
  static void buildPeers() throws IOException, InterruptedException {
    Path projectDirectory = findProjectDirectory();
    String modules =
        Stream.of(values()).map(PeerProcess::getModulePath).collect(Collectors.joining(","));
    ProcessBuilder builder =
        new ProcessBuilder(
            projectDirectory.resolve("mvnw").toString(),
            "-B",
            "-q",
            "-Ppeers",
            "-pl",
            modules,
            "-am",
            "compile");
    builder
        .directory(projectDirectory.toFile())
        .environment()
        .put("JAVA_HOME", System.getProperty("java.home"));
    try (Workspace workspace = new Workspace(null)) {
      workspace.runCommand(builder);
    }
  }

  /** Runs the workload in a new process, with its data under {@code parentDirectory}. */
  Report runWorkload(Workload workload, @Nullable Path parentDirectory)
      throws IOException, InterruptedException {
    Path targetDirectory = findProjectDirectory().resolve(getModulePath()).resolve("target");
    String classPath =
        targetDirectory.resolve("classes")
            + File.pathSeparator
            + Files.readString(targetDirectory.resolve("classpath.txt")).strip();
    try (Workspace workspace = new Workspace(parentDirectory)) {
      Path directory = workspace.getDirectory();
      Json.MAPPER.writeValue(directory.resolve(PeerRunner.WORKLOAD_FILE).toFile(), workload);
      List<String> command =
          new ArrayList<>(
              List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
      command.addAll(getHeapOptions(workload.traffic().rowCount()));
      command.addAll(
          List.of(
              "-XX:+UseTransparentHugePages",
              "--add-opens=java.base/java.nio=ALL-UNNAMED",
              "--enable-native-access=ALL-UNNAMED",
              "--sun-misc-unsafe-memory-access=allow",
              "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
              "-Djava.io.tmpdir=" + directory,
              "-cp",
              classPath,
              mainClass,
              directory.toString()));
      workspace.runCommand(new ProcessBuilder(command));
      return new Report(
          (ObjectNode) Json.MAPPER.readTree(directory.resolve(PeerRunner.REPORT_FILE).toFile()));
    }
  }

  /**
   * Paimon gets 28 GiB at 32 million rows, which holds its lookup cache; Fluss's server is a child
   * of its process.
   */
  private List<String> getHeapOptions(long rowCount) {
    if (this == FLUSS) {
      return List.of("-Xms12g", "-Xmx12g", "-XX:+UseParallelGC");
    }
    long machineMib =
        ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                .getTotalMemorySize()
            / MIB;
    long heapMib = Math.min(machineMib * 3 / 4, 8192 + rowCount * 672 / MIB);
    return List.of(
        "-Xms" + heapMib + "m", "-Xmx" + heapMib + "m", "-XX:+AlwaysPreTouch", "-XX:+UseG1GC");
  }

  private String getModulePath() {
    return "benchmarks/peers/" + getName();
  }

  private static Path findProjectDirectory() throws IOException {
    return LocalCluster.findLauncher().toRealPath().resolveSibling("..").normalize();
  }
}
