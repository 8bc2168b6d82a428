package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** When the SQL process collects, with a modelled heap that a collection shrinks to a minimum. */
class HeapShrinkerTest {
  private long heapMebibytes = 200;
  private long minHeapMebibytes = 66;
  private int collectionCount;
  private final HeapShrinker shrinker =
      new HeapShrinker(
          () -> heapMebibytes << 20,
          () -> {
            collectionCount++;
            heapMebibytes = minHeapMebibytes;
          });

  private void runQuery(long queryId) {
    shrinker.startQuery(queryId);
    shrinker.finishQuery(queryId);
  }

  @Test
  void collectsOncePerGrowth() {
    for (long queryId = 0; queryId < 100; queryId++) {
      runQuery(queryId);
    }
    assertThat(collectionCount).isEqualTo(1);
    heapMebibytes = 100;
    runQuery(100);
    assertThat(collectionCount).isEqualTo(2);
  }

  @Test
  void leavesASmallHeapAlone() {
    heapMebibytes = 64;
    runQuery(0);
    assertThat(collectionCount).isZero();
  }

  @Test
  void shrinksTheHeapAfterAQueryThatAnEarlierCollectionOverlapped() {
    minHeapMebibytes = 200;
    shrinker.startQuery(0);
    runQuery(1);
    shrinker.startQuery(2);
    minHeapMebibytes = 66;
    shrinker.finishQuery(0);
    assertThat(heapMebibytes).isEqualTo(66);
  }

  @Test
  void stopsCollectingUnderOverlappingQueriesUntilIdle() {
    shrinker.startQuery(0);
    for (long queryId = 1; queryId <= 100; queryId++) {
      shrinker.startQuery(queryId);
      shrinker.finishQuery(queryId - 1);
    }
    assertThat(collectionCount).isEqualTo(2);
    shrinker.finishQuery(100);
    runQuery(101);
    assertThat(collectionCount).isEqualTo(3);
  }
}
