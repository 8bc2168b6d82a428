package io.foldlake.benchmarks.faults;

import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.workload.Schedule;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Divides the measurement into equal periods. The first has no fault. Each of the others starts
 * with one, which lasts half of the period.
 */
public record FaultSchedule(List<Fault> faults, NodeControl control) {
  private static final Duration SAMPLE_DURATION = Duration.ofMillis(500);

  /** The seconds {@code [startSecond, endSecond)} of a run, and what happened to which node. */
  public record Period(String name, String node, int startSecond, int endSecond) {}

  /** Returns the length of a period, which is 0 if the measurement is too short. */
  public static int computePeriodSeconds(Schedule schedule, int faultCount) {
    return schedule.durationSeconds() / (faultCount + 1);
  }

  /** Blocks until the last fault has ended. */
  public List<Period> injectFaults(
      FoldlakeClient client,
      Table table,
      Schedule schedule,
      RunClock clock,
      Consumer<String> stepListener)
      throws IOException, InterruptedException {
    int periodSeconds = computePeriodSeconds(schedule, faults.size());
    int startSecond = schedule.warmupSeconds();
    List<Period> periods = new ArrayList<>();
    periods.add(new Period("no_fault", "none", startSecond, startSecond + periodSeconds));
    for (Fault fault : faults) {
      startSecond += periodSeconds;
      clock.waitUntil(startSecond * 1_000_000L);
      NodeRoles roles = NodeRoles.readRoles(client, table, SAMPLE_DURATION);
      String nodeId = roles.selectNode(fault.role());
      String node = roles.describeNode(nodeId);
      stepListener.accept("%d s: fault=%s node=%s".formatted(startSecond, fault.getName(), node));
      periods.add(new Period(fault.getName(), node, startSecond, startSecond + periodSeconds));
      fault.injectFault(control, nodeId, Duration.ofSeconds(periodSeconds).dividedBy(2));
    }
    return periods;
  }
}
