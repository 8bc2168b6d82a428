package io.foldlake.benchmarks.peers;

import io.foldlake.benchmarks.driver.TaskGroup;
import io.foldlake.benchmarks.metrics.Json;
import io.foldlake.benchmarks.metrics.Report;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.metrics.SampleSeries;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.Schedule;
import io.foldlake.benchmarks.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The main function of a peer's process: preloads, measures, verifies and writes a report. */
public final class PeerRunner {
  public static final String WORKLOAD_FILE = "workload.json";
  public static final String REPORT_FILE = "report.json";

  /** Creates a peer's empty table under a directory. */
  public interface PeerFactory {
    PeerSystem createSystem(Workload workload, Path directory) throws Exception;
  }

  private PeerRunner() {}

  /**
   * Reads {@link #WORKLOAD_FILE} from the directory, writes {@link #REPORT_FILE} there, and ends
   * the process.
   */
  public static void runAndExit(Path directory, PeerFactory factory) {
    int exitCode = 0;
    try {
      Workload workload =
          Json.MAPPER.readValue(directory.resolve(WORKLOAD_FILE).toFile(), Workload.class);
      Report report = measureSystem(workload, factory.createSystem(workload, directory));
      Json.MAPPER.writeValue(directory.resolve(REPORT_FILE).toFile(), report.fields());
    } catch (Throwable failure) {
      // Fluss bundles an older SLF4J, which leaves its process without a logger.
      failure.printStackTrace(System.err);
      exitCode = 1;
    }
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      child.destroyForcibly();
      child.onExit().join();
    }
    // The peers' libraries leave threads that are not daemons.
    Runtime.getRuntime().halt(exitCode);
  }

  private static Report measureSystem(Workload workload, PeerSystem system) throws Exception {
    long preloadStartMicros = RunClock.getLocalMicros();
    system.preloadTable();
    double preloadSeconds = (double) (RunClock.getLocalMicros() - preloadStartMicros) / 1e6;
    System.gc();
    Schedule schedule = workload.schedule();
    ChangeRouter router =
        new ChangeRouter(workload, system.getWriterCount(), system.createPartitioner());
    PeerMeasurements measurements = new PeerMeasurements();
    RunClock clock = new RunClock(System.currentTimeMillis() * 1000, RunClock.getLocalMicros());
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.awaitTasks(
          "the peer's writers",
          List.of(
              tasks.startTask("router", () -> router.routeChanges(clock)),
              tasks.startTask("peer", () -> system.writeChanges(router, clock, measurements))),
          PeerSystem.STEP_TIMEOUT.plusSeconds(schedule.getTotalSeconds()));
    }
    Violations violations = measurements.getViolations();
    router.checkVersions(
        "the table", system.readVersions(router.getSampledVersions().keySet()), violations);

    int start = schedule.warmupSeconds();
    int end = schedule.getEndSecond();
    double changeCount = measurements.changeCounts.getIncrease(start, end);
    double cpuSeconds = measurements.cpuSeconds.getIncrease(start, end);
    Report report = Report.createReport();
    report.putNumber("changes_per_second", changeCount / schedule.durationSeconds());
    report.putNumber("changes_per_cpu_second", changeCount / cpuSeconds);
    report.putNumber("server_cores", cpuSeconds / schedule.durationSeconds());
    report.putLatencies("delivery", measurements.delivery.sumSeconds(start, end));
    report.putNumber(
        "written_bytes_per_change",
        measurements.writtenBytes.getIncrease(start, end) / changeCount);
    if (workload.analysts() != null) {
      Histogram lookups = measurements.lookups.sumSeconds(start, end);
      report.putNumber(
          "lookups_per_second", (double) lookups.getTotalCount() / schedule.durationSeconds());
      report.putLatencies("lookup", lookups);
      report.putNumber(
          "changes_per_cpu_second_without_analysts",
          sumPhasesWithoutAnalysts(measurements.changeCounts, schedule)
              / sumPhasesWithoutAnalysts(measurements.cpuSeconds, schedule));
    }
    report.putNumber("preload_seconds", preloadSeconds);
    report.putValue("verified", violations.getMessages().isEmpty());
    report.putValue("violations", violations.getMessages());
    return report;
  }

  private static double sumPhasesWithoutAnalysts(SampleSeries series, Schedule schedule) {
    return series.getIncrease(schedule.getPhaseStartSecond(0), schedule.getPhaseStartSecond(1))
        + series.getIncrease(schedule.getPhaseStartSecond(3), schedule.getPhaseStartSecond(4));
  }
}
