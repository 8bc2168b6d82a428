package io.foldlake.storage;

import static io.foldlake.storage.StorageTestCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.LocalDisk;
import io.foldlake.storage.segment.PackedStore;
import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchedPutTest {
  private static final String CHANGELOG_NAME = "t/0/b.changelog";
  private static final List<String> NAMES =
      List.of("t/0/a.parquet", CHANGELOG_NAME, "t/0/c.positions");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000, 500_000, 1_200_000})
  void keepsAllObjectsThroughPowerLoss(int sizeBytes) throws IOException {
    try (var cluster = new StorageTestCluster(directory, 3, 3)) {
      cluster.getNode("n0").store.putBatch(createBatch(NAMES, sizeBytes));
      List<TestNode> nodes = List.copyOf(cluster.nodes.values());
      nodes.forEach(node -> cluster.killNode(node.nodeId));
      for (TestNode node : nodes) {
        node.disk.dropUnsyncedWrites();
        assertThat(StoredCopies.locateCopies(new LocalDisk(node.directory)))
            .containsOnlyKeys(NAMES);
        cluster.startNode(node.nodeId);
      }
      cluster.assertCopiesAreIntact(NAMES, sizeBytes);
    }
  }

  @Test
  void mixesLifetimesOnlyWhileTheLaterCopyIsCheap() throws IOException {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      TestNode node = cluster.getNode("n0");
      node.store.putBatch(createBatch(NAMES, 10_000));
      assertThat(countSegments(node, NAMES)).isEqualTo(1);

      List<String> largeNames = List.of("t/0/d.parquet", "t/0/e.changelog");
      node.store.putBatch(createBatch(largeNames, PackedStore.MAX_MIXED_BYTES));
      assertThat(countSegments(node, largeNames)).isEqualTo(2);
    }
  }

  @Test
  void separatesLifetimesWhenItCopiesSegment() throws IOException {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      TestNode node = cluster.getNode("n0");
      node.store.putBatch(createBatch(NAMES, 10_000));
      node.store.delete(NAMES.subList(0, 1));
      node.storage.getObjects().runMaintenance(0, new RateLimiter(node.scheduler, 1L << 40));

      assertThat(countSegments(node, NAMES.subList(1, 3))).isEqualTo(2);
      cluster.assertCopiesAreIntact(NAMES.subList(1, 3), 10_000);
    }
  }

  @Test
  void usesSpareAndRepairsEveryObject() {
    try (var cluster = new StorageTestCluster(directory, 4, 3)) {
      List<TestNode> replicas = cluster.getReplicas(CHANGELOG_NAME);
      replicas.getLast().disk.failsWrites = true;
      replicas.getFirst().store.putBatch(createBatch(NAMES, 10_000));
      NAMES.forEach(name -> assertThat(cluster.listHolders(name)).hasSize(3));

      replicas.getLast().disk.failsWrites = false;
      cluster.waitForReplication(NAMES);
      cluster.assertCopiesAreIntact(NAMES, 10_000);
    }
  }

  @Test
  void returnsWhileTheLocalDiskStalls() {
    try (var cluster = new StorageTestCluster(directory, 4, 3)) {
      TestNode writer = cluster.getReplicas(CHANGELOG_NAME).getFirst();
      writer.disk.syncGate = new CompletableFuture<>();
      writer.store.putBatch(createBatch(NAMES, 10_000));
      NAMES.forEach(
          name -> assertThat(cluster.listHolders(name)).hasSize(3).doesNotContain(writer));
    }
  }

  @Test
  void completesPartlyStoredBatch() {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      TestNode node = cluster.getNode("n0");
      node.store.putBatch(createBatch(NAMES.subList(0, 1), 10_000));
      node.store.putBatch(createBatch(NAMES, 10_000));
      cluster.assertCopiesAreIntact(NAMES, 10_000);
      assertThat(node.storage.getStatus().objectCount()).isEqualTo(NAMES.size());
    }
  }

  @Test
  void doesNotRestoreDeletedObject() {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      TestNode node = cluster.getNode("n0");
      node.store.delete(List.of(CHANGELOG_NAME));
      assertThatThrownBy(() -> node.store.putBatch(createBatch(NAMES, 100)))
          .hasMessageContaining(CHANGELOG_NAME + " was deleted");
      assertThat(node.hasCopy(CHANGELOG_NAME)).isFalse();
    }
  }

  @Test
  void refusesInvalidBatches() {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      ObjectStore store = cluster.getNode("n0").store;
      assertThatIllegalArgumentException()
          .isThrownBy(() -> store.putBatch(createBatch(List.of("t/0/a", "t/1/b"), 1)))
          .withMessageContaining("placement groups");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> store.putBatch(createBatch(NAMES, ObjectStore.MAX_BATCH_BYTES / 2)))
          .withMessageContaining("sizeBytes");
      assertThat(store.list("t")).isEmpty();
    }
  }

  private static long countSegments(TestNode node, List<String> names) throws IOException {
    var rangesByName = StoredCopies.locateCopies(new LocalDisk(node.directory));
    return names.stream().map(name -> rangesByName.get(name).path()).distinct().count();
  }

  private static Map<String, List<ByteBuffer>> createBatch(List<String> names, int sizeBytes) {
    Map<String, List<ByteBuffer>> contentsByName = new LinkedHashMap<>();
    names.forEach(name -> contentsByName.put(name, List.of(createContent(name, sizeBytes))));
    return contentsByName;
  }
}
