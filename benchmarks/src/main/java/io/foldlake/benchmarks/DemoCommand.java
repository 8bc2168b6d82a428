package io.foldlake.benchmarks;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.benchmarks.driver.Connections;
import io.foldlake.benchmarks.driver.Driver;
import io.foldlake.benchmarks.driver.LocalExchange;
import io.foldlake.benchmarks.driver.RunListener;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.workload.Schedule;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.benchmarks.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command: a small verified run during which the table's committer is killed. */
@Command(
    name = "demo",
    mixinStandardHelpOptions = true,
    description =
        "Runs shipments traffic on three local nodes, kills one, and verifies that the folded changelog equals the snapshot.")
@SuppressWarnings("NullAway.Init")
public final class DemoCommand implements Callable<Integer> {
  private static final int DEMO_NODE_COUNT = 3;
  private static final String NODE_MEMORY = "1g";
  private static final int ROW_COUNT = 100_000;
  private static final int CHANGES_PER_SECOND = 4000;
  private static final int DURATION_SECONDS = 16;
  private static final int KILL_SECOND = 6;

  @Spec private CommandSpec command;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First port of the cluster. Default: a free range.")
  private @Nullable Integer basePort;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Traffic traffic =
        new Traffic(Traffic.drawSeed(), ROW_COUNT, CHANGES_PER_SECOND, Traffic.Skew.MOVING);
    Workload workload =
        new Workload(
            "demo",
            traffic,
            8,
            false,
            4,
            new Workload.Readers(
                List.of(new Workload.Job(Projection.BILLING.columns(), 1)), null, 0),
            null,
            0,
            Schedule.createSchedule(0, DURATION_SECONDS, false));
    printLine("Starting %d node processes with %d replicas", DEMO_NODE_COUNT, DEMO_NODE_COUNT);
    JsonNode report;
    try (LocalCluster cluster =
            LocalCluster.startCluster(
                new LocalCluster.Options(
                    DEMO_NODE_COUNT, DEMO_NODE_COUNT, NODE_MEMORY, basePort, null));
        Connections connections = new Connections(cluster.listEndpoints(), Map.of())) {
      report =
          new Driver(
                  connections,
                  new LocalExchange(),
                  new Driver.Options(true, false, null, null),
                  new Narrator(cluster))
              .runWorkload(workload)
              .fields();
      printLine("Stopping the cluster and deleting its files");
    }
    if (!report.path("answers_verified").asBoolean()) {
      report.path("violations").forEach(violation -> printLine("FAILED: %s", violation.asText()));
      return 1;
    }
    printLine(
        "%n%,d changes were committed. The longest wait between two commits of a writer was %.1f s.",
        report.path("total_change_count").asLong(),
        report.path("max_commit_gap_ms").asDouble() / 1000);
    printLine(
        "Verified: the billing consumer's folded changelog equals the final snapshot (%,d shipments, charges %,.2f),",
        report.path("final_row_count").asLong(),
        BigDecimal.valueOf(report.path("final_charge_cents").asLong(), 2));
    printLine(
        "and %,d sampled writes arrived once each, in commit order, with the right before-images.",
        report.path("checked_write_count").asLong());
    return 0;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void printLine(String format, Object... arguments) {
    PrintWriter output = command.commandLine().getOut();
    output.println(String.format(Locale.ROOT, format, arguments));
    output.flush();
  }

  /** Prints the progress, and kills a node on the way. */
  private final class Narrator implements RunListener {
    private final LocalCluster cluster;

    Narrator(LocalCluster cluster) {
      this.cluster = cluster;
    }

    @Override
    public void reportStep(String message) {
      printLine("%s", message);
    }

    @Override
    public void reportProgress(Progress progress) throws IOException {
      if (progress.second() == 0) {
        printLine(
            "%nsecond   changes  snapshot | billing consumer: snapshot  shipments         charges");
        return;
      }
      printLine(
          "%6d %,9d %9d | %26d %,10d %,15.2f",
          progress.second(),
          progress.changeCount(),
          progress.snapshotId(),
          progress.readerSnapshotId(),
          progress.fold().rowCount(),
          BigDecimal.valueOf(progress.fold().chargeCents(), 2));
      if (progress.second() == KILL_SECOND) {
        String committer =
            requireNonNull(
                progress.table().describeTable().committer(), "the table has no committer");
        printLine(
            "       Killed node %s (pid %d) with SIGKILL. It was the table's committer.",
            committer, cluster.killNode(committer));
      }
      if (progress.second() == DURATION_SECONDS) {
        printLine("");
      }
    }
  }
}
