package io.foldlake.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.runtime.SpannedDisk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
  private static final long MIB = 1L << 20;

  @Test
  void isBelowAThresholdOnlyIfEveryVolumeIs(@TempDir Path directory) {
    var first = new FaultyDisk(directory.resolve("first"));
    var second = new FaultyDisk(directory.resolve("second"));
    var space = new DiskSpace(SpannedDisk.spanRoots(List.of(first, second)));
    assertThat(space.readTotals())
        .isEqualTo(new DiskSpace.Totals(16384 * MIB, 2048 * MIB, 16384 * MIB));
    assertThat(space.getMaxRecycledBytes()).isEqualTo(256 * MIB);

    first.freeBytes = 0;
    second.freeBytes = 1500 * MIB;
    assertThat(space.readTotals())
        .isEqualTo(new DiskSpace.Totals(16384 * MIB, 1024 * MIB, 1500 * MIB));
    assertThat(space.isBelowReserve()).isFalse();
    assertThat(space.listWritableVolumes()).containsExactly(second);
    assertThat(space.getMaxRecycledBytes()).isZero();
    space.checkSpace(512 << 20);

    first.freeBytes = 400 * MIB;
    second.freeBytes = 400 * MIB;
    assertThat(space.isBelowReserve()).isTrue();
    space.checkSpace(300 << 20);
    ReplicatedObjectStoreTest.assertFailure(
        () -> space.checkSpace(400 << 20), ErrorCode.BACKPRESSURE, "volumeCount=2");
  }
}
