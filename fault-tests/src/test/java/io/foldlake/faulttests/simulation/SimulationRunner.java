package io.foldlake.faulttests.simulation;

/**
 * Runs a range of seeds. Arguments: first seed, seed count. For more cores, start more processes:
 * simulations in one JVM would contend for the monitors of class loading and library caches, which
 * makes their schedules depend on timing.
 */
public final class SimulationRunner {
  private static final int PROGRESS_INTERVAL = 100;

  private SimulationRunner() {}

  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    long failureCount = 0;
    long snapshotCount = 0;
    long faultCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        Simulation.Summary summary = new Simulation(seed).runSimulation();
        snapshotCount += summary.snapshotCount();
        faultCount += summary.faultCount();
      } catch (AssertionError e) {
        if (seedCount == 1) {
          throw e;
        }
        failureCount++;
        System.out.println(e.getMessage().replace('\n', ' '));
      }
      if ((seed - firstSeed + 1) % PROGRESS_INTERVAL == 0) {
        System.err.println("finished seedCount=" + (seed - firstSeed + 1));
      }
    }
    System.out.printf(
        "firstSeed=%d seedCount=%d failureCount=%d snapshotCount=%d faultCount=%d%n",
        firstSeed, seedCount, failureCount, snapshotCount, faultCount);
    System.exit(failureCount == 0 ? 0 : 1);
  }
}
