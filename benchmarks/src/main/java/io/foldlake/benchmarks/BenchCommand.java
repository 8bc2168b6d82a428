package io.foldlake.benchmarks;

import static java.util.Objects.requireNonNull;

import io.foldlake.benchmarks.driver.Connections;
import io.foldlake.benchmarks.driver.Driver;
import io.foldlake.benchmarks.driver.DriverId;
import io.foldlake.benchmarks.driver.LocalExchange;
import io.foldlake.benchmarks.driver.ReadBenchmark;
import io.foldlake.benchmarks.driver.ReadPhase;
import io.foldlake.benchmarks.driver.RunListener;
import io.foldlake.benchmarks.driver.TableExchange;
import io.foldlake.benchmarks.faults.Fault;
import io.foldlake.benchmarks.faults.FaultSchedule;
import io.foldlake.benchmarks.faults.NodeControl;
import io.foldlake.benchmarks.metrics.Report;
import io.foldlake.benchmarks.metrics.Target;
import io.foldlake.benchmarks.shapes.Shape;
import io.foldlake.benchmarks.shapes.ShapeBenchmark;
import io.foldlake.benchmarks.workload.Profile;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description =
        "Runs a workload, verifies its answers and reports its figures and targets. Exits with 0 only if the run is verified.")
@SuppressWarnings("NullAway.Init")
public final class BenchCommand implements Callable<Integer>, RunListener {
  private static final int PROGRESS_INTERVAL_SECONDS = 10;

  @Spec private CommandSpec command;
  @Mixin private WorkloadOptions workloadOptions;

  @Option(
      names = "--endpoint",
      split = ",",
      paramLabel = "URI",
      defaultValue = "${env:FOLDLAKE_ENDPOINT}",
      description =
          "Gateways of a running cluster. Default: FOLDLAKE_ENDPOINT, else a temporary local cluster.")
  private @Nullable List<String> endpoints;

  @Option(
      names = "--pin",
      paramLabel = "TRAFFIC=URI,...",
      description = "The only gateways of WRITERS, READERS, PAUSED_READER or LOOKUPS. Repeatable.")
  private Map<Connections.Traffic, String> pins = new EnumMap<>(Connections.Traffic.class);

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes of the local cluster.")
  private @Nullable Integer nodeCount;

  @Option(names = "--replicas", paramLabel = "N", description = "Replicas of the local cluster.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory limit of each local node, such as 8g.")
  private @Nullable String memory;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First port of the local cluster. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--data-dir",
      paramLabel = "DIRECTORY",
      description = "Where local clusters get their temporary directories. Default: the system's.")
  private @Nullable Path parentDirectory;

  @Option(
      names = "--driver-count",
      paramLabel = "N",
      description = "Processes that share the run, each started with the same --run-id.")
  private int driverCount = 1;

  @Option(
      names = "--driver-index",
      paramLabel = "N",
      description = "This process, from 0. Driver 0 sets the workload and prints the report.")
  private int driverIndex;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "A new name, by which the drivers of a run find each other.")
  private @Nullable String runId;

  @Option(
      names = "--keep-table",
      description =
          "Keep the table. A later run with the same --seed reuses it instead of preloading.")
  private boolean keepTable;

  @Option(
      names = "--preload-by-bucket",
      description =
          "Preload with commits that each have one bucket's keys, which are never rewritten.")
  private boolean preloadByBucket;

  @Option(
      names = "--compare",
      description =
          "Alternate runs of Foldlake with Paimon and Fluss (peer profile) or Fluss (host profile).")
  private boolean compare;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Runs of each system with --compare. Default: 3.")
  private int runCount = 3;

  @Option(
      names = "--phases",
      split = ",",
      paramLabel = "PHASE",
      description = "The phases of the reads profile: ${COMPLETION-CANDIDATES}. Default: all.")
  private @Nullable Set<ReadPhase> readPhases;

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "SHAPE",
      description =
          "The shapes of the shapes profile, in order: ${COMPLETION-CANDIDATES}. Default: all that the cluster allows.")
  private @Nullable List<Shape> shapes;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND_ROLE",
      converter = Fault.Converter.class,
      description =
          "Faults of local nodes, in order: kill_, stop_, pause_ or slow_, and owner, committer, leader or gateway.")
  private @Nullable List<Fault> faults;

  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      description = "Where to write report.json, time-series.csv and the local nodes' logs.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--format",
      paramLabel = "text|json",
      description = "Format of the report. Default: text.")
  private String format = "text";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = workloadOptions.createWorkload();
    checkOptions();
    checkFaults(workload);
    if (outputDirectory != null) {
      Files.createDirectories(outputDirectory);
    }
    if (compare) {
      Comparison comparison = compareSystems();
      Report summary = comparison.createReport();
      if (workloadOptions.getProfile() == Profile.PEER) {
        Target.addResults(summary, ProfileTargets.COMPARISON, isStandardRun(workload));
      }
      return printReport(summary, comparison.formatText() + "\n" + summary.formatText());
    }
    Report report =
        endpoints == null
            ? runLocally(workload, outputDirectory)
            : runOnCluster(endpoints, workload, outputDirectory, null);
    Target.addResults(
        report,
        ProfileTargets.listTargets(
            workloadOptions.getProfile(), workload.traffic().changesPerSecond()),
        isStandardRun(workload)
            && report.fields().path("replicas").asInt(Integer.MAX_VALUE)
                >= workloadOptions.getProfile().getDefaultReplicaCount());
    return printReport(report, report.formatText());
  }

  private boolean isStandardRun(Workload workload) {
    Profile profile = workloadOptions.getProfile();
    return workloadOptions.isStandardWorkload(workload)
        && pins.isEmpty()
        && faults == null
        && (nodeCount == null || nodeCount == profile.getDefaultNodeCount())
        && (replicaCount == null || replicaCount == profile.getDefaultReplicaCount());
  }

  private void checkOptions() {
    WorkloadOptions.checkRange("--driver-count", driverCount, 1, 1000);
    WorkloadOptions.checkRange("--driver-index", driverIndex, 0, driverCount - 1L);
    WorkloadOptions.checkRange("--runs", runCount, 1, 100);
    if (!List.of("text", "json").contains(format.toLowerCase(Locale.ROOT))) {
      throw FoldlakeException.invalidArgument("--format=%s must be text or json", format);
    }
    if (driverCount > 1 && (endpoints == null || runId == null)) {
      throw FoldlakeException.invalidArgument(
          "--driver-count=%d needs --endpoint and --run-id", driverCount);
    }
    if (endpoints != null
        && (compare
            || Stream.of(nodeCount, replicaCount, memory, basePort, parentDirectory)
                .anyMatch(Objects::nonNull))) {
      throw FoldlakeException.invalidArgument(
          "--compare, --nodes, --replicas, --memory, --base-port and --data-dir need a local cluster, but endpoint=%s is set",
          endpoints);
    }
    if (endpoints == null && keepTable) {
      throw FoldlakeException.invalidArgument("--keep-table needs --endpoint");
    }
    if (endpoints == null
        && workloadOptions.getProfile().needsCluster()
        && !workloadOptions.hasRowCount()) {
      throw FoldlakeException.invalidArgument(
          "--profile=%s stores 1 TB or more; give --endpoint, or a smaller --rows",
          workloadOptions.getProfile().name().toLowerCase(Locale.ROOT));
    }
    if (workloadOptions.getProfile() == Profile.SHAPES
        ? driverCount > 1 || keepTable
        : shapes != null) {
      throw FoldlakeException.invalidArgument(
          "--shapes needs --profile=shapes, which allows neither --driver-count nor --keep-table");
    }
    if (endpoints != null && shapes != null && shapes.stream().anyMatch(Shape::isFault)) {
      throw FoldlakeException.invalidArgument(
          "--shapes=%s stops nodes, which needs a local cluster, but endpoint=%s is set",
          shapes, endpoints);
    }
    boolean isReads = workloadOptions.getProfile() == Profile.READS;
    if (isReads ? driverCount > 1 || keepTable : readPhases != null) {
      throw FoldlakeException.invalidArgument(
          "--phases needs --profile=reads, which allows neither --driver-count nor --keep-table");
    }
    workloadOptions.checkMergeRule(compare);
    if (compare && PeerProcess.listPeers(workloadOptions.getProfile()).isEmpty()) {
      throw FoldlakeException.invalidArgument(
          "--compare needs --profile=peer or --profile=host, not profile=%s",
          workloadOptions.getProfile());
    }
  }

  private void checkFaults(Workload workload) {
    if (faults == null) {
      return;
    }
    Profile profile = workloadOptions.getProfile();
    if (endpoints != null || compare || profile == Profile.READS || profile == Profile.SHAPES) {
      throw FoldlakeException.invalidArgument(
          "--faults needs a local cluster and --profile peer, host, rehearsal, dunmore or peak, without --compare");
    }
    int nodes = Objects.requireNonNullElse(nodeCount, profile.getDefaultNodeCount());
    if (nodes < 3
        || Objects.requireNonNullElse(replicaCount, profile.getDefaultReplicaCount()) < 3) {
      throw FoldlakeException.invalidArgument("--faults needs --nodes and --replicas of 3 or more");
    }
    if (Set.copyOf(faults).size() < faults.size()
        || FaultSchedule.computePeriodSeconds(workload.schedule(), faults.size()) == 0) {
      throw FoldlakeException.invalidArgument(
          "--faults needs distinct faults, and a --duration above %d s", faults.size());
    }
  }

  private Comparison compareSystems() throws IOException, InterruptedException {
    reportStep("Building the peers");
    PeerProcess.buildPeers();
    Comparison comparison = new Comparison();
    for (int run = 1; run <= runCount; run++) {
      Workload workload = workloadOptions.createWorkload();
      reportStep("Run %d of %d: foldlake".formatted(run, runCount));
      comparison.addReport(
          "foldlake",
          runLocally(
              workload,
              outputDirectory == null
                  ? null
                  : Files.createDirectories(outputDirectory.resolve("run-" + run))));
      for (PeerProcess peer : PeerProcess.listPeers(workloadOptions.getProfile())) {
        reportStep("Run %d of %d: %s".formatted(run, runCount, peer.getName()));
        comparison.addReport(peer.getName(), peer.runWorkload(workload, parentDirectory));
      }
      if (run < runCount) {
        reportStep(comparison.formatText());
      }
    }
    return comparison;
  }

  private Report runLocally(Workload workload, @Nullable Path runDirectory)
      throws IOException, InterruptedException {
    Profile profile = workloadOptions.getProfile();
    int nodes = Objects.requireNonNullElse(nodeCount, profile.getDefaultNodeCount());
    int replicas =
        Objects.requireNonNullElse(replicaCount, Math.min(nodes, profile.getDefaultReplicaCount()));
    reportStep("Starting a local cluster: nodes=%d replicas=%d".formatted(nodes, replicas));
    try (LocalCluster cluster =
        LocalCluster.startCluster(
            new LocalCluster.Options(
                nodes,
                replicas,
                memory == null ? profile.getDefaultNodeMemory() : memory,
                basePort,
                parentDirectory))) {
      try {
        return runOnCluster(cluster.listEndpoints(), workload, runDirectory, cluster);
      } finally {
        if (runDirectory != null) {
          cluster.copyLogs(runDirectory);
        }
      }
    }
  }

  private Report runOnCluster(
      List<String> gateways,
      Workload workload,
      @Nullable Path runDirectory,
      @Nullable NodeControl nodeControl)
      throws IOException, InterruptedException {
    Driver.Options options =
        new Driver.Options(
            keepTable,
            preloadByBucket,
            runDirectory,
            faults == null ? null : new FaultSchedule(faults, requireNonNull(nodeControl)));
    Map<Connections.Traffic, List<String>> pinnedEndpoints =
        new EnumMap<>(Connections.Traffic.class);
    pins.forEach((traffic, uris) -> pinnedEndpoints.put(traffic, List.of(uris.split(","))));
    try (Connections connections = new Connections(gateways, pinnedEndpoints)) {
      if (workloadOptions.getProfile() == Profile.SHAPES) {
        return new ShapeBenchmark(connections, workload, nodeControl, this)
            .runShapes(
                shapes != null
                    ? List.copyOf(new LinkedHashSet<>(shapes))
                    : Stream.of(Shape.values())
                        .filter(shape -> nodeControl != null || !shape.isFault())
                        .toList());
      }
      if (workloadOptions.getProfile() == Profile.READS) {
        Set<ReadPhase> phases =
            readPhases == null ? EnumSet.allOf(ReadPhase.class) : EnumSet.copyOf(readPhases);
        if (workload.analysts() == null) {
          phases.remove(ReadPhase.SINGLE_LOOKUP);
          phases.remove(ReadPhase.RECENT_LOOKUP);
        }
        return new ReadBenchmark(connections, workload, phases, this).runPhases();
      }
      if (driverCount == 1) {
        return new Driver(connections, new LocalExchange(), options, this).runWorkload(workload);
      }
      try (TableExchange exchange =
          new TableExchange(
              connections.openClient(),
              requireNonNull(runId),
              new DriverId(driverIndex, driverCount),
              workload.getStepTimeout())) {
        return new Driver(connections, exchange, options, this).runWorkload(workload);
      }
    }
  }

  private int printReport(Report report, String text) throws IOException {
    if (driverIndex == 0) {
      String json = report.fields().toPrettyString() + System.lineSeparator();
      if (outputDirectory != null) {
        Files.writeString(outputDirectory.resolve("report.json"), json);
      }
      PrintWriter output = command.commandLine().getOut();
      output.print(format.equalsIgnoreCase("json") ? json : text);
      output.flush();
    }
    return report.isVerified() ? 0 : 1;
  }

  @Override
  public void reportStep(String message) {
    command.commandLine().getErr().println(message);
  }

  @Override
  public void reportProgress(Progress progress) {
    if (progress.second() > 0 && progress.second() % PROGRESS_INTERVAL_SECONDS == 0) {
      reportStep(
          String.format(
              Locale.ROOT,
              "%d s: %,d changes in this driver, snapshot %d, slowest live reader at %d",
              progress.second(),
              progress.changeCount(),
              progress.snapshotId(),
              progress.readerSnapshotId()));
    }
  }
}
