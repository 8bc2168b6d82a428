package io.foldlake.benchmarks.workload;

import static io.foldlake.benchmarks.workload.Hashing.mixBits;
import static io.foldlake.benchmarks.workload.Hashing.reduceToRange;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A reusable holder of one row's values.
 *
 * <p>A row is a function of the seed, its key and its {@code updated_at}, called its version. A
 * verifier can therefore recompute any row that it reads. Status, position, both timestamps and the
 * event count depend on the version; the other columns depend on the key alone.
 */
public final class Shipment {
  public static final List<String> STATUSES =
      List.of(
          "CREATED",
          "PICKED_UP",
          "IN_TRANSIT",
          "AT_DEPOT",
          "CUSTOMS",
          "OUT_FOR_DELIVERY",
          "DELIVERED",
          "EXCEPTION");
  public static final List<String> DEPOTS = formatCodes("DEP%04d", 2000);
  public static final List<String> CARRIERS = formatCodes("CARRIER_%02d", 40);
  public static final int TRACKING_NUMBER_LENGTH = 18;

  private static final long DAY_MICROS = 86_400_000_000L;
  private static final long PRELOAD_START_MICROS =
      Instant.parse("2025-01-01T00:00:00Z").getEpochSecond() * 1_000_000;
  private static final byte[] ALPHABET =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ".getBytes(StandardCharsets.US_ASCII);

  public long shipmentId;
  public long customerId;
  public int statusIndex;
  public int originIndex;
  public int destinationIndex;
  public int carrierIndex;
  public final byte[] trackingNumber = new byte[TRACKING_NUMBER_LENGTH];
  public double weightKg;
  public long chargeCents;
  public double latitude;
  public double longitude;
  public long etaMicros;
  public long updatedAtMicros;
  public int eventCount;

  private final long seed;

  public Shipment(long seed) {
    this.seed = seed;
  }

  /** Returns the version of a preloaded row: a random time within 30 days. */
  public static long getPreloadVersion(long seed, long key) {
    return PRELOAD_START_MICROS + reduceToRange(mixBits(key ^ ~seed), 30 * DAY_MICROS);
  }

  /** Sets all fields to the row with that key and version. */
  public void generateRow(long key, long version) {
    long keyBits = mixBits(key + seed);
    long chargeBits = mixBits(keyBits + 1);
    shipmentId = key;
    // Each product keeps the fraction that the preceding reduction left unused.
    customerId = reduceToRange(keyBits, 1_000_000);
    originIndex = (int) reduceToRange(keyBits * 1_000_000, 2000);
    destinationIndex = (int) reduceToRange(keyBits * 2_000_000_000, 2000);
    carrierIndex = (int) reduceToRange(chargeBits, 40);
    weightKg = (double) reduceToRange(chargeBits * 40, 100_000) / 100;
    chargeCents = reduceToRange(chargeBits * 4_000_000, 500_000);
    long firstHalf = mixBits(keyBits + 2);
    long secondHalf = mixBits(keyBits + 3);
    for (int i = 0; i < TRACKING_NUMBER_LENGTH / 2; i++, firstHalf *= 36, secondHalf *= 36) {
      trackingNumber[i] = ALPHABET[(int) reduceToRange(firstHalf, 36)];
      trackingNumber[i + TRACKING_NUMBER_LENGTH / 2] =
          ALPHABET[(int) reduceToRange(secondHalf, 36)];
    }
    long versionBits = mixBits(chargeBits + version);
    statusIndex = (int) (versionBits & 7);
    eventCount = 1 + (int) ((versionBits >>> 3) & 63);
    etaMicros = version + reduceToRange(versionBits, 7 * DAY_MICROS);
    latitude = (double) (mixBits(versionBits + 1) >> 11) * 0x1p-52 * 90;
    longitude = (double) (mixBits(versionBits + 2) >> 11) * 0x1p-52 * 180;
    updatedAtMicros = version;
  }

  private static List<String> formatCodes(String format, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> String.format(Locale.ROOT, format, index))
        .toList();
  }
}
