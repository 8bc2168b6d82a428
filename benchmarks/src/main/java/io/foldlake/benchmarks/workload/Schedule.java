package io.foldlake.benchmarks.workload;

/**
 * The periods of a run: warm-up, measurement, then four attribution phases in which the analysts
 * are off, on, on and off. That order cancels a linear drift in the cost of the other traffic.
 *
 * @param phaseSeconds the length of an attribution phase, a multiple of the scan interval, or 0
 */
public record Schedule(
    int warmupSeconds, int durationSeconds, int scanIntervalSeconds, int phaseSeconds) {
  public static Schedule createSchedule(
      int warmupSeconds, int durationSeconds, boolean attributeAnalysts) {
    return createSchedule(
        warmupSeconds, durationSeconds, Math.clamp(durationSeconds / 3, 1, 10), attributeAnalysts);
  }

  public Schedule withScanInterval(int intervalSeconds) {
    return createSchedule(warmupSeconds, durationSeconds, intervalSeconds, phaseSeconds > 0);
  }

  private static Schedule createSchedule(
      int warmupSeconds, int durationSeconds, int scanIntervalSeconds, boolean attributeAnalysts) {
    int scansPerPhase = Math.clamp(durationSeconds / 15 / scanIntervalSeconds, 1, 6);
    return new Schedule(
        warmupSeconds,
        durationSeconds,
        scanIntervalSeconds,
        attributeAnalysts ? scansPerPhase * scanIntervalSeconds : 0);
  }

  /** Returns the second at which the measurement ends. */
  public int getEndSecond() {
    return warmupSeconds + durationSeconds;
  }

  /** Returns the second at which an attribution phase, from 0 to 3, starts. */
  public int getPhaseStartSecond(int phaseIndex) {
    return getEndSecond() + phaseIndex * phaseSeconds;
  }

  public int getTotalSeconds() {
    return getPhaseStartSecond(4);
  }

  public long getTotalMicros() {
    return getTotalSeconds() * 1_000_000L;
  }

  public boolean areAnalystsActive(long elapsedMicros) {
    long second = elapsedMicros / 1_000_000;
    return second < getEndSecond()
        || (second >= getPhaseStartSecond(1) && second < getPhaseStartSecond(3));
  }
}
