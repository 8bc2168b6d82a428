package io.foldlake.faulttests.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** Runs the workload against a given cluster, while faults come from outside. */
@CommandLine.Command(
    name = "run",
    description = "Records a history; create OUTPUT.stop to end the traffic early")
final class RunCommand implements Callable<Integer> {
  @CommandLine.Mixin WorkloadOptions options = new WorkloadOptions();

  @CommandLine.Parameters(paramLabel = "OUTPUT", description = "The history file to write")
  Path historyFile = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Workload workload = new Workload(options, historyFile)) {
      Path stopFile = Path.of(historyFile + ".stop");
      for (int second = 0; second < options.durationSeconds && !Files.exists(stopFile); second++) {
        Thread.sleep(1000);
      }
      workload.finishWorkload();
    }
    return 0;
  }
}
