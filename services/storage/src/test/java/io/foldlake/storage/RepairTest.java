package io.foldlake.storage;

import static io.foldlake.storage.StorageTestCluster.createContent;
import static io.foldlake.storage.StorageTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.ClusterView;
import io.foldlake.runtime.Futures;
import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairTest {
  private static final int SIZE_BYTES = 9000;

  @TempDir Path directory;

  @Test
  void refillsEmptiedNodeThatWasNeverSuspected() throws IOException {
    try (var cluster = new StorageTestCluster(directory, 4, 3)) {
      List<String> smallNames = cluster.putObjects("n0", "small", 40, SIZE_BYTES);
      List<String> largeNames = cluster.putObjects("n0", "large", 4, 3_000_000);
      cluster.getNode("n1").close();
      Files.move(directory.resolve("n1"), directory.resolve("discarded"));
      TestNode emptied = cluster.startNode("n1");

      // In this order, a count of 0 is never older than the state that says it is current.
      waitUntil(
          "the nodes report complete replication",
          () ->
              !emptied.storage.getStatus().isCountOutdated()
                  && cluster.nodes.values().stream()
                      .noneMatch(node -> node.storage.getStatus().isCountOutdated())
                  && cluster.sumUnderReplicatedCounts() == 0);
      assertThat(smallNames)
          .allMatch(name -> cluster.listHolders(name).containsAll(cluster.getReplicas(name)));
      cluster.waitForReplication(smallNames);
      cluster.waitForReplication(largeNames);
      cluster.assertCopiesAreIntact(smallNames, SIZE_BYTES);
      cluster.assertCopiesAreIntact(largeNames, 3_000_000);
      assertThat(emptied.storage.getStatus().objectCount())
          .isEqualTo(TestNode.listAllNames(emptied.storage.getObjects()).size());
    }
  }

  @Test
  void catchesUpOldDiskWithoutRestoringDeletedObjects() {
    try (var cluster = new StorageTestCluster(directory, 4, 3)) {
      List<String> deletedNames = cluster.putObjects("n0", "deleted", 20, SIZE_BYTES);
      cluster.killNode("n1");
      cluster.getNode("n0").store.delete(deletedNames);
      List<String> names = cluster.putObjects("n0", "new", 20, SIZE_BYTES);
      cluster.startNode("n1");

      cluster.waitForReplication(names);
      waitUntil(
          "only new objects remain",
          () -> cluster.getNode("n0").store.list("t").size() == names.size());
      assertThat(cluster.getNode("n0").store.list("t")).containsExactlyInAnyOrderElementsOf(names);
    }
  }

  @Test
  void restoresReplicaCountAfterTwoNodesAreLost() {
    try (var cluster = new StorageTestCluster(directory, 6, 3)) {
      List<String> names = cluster.putObjects("n0", "a", 60, SIZE_BYTES);
      cluster.waitForReplication(names);
      cluster.killNode("n1");
      cluster.killNode("n2");
      long affectedCount =
          names.stream().filter(name -> cluster.listHolders(name).size() < 3).count();
      waitUntil(
          "each affected object is counted once",
          () -> cluster.sumUnderReplicatedCounts() == affectedCount);

      cluster.waitForMembers("n0", "n3", "n4", "n5");
      cluster.waitForReplication(names);
      cluster.assertCopiesAreIntact(names, SIZE_BYTES);
    }
  }

  @Test
  void recoversObjectsFromNodesThatReturnAfterLeavingMap() {
    try (var cluster = new StorageTestCluster(directory, 6, 3)) {
      List<String> names = cluster.putObjects("n0", "a", 100, SIZE_BYTES);
      cluster.waitForReplication(names);
      List.of("n3", "n4", "n5").forEach(cluster::killNode);
      cluster.waitForMembers("n0", "n1", "n2");
      assertThat(names).anyMatch(name -> cluster.listHolders(name).isEmpty());

      cluster.startNode("n3");
      cluster.waitForReplication(names);
      cluster.assertCopiesAreIntact(names, SIZE_BYTES);
    }
  }

  @Test
  void replacesEveryNodeUnderLoad() {
    try (var cluster = new StorageTestCluster(directory, 3, 3)) {
      List<String> names =
          new CopyOnWriteArrayList<>(cluster.putObjects("n0", "before", 30, SIZE_BYTES));
      TestNode client = cluster.getNode("n0");
      AtomicBoolean isDone = new AtomicBoolean();
      CompletableFuture<Integer> load =
          client.scheduler.submit(() -> {
            SplittableRandom random = new SplittableRandom(1);
            while (!isDone.get()) {
              String name = "t/" + names.size() + "/during";
              client.store.put(name, List.of(createContent(name, SIZE_BYTES)));
              names.add(name);
              for (int read = 0; read < 20; read++) {
                String readName = names.get(random.nextInt(names.size()));
                assertThat(client.store.readObject(readName))
                    .isEqualTo(createContent(readName, SIZE_BYTES));
              }
              client.scheduler.sleep(Duration.ofMillis(5));
            }
            return names.size();
          });

      List.of("n3", "n4", "n5").forEach(cluster::startNode);
      cluster.waitForMembers("n0", "n1", "n2", "n3", "n4", "n5");
      List.of("n0", "n1", "n2").forEach(nodeId -> cluster.getNode(nodeId).isDraining = true);
      cluster.waitForMembers("n3", "n4", "n5");
      isDone.set(true);

      assertThat(Futures.join(load)).isGreaterThan(30);
      List.of("n0", "n1", "n2").forEach(cluster::killNode);
      cluster.waitForReplication(names);
      cluster.assertCopiesAreIntact(names, SIZE_BYTES);
    }
  }

  @Test
  void drainsMoreCopiesThanOnePassHoldsInMemory() throws IOException {
    int count = RepairLoop.MAX_PENDING_COUNT + 100;
    PackingBenchmark.fillDirectory(directory.resolve("n0"), count, 0);
    PackingBenchmark.fillDirectory(directory.resolve("n1"), count, 0);
    try (var cluster = new StorageTestCluster(directory, 2, 2)) {
      cluster.killNode("n1");
      waitUntil("each object is counted", () -> cluster.sumUnderReplicatedCounts() == count);
    }
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      cluster.startNode("n1");
      cluster.getNode("n0").isDraining = true;
      cluster.waitForMembers("n1");

      assertThat(cluster.getNode("n0").storage.getStatus().objectCount()).isZero();
      assertThat(cluster.getNode("n1").storage.getStatus().objectCount()).isEqualTo(count);
    }
  }

  @Test
  void offersItsBacklogAgainWhileAnotherReplicaIsDown() throws IOException {
    PackingBenchmark.fillDirectory(
        directory.resolve("n0"), 3 * RepairLoop.MAX_PENDING_COUNT / 2, 0);
    PackingBenchmark.fillDirectory(
        directory.resolve("n1"), 3 * RepairLoop.MAX_PENDING_COUNT / 2, 0);
    try (var cluster = new StorageTestCluster(directory, 2, 3)) {
      LocalObjects objects = cluster.getNode("n1").storage.getObjects();
      String lastName = TestNode.listAllNames(objects).getLast();
      objects.trimCopies(List.of(lastName));
      // Like a full queue, a full disk makes the replica drop the first request to fetch.
      cluster.getNode("n1").disk.freeBytes = 0;
      cluster.startNode("n2").close();
      cluster.runPlanner();
      cluster.runPlanner();
      cluster.killNode("n2");
      waitUntil(
          "each object is counted",
          () -> cluster.sumUnderReplicatedCounts() > objects.getObjectCount());
      cluster.getNode("n1").disk.freeBytes = FaultyDisk.CAPACITY_BYTES;
      waitUntil("the last object is copied", () -> cluster.getNode("n1").hasCopy(lastName));
    }
  }

  @Test
  void retriesPutAndReadOfClientWithStaleMap() {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      List<String> names = cluster.putObjects("n0", "old", 5, SIZE_BYTES);
      ClusterView staleView = cluster.getView();
      cluster.startNode("n1");
      TestNode drained = cluster.getNode("n0");
      drained.isDraining = true;
      cluster.waitForMembers("n1");

      drained.staleView = staleView;
      assertThat(drained.store.readObject(names.getFirst()))
          .isEqualTo(createContent(names.getFirst(), SIZE_BYTES));
      drained.staleView = staleView;
      String name = cluster.putObjects("n0", "new", 1, SIZE_BYTES).getFirst();
      assertThat(cluster.listHolders(name)).containsExactly(cluster.getNode("n1"));
      assertThat(new PlacementFence(drained.disk).getVersion())
          .isEqualTo(cluster.getView().placement().getCurrentGeneration().version());
    }
  }

  @Test
  void keepsCopyUntilEveryReplicaVerifiesItsOwn() throws IOException {
    try (var cluster = new StorageTestCluster(directory, 1, 1)) {
      String name = cluster.putObjects("n0", "a", 1, SIZE_BYTES).getFirst();
      Path file = cluster.startNode("n1").getFile(name);
      Files.createDirectories(file.getParent());
      byte[] damaged = cluster.getNode("n0").readCopy(name);
      damaged[5000] ^= 1;
      Files.write(file, damaged);

      cluster.getNode("n0").isDraining = true;
      cluster.waitForMembers("n1");

      assertThat(cluster.listHolders(name)).containsExactly(cluster.getNode("n1"));
      cluster.assertCopiesAreIntact(List.of(name), SIZE_BYTES);
    }
  }

  @Test
  void readsAListedObjectFromANodeOutsideTheMap() {
    try (var cluster = new StorageTestCluster(directory, 4, 3)) {
      List<String> names = cluster.putObjects("n0", "expired", 20, SIZE_BYTES);
      cluster.killNode("n3");
      cluster.waitForMembers("n0", "n1", "n2");
      ObjectStore store = cluster.getNode("n0").store;
      store.delete(names);
      // Without repair, as while the catalog check keeps the map unchanged.
      cluster.startNode("n3", false);

      assertThat(store.list("t"))
          .isNotEmpty()
          .allSatisfy(name ->
              assertThat(store.readObject(name))
                  .isEqualTo(StorageTestCluster.createContent(name, SIZE_BYTES)));
    }
  }
}
