package io.foldlake.benchmarks.metrics;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** One histogram of microseconds for each second of a run, precise to 1%. Thread-safe. */
public final class LatencySeries {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final NavigableMap<Integer, Histogram> histograms = new TreeMap<>();

  /** Records the latency of a request that was scheduled {@code scheduledMicros} into the run. */
  public synchronized void recordLatency(long scheduledMicros, long latencyMicros) {
    getHistogram((int) (scheduledMicros / 1_000_000)).recordValue(Math.max(0, latencyMicros));
  }

  /** Returns the series of all requests of the parts. */
  public static LatencySeries mergeSeries(List<LatencySeries> parts) {
    LatencySeries merged = new LatencySeries();
    parts.forEach(part ->
        part.histograms.forEach((second, histogram) -> merged.getHistogram(second).add(histogram)));
    return merged;
  }

  /** Returns the histogram of the requests scheduled in {@code [startSecond, endSecond)}. */
  public synchronized Histogram sumSeconds(int startSecond, int endSecond) {
    Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
    histograms.subMap(startSecond, endSecond).values().forEach(sum::add);
    return sum;
  }

  @JsonValue
  synchronized Map<Integer, byte[]> encodeSeries() {
    Map<Integer, byte[]> encoded = new TreeMap<>();
    histograms.forEach((second, histogram) -> {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      encoded.put(
          second, Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer)));
    });
    return encoded;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencySeries decodeSeries(Map<Integer, byte[]> encoded) throws DataFormatException {
    LatencySeries series = new LatencySeries();
    for (Map.Entry<Integer, byte[]> entry : encoded.entrySet()) {
      series
          .getHistogram(entry.getKey())
          .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), 0));
    }
    return series;
  }

  private Histogram getHistogram(int second) {
    return histograms.computeIfAbsent(second, _ -> new PackedHistogram(SIGNIFICANT_DIGITS));
  }
}
