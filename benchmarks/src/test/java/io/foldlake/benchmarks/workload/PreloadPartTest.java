package io.foldlake.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PreloadPartTest {
  @Test
  void coversEveryKeyOnce() {
    for (int bucketCount : new int[] {1, 3}) {
      long[] keys =
          PreloadPart.listParts(250_000, bucketCount).stream()
              .flatMapToLong(part -> LongStream.of(part.listKeys()))
              .sorted()
              .toArray();
      assertThat(keys).isEqualTo(LongStream.range(0, 250_000).toArray());
    }
  }

  /** XXH64 of eight zero bytes is 0x34c96acdcadb1bbb. */
  @Test
  void usesTableBucketFunction() {
    assertThat(new PreloadPart(0, 1, 0xca, 256).listKeys()).containsExactly(0);
  }

  @Test
  void movesHotBucketsShareOfKeys() {
    Traffic traffic =
        new Traffic(
            1,
            10_000_000,
            1000,
            Traffic.Skew.MOVING,
            new Traffic.HotBucket(30, 256),
            MergeRule.LAST_WRITE);
    ChangeGenerator generator = new ChangeGenerator(traffic, traffic.rowCount(), 0, 1);
    long hotCount =
        LongStream.generate(generator::drawKey)
            .limit(10_000)
            .filter(key -> new PreloadPart(key, key + 1, 0, 256).findNextKey(key) == key)
            .count();
    assertThat(hotCount).isBetween(2800L, 3300L);
  }
}
