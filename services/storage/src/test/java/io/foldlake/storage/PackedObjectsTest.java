package io.foldlake.storage;

import static io.foldlake.storage.StorageTestCluster.createContent;
import static io.foldlake.storage.StorageTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.foldlake.runtime.Disk;
import io.foldlake.runtime.SpannedDisk;
import io.foldlake.runtime.SystemScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's small objects on a real disk. {@code PackedStoreCrashTest} covers crashes. */
class PackedObjectsTest {
  private static final int SIZE_BYTES = 5000;

  @TempDir Path directory;
  private final SystemScheduler scheduler = new SystemScheduler();
  private final RateLimiter rateLimiter = new RateLimiter(scheduler, 1L << 40);
  private FaultyDisk disk;
  private LocalObjects objects;

  @BeforeEach
  void openDisk() {
    disk = new FaultyDisk(directory);
    reopenObjects(disk);
  }

  @AfterEach
  void closeDisk() {
    objects.closeFiles();
    scheduler.close();
  }

  @Test
  void sharesOneFileAndOneSyncAmongConcurrentPuts() throws IOException {
    List<String> names = createNames(20, "a");
    disk.syncGate = new CompletableFuture<>();
    List<Thread> threads =
        names.stream().map(name -> Thread.ofPlatform().start(() -> putObject(name))).toList();
    waitUntil(
        "all puts wait",
        () ->
            threads.stream()
                .allMatch(thread ->
                    Arrays.stream(thread.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().equals("park"))));
    disk.syncGate.complete(null);
    waitUntil("all puts have returned", () -> threads.stream().noneMatch(Thread::isAlive));

    // Two batches, and the directory of the new segment.
    assertThat(disk.syncCount).hasValueLessThanOrEqualTo(3);
    assertThat(listFiles(".segment")).hasSize(1);
    assertObjects(names);
  }

  @Test
  void deletesExpiredSegmentsWithoutCopyingTheChangelog() throws IOException {
    List<String> dataNames = createNames(20, "a.parquet");
    List<String> changelogNames = createNames(20, "a.changelog");
    for (int index = 0; index < dataNames.size(); index++) {
      putObject(dataNames.get(index));
      putObject(changelogNames.get(index));
    }
    var changelogRanges = StoredCopies.locateCopies(disk);
    changelogRanges.keySet().retainAll(changelogNames);

    objects.deleteObjects(dataNames, 0);
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);

    assertThat(StoredCopies.locateCopies(disk)).isEqualTo(changelogRanges);
    assertThat(listFiles(".segment")).hasSize(1);
  }

  @Test
  void copiesTheSurvivorsOfASparseSegmentAndKeepsADamagedOne() throws IOException {
    List<String> names = putObjects(200, "a");
    List<String> survivors = names.subList(0, 2);
    Path sparseSegment = listFiles(".segment").getFirst();
    assertObjects(names);
    objects.deleteObjects(names.subList(2, 200), 0);
    flipBit(sparseSegment, StoredCopies.locateCopies(disk).get(survivors.getLast()).offset() + 99);

    objects.runMaintenance(0, rateLimiter);

    assertThat(objects.getDamagedNames()).containsExactly(survivors.getLast());
    assertThat(sparseSegment).exists();
    putObject(survivors.getLast());
    objects.runMaintenance(0, rateLimiter);

    assertThat(sparseSegment).doesNotExist();
    assertObjects(survivors);
  }

  @Test
  void freesSpaceOnADiskThatRefusesWrites() throws IOException {
    List<String> names = putObjects(10, "a");
    disk.failsWrites = true;

    objects.deleteObjects(names, 0);
    assertThatIOException().isThrownBy(() -> objects.runMaintenance(0, rateLimiter));

    assertThat(listFiles(".segment")).isEmpty();
    assertObjects(List.of());
  }

  @Test
  void packsTheFilesOfAnEarlierReleaseAndReplacesADamagedOne() throws IOException {
    List<String> names = createNames(300, "a");
    var files = new ObjectFiles(disk, new TransferBuffers(), 0);
    for (String name : names) {
      writeObjectFile(files, name);
    }
    reopenObjects(disk);
    assertThat(TestNode.listAllNames(objects)).isEqualTo(names);
    Path damagedFile = directory.resolve(ObjectFiles.getPath(names.getFirst()));
    flipBit(damagedFile, SIZE_BYTES);

    objects.packSmallFiles(rateLimiter);

    assertThat(directory.resolve("objects/t").toFile().listFiles())
        .containsExactly(damagedFile.toFile());
    putObject(names.getFirst());
    assertThat(damagedFile).doesNotExist();
    disk.dropUnsyncedWrites();
    reopenObjects(disk);
    assertObjects(names);
  }

  @Test
  void readsTheDirectoryOnceForAllPagesOfAListing() throws IOException {
    List<String> expectedNames = createNames(2 * ObjectListings.PAGE_NAME_COUNT + 9, "a");
    Files.createDirectories(directory.resolve("objects/t"));
    for (int index = 0; index < expectedNames.size(); index++) {
      if (index % 100 == 0) {
        putObject(expectedNames.get(index));
      }
      if (index % 200 != 0) {
        Files.createFile(directory.resolve(ObjectFiles.getPath(expectedNames.get(index))));
      }
    }
    putObject("t-other/0/a");
    putObject("t0/0/a");
    disk.listCount.set(0);

    List<String> names = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < 3; pageIndex++) {
      names.addAll(objects.getListings().listPage(1, "t", pageIndex == 0 ? "" : names.getLast()));
    }

    assertThat(names).isEqualTo(expectedNames);
    assertThat(disk.listCount).hasValue(1);
  }

  @Test
  void rebuildsADamagedIndexAndSkipsADamagedHeader() throws IOException {
    List<String> names = putObjects(300, "a");
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);
    int headerOffset =
        StoredCopies.locateCopies(disk).get(names.getFirst()).offset()
            - 23
            - names.getFirst().length();
    flipBit(listFiles(".segment").getFirst(), headerOffset + 10);
    flipBit(listFiles(".run").getFirst(), 5000);
    reopenObjects(disk);

    assertThat(names).anyMatch(name -> !objects.verifyCopy(name, rateLimiter));
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);

    assertObjects(names.subList(1, names.size()));
  }

  @Test
  void rebuildsALargeIndexOnADiskThatRefusesWrites() throws IOException {
    PackingBenchmark.fillDirectory(directory, 20_000, 0);
    disk.delete("segments/checkpoint");
    disk.failsWrites = true;
    reopenObjects(disk);
    assertThat(TestNode.listAllNames(objects)).hasSize(20_000);
  }

  @Test
  void keepsSyncedRecordsIfAPowerLossGarblesTheBlocksOfALaterAppend() throws IOException {
    String name = putObjects(1, "a").getFirst();
    Path segment = listFiles(".segment").getFirst();
    int syncedBytes = (int) Files.size(segment);
    putObjects(1, "b");
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, syncedBytes / 4096 * 4096, content.length, (byte) 0xa5);
    Files.write(segment, content);
    reopenObjects(disk);
    assertThat(objects.verifyCopy(name, rateLimiter)).isTrue();
  }

  @Test
  void endsEachBatchAtADiskBlockAlsoIfTheGapIsSmallerThanAHeader() throws IOException {
    String name = "t/0/a";
    for (int bodyBytes = 4030; bodyBytes < 4075; bodyBytes++) {
      objects.packBodies(Map.of(name, List.of(ByteBuffer.allocate(bodyBytes))));
      assertThat(Files.size(listFiles(".segment").getFirst()) % 4096).isZero();
    }
  }

  @Test
  void reclaimsPaddingOnceAlsoAcrossAReplayACheckpointAndARebuild() throws IOException {
    putObjects(10, "a");
    objects.runMaintenance(0, rateLimiter);
    assertThat(listFiles(".segment"))
        .singleElement()
        .matches(path -> path.toFile().length() < 11 * SIZE_BYTES);
    var expectedRanges = StoredCopies.locateCopies(disk);
    assertThat(objects.getDeadBytes()).isZero();
    for (boolean keepsCheckpoint : List.of(true, true, false)) {
      if (!keepsCheckpoint) {
        disk.delete("segments/checkpoint");
      }
      reopenObjects(disk);
      objects.runMaintenance(0, rateLimiter);

      assertThat(objects.getDeadBytes()).isZero();
      assertThat(StoredCopies.locateCopies(disk)).isEqualTo(expectedRanges);
    }
  }

  @Test
  void verificationFindsDamageThatThePageCacheHides() throws IOException {
    List<String> names = putObjects(1, "a");
    disk.failsUncachedReads = true;
    assertObjects(names);

    assertThat(objects.verifyCopy(names.getFirst(), rateLimiter)).isFalse();
    assertThat(objects.getDamagedNames()).containsExactlyElementsOf(names);
  }

  @Test
  void reportsTruncatedCopiesAndForgetsThoseOfALostSegment() throws IOException {
    List<String> names = putObjects(10, "a");
    Path segment = listFiles(".segment").getFirst();
    putObjects(10, "a.changelog");
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);
    for (Path path : listFiles(".segment")) {
      if (!path.equals(segment)) {
        Files.delete(path);
      }
    }
    byte[] content = Files.readAllBytes(segment);
    int bodyOffset = StoredCopies.locateCopies(disk).get(names.get(8)).offset();
    Files.write(segment, Arrays.copyOf(content, bodyOffset + SIZE_BYTES / 2));

    reopenObjects(disk);

    assertThat(TestNode.listAllNames(objects)).isEqualTo(names);
    assertThat(objects.getDamagedNames()).containsExactlyElementsOf(names.subList(8, 10));
  }

  @Test
  void keepsADamagedCopyOfTheLastBatch() throws IOException {
    String name = putObjects(1, "a").getFirst();
    Path segment = listFiles(".segment").getFirst();
    int bodyOffset = StoredCopies.locateCopies(disk).get(name).offset();
    for (int offset : List.of(bodyOffset, bodyOffset + 99, (int) Files.size(segment) - 1)) {
      flipBit(segment, offset);
      reopenObjects(disk);

      assertThat(TestNode.listAllNames(objects)).containsExactly(name);
      assertThat(objects.getDamagedNames()).containsExactly(name);
      flipBit(segment, offset);
    }
  }

  @Test
  void keepsADamagedCopyWhoseChecksumEndsWithZero() throws IOException {
    for (int index = 0; ; index++) {
      String name = "t/" + index + "/a";
      putObject(name);
      Path segment = listFiles(".segment").getFirst();
      byte[] content = Files.readAllBytes(segment);
      if (content[content.length - 1] == 0) {
        flipBit(segment, content.length - 99);
        reopenObjects(disk);

        assertThat(objects.getDamagedNames()).containsExactly(name);
        return;
      }
    }
  }

  @Test
  void dropsATornCopyOfTheLastBatch() throws IOException {
    List<String> names = putObjects(2, "a");
    Path segment = listFiles(".segment").getFirst();
    byte[] content = Files.readAllBytes(segment);
    int length = content.length;
    byte[] contentWithHole = content.clone();
    Arrays.fill(contentWithHole, length - 1200, length - 1200 + 512, (byte) 0);
    for (byte[] tornContent :
        List.of(
            contentWithHole,
            Arrays.copyOf(content, length - 1),
            Arrays.copyOf(Arrays.copyOf(content, length - 2), length),
            Arrays.copyOf(Arrays.copyOf(content, length - 2000), length))) {
      Files.write(segment, tornContent);
      reopenObjects(disk);

      assertObjects(names.subList(0, 1));
    }
  }

  @Test
  void prefersAnEarlierCopyToADamagedOneOfTheLastBatch() throws IOException {
    List<String> names = putObjects(1, "a");
    putObject(names.getFirst());
    Path segment = listFiles(".segment").getFirst();
    flipBit(segment, (int) Files.size(segment) - 99);

    reopenObjects(disk);

    assertObjects(names);
    assertThat(objects.getDamagedNames()).isEmpty();
  }

  @Test
  void findsTheObjectsOfADirectoryThatWasMissingForOneRun() throws IOException {
    List<String> names = putObjects(10, "a");
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);
    Path segment = listFiles(".segment").getFirst();
    Path otherRoot = directory.resolve("other");
    Files.move(
        segment,
        Files.createDirectories(otherRoot.resolve("segments")).resolve(segment.getFileName()));
    reopenObjects(disk);
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);
    assertObjects(List.of());

    reopenObjects(SpannedDisk.spanRoots(List.of(disk, new FaultyDisk(otherRoot))));

    assertObjects(names);
  }

  @Test
  void keepsASegmentThatReturnsAfterTheStart() throws IOException {
    List<String> names = putObjects(10, "a");
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);
    Path segment = listFiles(".segment").getFirst();
    Path unmounted = Files.move(segment, directory.resolve("unmounted"));
    reopenObjects(disk);
    Files.move(unmounted, segment);
    objects.runMaintenance(Long.MAX_VALUE, rateLimiter);

    reopenObjects(disk);

    assertObjects(names);
  }

  /** The fixture has a put and a deletion on each side of its checkpoint. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void opensFormatVersion(int version) throws IOException {
    Path fixture = Path.of("src/test/resources/segments-version-" + version);
    Path segments = Files.createDirectory(directory.resolve("segments"));
    for (String entry : fixture.toFile().list()) {
      Files.copy(fixture.resolve(entry), segments.resolve(entry));
    }

    reopenObjects(disk);

    assertObjects(List.of("t/2/a", "t/3/a.changelog", "t/4/a"));
  }

  private static List<String> createNames(int count, String suffix) {
    return IntStream.range(0, count)
        .mapToObj(index -> "t/" + index + "/" + suffix)
        .sorted()
        .toList();
  }

  private void reopenObjects(Disk root) {
    if (objects != null) {
      objects.closeFiles();
    }
    objects =
        new LocalObjects(scheduler, root, new LocalObjects.Listeners(() -> {}, () -> {}, _ -> {}));
  }

  private List<String> putObjects(int count, String suffix) {
    List<String> names = createNames(count, suffix);
    names.forEach(this::putObject);
    return names;
  }

  private void putObject(String name) {
    try (ObjectWriter writer = objects.createWriter(name, SIZE_BYTES)) {
      appendContent(writer);
      objects.publishObject(writer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeObjectFile(ObjectFiles files, String name) throws IOException {
    try (ObjectFileWriter writer = files.createWriter(name, SIZE_BYTES)) {
      appendContent(writer);
      files.renameFile(writer);
    }
  }

  private static void appendContent(ObjectWriter writer) throws IOException {
    var chunk =
        new EncodedObject(writer.getName(), List.of(createContent(writer.getName(), SIZE_BYTES)))
            .createChunks(ObjectFormat.CHUNK_BYTES)
            .getFirst();
    writer.appendPayload(chunk.payload(), chunk.checksums());
  }

  private void assertObjects(List<String> names) throws IOException {
    assertThat(TestNode.listAllNames(objects)).isEqualTo(names);
    assertThat(objects.getObjectCount()).isEqualTo(names.size());
    for (String name : names) {
      assertThat(objects.readRange(name, 0, 2 * SIZE_BYTES).content())
          .isEqualTo(createContent(name, SIZE_BYTES));
    }
  }

  private List<Path> listFiles(String extension) throws IOException {
    return disk.list("segments").stream()
        .filter(entry -> entry.endsWith(extension))
        .map(entry -> directory.resolve("segments", entry))
        .toList();
  }

  private static void flipBit(Path path, int offset) throws IOException {
    byte[] content = Files.readAllBytes(path);
    content[offset] ^= 1;
    Files.write(path, content);
  }
}
