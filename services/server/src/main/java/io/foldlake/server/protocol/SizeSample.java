package io.foldlake.server.protocol;

import java.util.Arrays;
import java.util.Comparator;

/**
 * About {@code sizeBytes} of staged rows start at {@code position}. Owners cut chunks at these
 * positions.
 */
public record SizeSample(KeyPosition position, long sizeBytes) {
  public static final Comparator<SizeSample> ORDER =
      Comparator.comparing(SizeSample::position, KeyPosition.ORDER);

  /** The number of key samples among rows that fill a chunk. */
  public static final int KEY_SAMPLES_PER_CHUNK = 32;

  /** The further large rows of a spilled commit have no key samples. */
  public static final int MAX_SPILLED_KEY_SAMPLE_COUNT = 4 * KEY_SAMPLES_PER_CHUNK;

  public static final int MAX_KEY_BYTES = 1024;

  /** Returns a position at or before {@code key} that is short enough for a sample. */
  public static KeyPosition truncatePosition(int bucket, byte[] key) {
    return new KeyPosition(bucket, Arrays.copyOf(key, Math.min(key.length, MAX_KEY_BYTES)));
  }

  /** Returns whether {@code position} can be a truncated one, which many keys can share. */
  public static boolean isTruncated(KeyPosition position) {
    return position.key().length >= MAX_KEY_BYTES;
  }
}
