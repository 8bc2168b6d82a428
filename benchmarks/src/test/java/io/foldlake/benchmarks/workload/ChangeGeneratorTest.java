package io.foldlake.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeGeneratorTest {
  private static final int CHANGE_COUNT = 1_000_000;

  @Test
  void generatesTheOperationMixWithDistinctInsertedKeysAtThreeBillionRows() {
    Traffic traffic = new Traffic(1, 3_000_000_000L, 400_000, Traffic.Skew.MOVING);
    Set<Long> newKeys = new HashSet<>();
    int deleteCount = 0;
    long maxPreloadedKey = 0;
    for (int writerIndex = 0; writerIndex < 4; writerIndex++) {
      ChangeGenerator generator = new ChangeGenerator(traffic, traffic.rowCount(), writerIndex, 4);
      for (int i = 0; i < CHANGE_COUNT / 4; i++) {
        generator.generateChange();
        deleteCount += generator.isDelete() ? 1 : 0;
        if (generator.getKey() >= traffic.rowCount()) {
          newKeys.add(generator.getKey());
        } else {
          maxPreloadedKey = Math.max(maxPreloadedKey, generator.getKey());
        }
      }
    }
    assertThat(newKeys.size()).isCloseTo(100_000, within(1500));
    assertThat(deleteCount).isCloseTo(20_000, within(700));
    assertThat(maxPreloadedKey).isGreaterThan(2_999_000_000L);
  }

  @Test
  void drawsZipfRanksFromTwoPercentOfTheKeys() {
    Traffic traffic = new Traffic(2, 10_000_000, 400_000, Traffic.Skew.ZIPF);
    ChangeGenerator generator = new ChangeGenerator(traffic, traffic.rowCount(), 0, 1);
    double totalWeight = sumZipfWeights(200_000);
    for (int rankCount : List.of(10, 1000, 200_000)) {
      double expected = 0.8 * sumZipfWeights(rankCount) / totalWeight + 0.2 * rankCount / 1e7;
      assertThat(measureShare(generator, traffic, 0, rankCount)).isCloseTo(expected, within(0.004));
    }
  }

  @Test
  void movesTheHotSetAndKeepsTheContendedKeysForEveryWriter() {
    Traffic traffic = new Traffic(3, 10_000_000, 100_000, Traffic.Skew.MOVING);
    ChangeGenerator generator = new ChangeGenerator(traffic, traffic.rowCount(), 5, 64);
    assertThat(measureShare(generator, traffic, 1000, 131_000)).isCloseTo(0.75, within(0.01));
    generator.setElapsedMicros(13_000_000);
    assertThat(measureShare(generator, traffic, 1000, 131_000)).isLessThan(0.02);
    assertThat(measureShare(generator, traffic, 131_000, 261_000)).isCloseTo(0.75, within(0.01));
    assertThat(measureShare(generator, traffic, 0, 1000)).isCloseTo(0.05, within(0.002));
  }

  private static double sumZipfWeights(int rankCount) {
    return IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> Math.pow(rank, -0.8)).sum();
  }

  private static double measureShare(
      ChangeGenerator generator, Traffic traffic, int startRank, int endRank) {
    Set<Long> keys =
        LongStream.range(startRank, endRank)
            .map(traffic::getHotKey)
            .boxed()
            .collect(Collectors.toSet());
    return (double)
            LongStream.generate(generator::drawKey)
                .limit(CHANGE_COUNT)
                .filter(keys::contains)
                .count()
        / CHANGE_COUNT;
  }
}
