package io.foldlake.common;

import java.time.Duration;

/** Formats durations for people. */
public final class Durations {
  private Durations() {}

  /** Returns the two largest units, such as {@code 3h 20m}, rounded down. */
  public static String formatDuration(long millis) {
    Duration duration = Duration.ofMillis(millis);
    if (duration.toDays() > 0) {
      return duration.toDays() + "d " + duration.toHoursPart() + "h";
    }
    if (duration.toHours() > 0) {
      return duration.toHours() + "h " + duration.toMinutesPart() + "m";
    }
    if (duration.toMinutes() > 0) {
      return duration.toMinutes() + "m " + duration.toSecondsPart() + "s";
    }
    return duration.toSeconds() > 0 ? duration.toSeconds() + "s" : millis + "ms";
  }
}
