package io.foldlake.flink.rows;

import io.foldlake.flink.UnrecoverableException;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import org.apache.flink.table.data.TimestampData;

/** Converts between Flink's timestamps and counts of Arrow's units, of precision 0, 3, 6 or 9. */
final class Timestamps {
  private Timestamps() {}

  static long getMillis(long value, int precision) {
    return switch (precision) {
      case 0 -> Math.multiplyExact(value, 1000);
      case 3 -> value;
      case 6 -> Math.floorDiv(value, 1000);
      default -> Math.floorDiv(value, 1_000_000);
    };
  }

  /** For a precision of 6 or 9. */
  static int getNanoOfMilli(long value, int precision) {
    return precision == 6 ? 1000 * Math.floorMod(value, 1000) : Math.floorMod(value, 1_000_000);
  }

  /** Throws {@link ArithmeticException} if the count exceeds 64 bits. */
  static long encodeTimestamp(TimestampData timestamp, int precision) {
    long millis = timestamp.getMillisecond();
    return switch (precision) {
      case 0 -> Math.floorDiv(millis, 1000);
      case 3 -> millis;
      case 6 -> addFraction(millis, 1000, timestamp.getNanoOfMillisecond() / 1000);
      default -> addFraction(millis, 1_000_000, timestamp.getNanoOfMillisecond());
    };
  }

  private static long addFraction(long millis, int unitsPerMilli, int fraction) {
    // Near the minimum, the product alone would overflow.
    return millis < 0
        ? Math.addExact(Math.multiplyExact(millis + 1, unitsPerMilli), fraction - unitsPerMilli)
        : Math.addExact(Math.multiplyExact(millis, unitsPerMilli), fraction);
  }

  /** Flink casts a timestamp before 1970 to a negative time, which no column can store. */
  static long getMicrosOfDay(String column, int millis) {
    if (!ChronoField.MILLI_OF_DAY.range().isValidValue(millis)) {
      throw new UnrecoverableException(
          "column=%s has a TIME of milliseconds=%d, which is not from 00:00 to before 24:00"
              .formatted(column, millis));
    }
    return millis * 1000L;
  }

  /** Flink holds a time of day in milliseconds, whatever its declared precision. */
  static int getMillisOfDay(String column, long micros) {
    if (micros % 1000 != 0) {
      throw new UnrecoverableException(
          "column=%s has time=%s, whose microseconds Flink's TIME cannot hold; select other columns"
              .formatted(column, LocalTime.ofNanoOfDay(micros * 1000)));
    }
    return (int) (micros / 1000);
  }
}
