package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketHandoverTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final List<String> ONE_OWNER = List.of("a", "a", "a", "a");
  private static final List<String> TWO_OWNERS = List.of("a", "a", "b", "b");

  private final BucketHandover handover = new BucketHandover();

  @Test
  void movesSmallBucketsAtOnce() {
    assertThat(
            handover.moveBuckets(ONE_OWNER, TWO_OWNERS, describeBuckets(1000, false), _ -> true, 0))
        .isEqualTo(TWO_OWNERS);
  }

  @Test
  void movesLargeBucketsInTurnOnceReplicasAreSettled() {
    assertThat(
            handover.moveBuckets(
                ONE_OWNER, TWO_OWNERS, describeBuckets(100 << 20, false), _ -> true, 0))
        .isEqualTo(ONE_OWNER);
    BucketHandover.Buckets buckets = describeBuckets(100 << 20, true);
    List<String> owners = handover.moveBuckets(ONE_OWNER, TWO_OWNERS, buckets, _ -> true, 0);
    assertThat(owners).containsExactly("a", "a", "b", "a");
    assertThat(handover.moveBuckets(owners, TWO_OWNERS, buckets, _ -> true, 2 * SECOND_NANOS))
        .isEqualTo(owners);
    assertThat(handover.moveBuckets(owners, TWO_OWNERS, buckets, _ -> true, 3 * SECOND_NANOS))
        .isEqualTo(TWO_OWNERS);
  }

  @Test
  void skipsMovesThatImproveNeitherBalanceNorLocality() {
    assertThat(
            handover.moveBuckets(
                TWO_OWNERS, TWO_OWNERS.reversed(), describeBuckets(100 << 20, true), _ -> true, 0))
        .isEqualTo(TWO_OWNERS);
  }

  @Test
  void leavesAndReturnsToFailedOwnerWithoutDelay() {
    BucketHandover.Buckets buckets = describeBuckets(1L << 30, false);
    assertThat(handover.moveBuckets(TWO_OWNERS, ONE_OWNER, buckets, "a"::equals, 0))
        .isEqualTo(ONE_OWNER);
    assertThat(handover.moveBuckets(ONE_OWNER, TWO_OWNERS, buckets, _ -> true, 0))
        .isEqualTo(TWO_OWNERS);
  }

  private static BucketHandover.Buckets describeBuckets(
      long bucketBytes, boolean areReplicasSettled) {
    long[] sizeBytes = new long[4];
    Arrays.fill(sizeBytes, bucketBytes);
    return new BucketHandover.Buckets(
        sizeBytes, Collections.nCopies(4, List.of("a", "b")), areReplicasSettled);
  }
}
