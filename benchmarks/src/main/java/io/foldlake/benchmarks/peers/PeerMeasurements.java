package io.foldlake.benchmarks.peers;

import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.metrics.SampleSeries;
import io.foldlake.benchmarks.verification.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The cumulative figures of a peer's run. */
public final class PeerMeasurements {
  final SampleSeries changeCounts = new SampleSeries();
  final SampleSeries cpuSeconds = new SampleSeries();
  final SampleSeries writtenBytes = new SampleSeries();
  final LatencySeries delivery = new LatencySeries();
  final LatencySeries lookups = new LatencySeries();
  private final Violations violations = new Violations();

  public Violations getViolations() {
    return violations;
  }

  /**
   * Records that the result of a lookup scheduled {@code sendMicros} into the run has just arrived.
   */
  public void recordLookup(RunClock clock, long sendMicros) {
    lookups.recordLatency(sendMicros, clock.getElapsedMicros() - sendMicros);
  }

  /**
   * Records the changes committed so far and the resources that {@code process} has used.
   *
   * @param excludedCpuSeconds the CPU time of that process that belongs to the benchmark itself
   */
  public void recordProgress(
      RunClock clock, long changeCount, ProcessHandle process, double excludedCpuSeconds)
      throws IOException {
    double second = (double) clock.getElapsedMicros() / 1e6;
    changeCounts.addSample(second, (double) changeCount);
    cpuSeconds.addSample(
        second,
        (double) process.info().totalCpuDuration().orElseThrow().toMillis() / 1000
            - excludedCpuSeconds);
    Path statistics = Path.of("/proc", Long.toString(process.pid()), "io");
    if (Files.isReadable(statistics)) {
      Files.readAllLines(statistics).stream()
          .filter(line -> line.startsWith("write_bytes:"))
          .forEach(line ->
              writtenBytes.addSample(
                  second, Double.parseDouble(line.substring(line.indexOf(' ')))));
    }
  }

  /** Records that a stream reader has just received the change with that version. */
  public void recordDelivery(RunClock clock, long version, long receivedMicros) {
    long scheduledMicros = version - clock.startEpochMicros();
    delivery.recordLatency(scheduledMicros, receivedMicros - scheduledMicros);
  }
}
