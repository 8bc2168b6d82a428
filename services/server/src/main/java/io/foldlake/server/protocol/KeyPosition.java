package io.foldlake.server.protocol;

import java.util.Arrays;
import java.util.Comparator;

/**
 * A point in the (bucket, key) order. {@code key} is a canonical encoding or a prefix; empty is the
 * start of the bucket.
 */
public record KeyPosition(int bucket, byte[] key) {
  public static final Comparator<KeyPosition> ORDER =
      Comparator.comparingInt(KeyPosition::bucket)
          .thenComparing(KeyPosition::key, Arrays::compareUnsigned);

  public static KeyPosition atBucketStart(int bucket) {
    return new KeyPosition(bucket, new byte[0]);
  }
}
