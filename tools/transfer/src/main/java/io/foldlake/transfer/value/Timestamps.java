package io.foldlake.transfer.value;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Converts times to the values of a timestamp column, by the same rules for every file format. */
public final class Timestamps {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final LocalDateTime MIN_NANOSECOND_TIME =
      decodeTimestamp(Long.MIN_VALUE, TimeUnit.NANOSECOND);
  private static final LocalDateTime MAX_NANOSECOND_TIME =
      decodeTimestamp(Long.MAX_VALUE, TimeUnit.NANOSECOND);

  private Timestamps() {}

  /**
   * Returns the column's value. A time without an offset is in the column's time zone. Throws
   * IllegalArgumentException with the reason, or ArithmeticException if the unit cannot hold it.
   */
  public static long encodeTimestamp(
      LocalDateTime dateTime, @Nullable ZoneOffset offset, ArrowType.Timestamp type) {
    if (type.getTimezone() == null && offset != null && !offset.equals(ZoneOffset.UTC)) {
      throw new IllegalArgumentException("it has an offset, and the column has no time zone");
    }
    long seconds = dateTime.toEpochSecond(offset != null ? offset : findOffset(dateTime, type));
    long unitsPerSecond = getUnitsPerSecond(type.getUnit());
    int nanos = dateTime.get(ChronoField.NANO_OF_SECOND);
    if (nanos % (NANOS_PER_SECOND / unitsPerSecond) != 0) {
      throw new ArithmeticException();
    }
    long fraction = nanos / (NANOS_PER_SECOND / unitsPerSecond);
    // The start of the second that contains Long.MIN_VALUE is out of range, and its end is not.
    return seconds < 0
        ? Math.addExact(Math.multiplyExact(seconds + 1, unitsPerSecond), fraction - unitsPerSecond)
        : Math.addExact(Math.multiplyExact(seconds, unitsPerSecond), fraction);
  }

  /** Returns the time that is {@code value} units after the start of 1970. */
  public static LocalDateTime decodeTimestamp(long value, TimeUnit unit) {
    long unitsPerSecond = getUnitsPerSecond(unit);
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(value, unitsPerSecond),
        (int) (Math.floorMod(value, unitsPerSecond) * (NANOS_PER_SECOND / unitsPerSecond)),
        ZoneOffset.UTC);
  }

  /** Returns whether the values of {@code type} differ from its local times read as UTC. */
  public static boolean hasLocalOffset(ArrowType type) {
    return type instanceof ArrowType.Timestamp timestamp
        && !getZoneRules(timestamp).equals(ZoneOffset.UTC.getRules());
  }

  static boolean fitsNanoseconds(LocalDateTime utcTime) {
    return !utcTime.isBefore(MIN_NANOSECOND_TIME) && !utcTime.isAfter(MAX_NANOSECOND_TIME);
  }

  public static ChronoUnit getChronoUnit(TimeUnit unit) {
    return switch (unit) {
      case SECOND -> ChronoUnit.SECONDS;
      case MILLISECOND -> ChronoUnit.MILLIS;
      case MICROSECOND -> ChronoUnit.MICROS;
      case NANOSECOND -> ChronoUnit.NANOS;
    };
  }

  private static ZoneOffset findOffset(LocalDateTime dateTime, ArrowType.Timestamp type) {
    if (type.getTimezone() == null) {
      return ZoneOffset.UTC;
    }
    List<ZoneOffset> offsets = getZoneRules(type).getValidOffsets(dateTime);
    if (offsets.size() != 1) {
      throw new IllegalArgumentException(
          "that local time is skipped or repeated by a clock change; add its offset");
    }
    return offsets.getFirst();
  }

  private static ZoneRules getZoneRules(ArrowType.Timestamp type) {
    return ZoneId.of(Objects.requireNonNullElse(type.getTimezone(), "Z")).getRules();
  }

  private static long getUnitsPerSecond(TimeUnit unit) {
    return Math.powExact(1000L, unit.getFlatbufID());
  }
}
