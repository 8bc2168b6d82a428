package io.foldlake.storage;

import static io.foldlake.storage.StorageTestCluster.createContent;
import static io.foldlake.storage.StorageTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The disk of a running node fails, stalls or fills. */
class FailedDiskTest {
  private static final int SIZE_BYTES = 1000;

  @TempDir Path directory;

  @Test
  void restoresTheCopiesOfAFailedDiskOnOtherNodes() {
    try (var cluster = new StorageTestCluster(directory, 4, 3)) {
      List<String> names = cluster.putObjects("n0", "a", 20, SIZE_BYTES);
      cluster.waitForReplication(names);
      TestNode failed = cluster.getNode("n3");
      failed.disk.failsWrites = true;
      failed.disk.failsReads = true;
      waitUntil(
          "the other nodes have all objects",
          () -> {
            cluster.runPlanner();
            return cluster.nodes.headMap("n3").values().stream()
                .allMatch(node -> names.stream().allMatch(node::hasCopy));
          });
      assertThat(failed.storage.getStatus().hasFailedDisk()).isTrue();
    }
  }

  @Test
  void readErrorDoesNotShowThatAnObjectIsLost() {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      String name = cluster.putObjects("n0", "a", 1, SIZE_BYTES).getFirst();
      TestNode node = cluster.getNode("n0");
      node.disk.failsReads = true;
      assertThatThrownBy(() -> node.store.readObject(name))
          .hasMessageStartingWith("DATA_UNAVAILABLE");
      assertThat(node.store.isLost(name)).isFalse();
    }
  }

  @Test
  void diskThatCannotReportItsFreeSpaceHasFailed() {
    var disk = new FaultyDisk(directory);
    var probe = new DiskProbe(new DiskSpace(disk));
    disk.freeBytes = 0;
    disk.failsWrites = true;
    probe.probeVolumes();
    assertThat(probe.hasFailed()).isFalse();
    disk.failsSpaceQueries = true;
    probe.probeVolumes();
    assertThat(probe.hasFailed()).isTrue();
  }

  @Test
  void drainsANodeWhoseDiskHasNoFreeByte() {
    try (var cluster = new StorageTestCluster(directory, 4, 3)) {
      List<String> names = cluster.putObjects("n0", "a", 20, SIZE_BYTES);
      cluster.waitForReplication(names);
      TestNode full = cluster.getNode("n3");
      full.disk.freeBytes = 0;
      full.disk.failsWrites = true;
      full.isDraining = true;
      assertThat(full.storage.getStatus().isDrained()).isFalse();
      cluster.waitForMembers("n0", "n1", "n2");
      waitUntil("the node is drained", () -> full.storage.getStatus().isDrained());
      cluster.assertCopiesAreIntact(names, SIZE_BYTES);
    }
  }

  @Test
  void reclaimsASharedSegmentOnADiskWithoutAFreeByte() {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      TestNode node = cluster.getNode("n0");
      List<String> keptNames = cluster.putObjects("n0", "kept", 1, SIZE_BYTES);
      List<String> deletedNames = cluster.putObjects("n0", "deleted", 40, 500_000);
      Path reserve = node.directory.resolve(ReclaimReserve.PATH);
      waitUntil(
          "the reserve is written", () -> reserve.toFile().length() == LocalObjects.SEGMENT_BYTES);
      node.disk.freeBytes = 0;
      node.disk.failsWrites = true;
      node.store.delete(deletedNames);
      waitUntil("the reserve is deleted", () -> !reserve.toFile().exists());
      node.disk.freeBytes = LocalObjects.SEGMENT_BYTES;
      node.disk.failsWrites = false;
      waitUntil("the space is reclaimed", () -> node.storage.getStatus().deletedBytes() < 500_000);
      cluster.assertCopiesAreIntact(keptNames, SIZE_BYTES);
    }
  }

  private void assertReadAvoidsStalledDisk(boolean isFileOpen, Duration timeout) {
    try (var cluster = new StorageTestCluster(directory, 3, 3)) {
      String name = cluster.putObjects("n0", "a", 1, SIZE_BYTES).getFirst();
      cluster.waitForReplication(List.of(name));
      TestNode node = cluster.getNode("n1");
      if (isFileOpen) {
        node.storage.getObjects().readRange(name, 0, 1);
      }
      node.disk.readGate = new CompletableFuture<>();
      assertThat(node.scheduler.submit(() -> node.store.readObject(name)))
          .succeedsWithin(timeout)
          .isEqualTo(createContent(name, SIZE_BYTES));
    }
  }

  @Test
  void firstReadOfAnObjectAvoidsAStalledLocalDisk() {
    assertReadAvoidsStalledDisk(false, Duration.ofSeconds(30));
  }

  @Test
  void readOfAnOpenFileAvoidsAStalledLocalDisk() {
    assertReadAvoidsStalledDisk(true, Duration.ofSeconds(2));
  }

  @Test
  void countsItsFilesAfterAnUncheckedFailureOfAListing() {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      cluster.putObjects("n0", "large", 1, 1 << 20);
      cluster.getNode("n0").close();
      try (var node = new TestNode(cluster, "n0", "host-n0", directory.resolve("n0"))) {
        node.disk.failsListings = true;
        int listCount = node.disk.listCount.get();
        node.storage.start(OrphanCollector.NONE);
        waitUntil("several listings have failed", () -> node.disk.listCount.get() > listCount + 2);
        node.disk.failsListings = false;
        waitUntil("the file is counted", () -> node.storage.getStatus().objectCount() == 1);
      }
    }
  }

  @Test
  void scrubsALargeDiskWithinADay() {
    long usedBytes = 4L << 40;
    assertThat(
            Duration.ofSeconds(usedBytes / StorageNode.computeScrubBytesPerSecond(usedBytes, 1000)))
        .isBetween(Duration.ofHours(23), Duration.ofDays(1));
  }

  @Test
  void readsMoreObjectsThanTheProcessHasDescriptors() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 512 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ObjectReaderMain.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class ObjectReaderMain {
    private ObjectReaderMain() {}

    public static void main(String[] arguments) {
      try (var cluster = new StorageTestCluster(Path.of(arguments[0]), 1, 1)) {
        cluster
            .putObjects("n0", "a", 512, SIZE_BYTES)
            .forEach(cluster.getNode("n0").store::readObject);
      }
    }
  }
}
