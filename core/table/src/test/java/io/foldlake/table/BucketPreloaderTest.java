package io.foldlake.table;

import static io.foldlake.table.TableEngineScenarioTest.putRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.table.files.BucketPreloader;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One engine writes a bucket, and another preloads it, as a new owner does. */
class BucketPreloaderTest {
  private static final int KEY_COUNT = 30_000;

  private final ModelTable table = new ModelTable(KeyShape.INT64, KEY_COUNT, 1, 12);
  private final SeededScheduler scheduler = new SeededScheduler(1);
  private final TableEngine writer = createEngine(64 << 20);
  @AutoClose private final SystemScheduler timers = new SystemScheduler();
  private final List<String> readNames = new ArrayList<>();

  private TableEngine createEngine(long memoryBytes) {
    return new TableEngine(
        ModelTable.TABLE_ID, table.store, new TableMemory(memoryBytes), scheduler);
  }

  /** Commits a run, and returns the name of its file. */
  private String writeRun(int fromKey, int toKey) {
    table.commitWrites(writer, putRange(fromKey, toKey, fromKey));
    return table
        .getHead()
        .buckets()
        .getFirst()
        .runs()
        .getLast()
        .slices()
        .getFirst()
        .file()
        .getName(ModelTable.TABLE_ID);
  }

  /** Returns the objects that {@code action} reads from the store, in the order of first reads. */
  private List<String> listReads(Runnable action) {
    readNames.clear();
    table.store.readListener = readNames::add;
    action.run();
    return readNames.stream().distinct().toList();
  }

  private void preloadHead(BucketPreloader preloader) {
    preloader.preloadBuckets(table.definition.schema(), table.getHead().buckets());
  }

  private List<String> lookUpKeys(TableEngine engine, int... keys) {
    return listReads(() -> table.checkLookup(engine, table.getHead(), keys));
  }

  @Test
  void loadsEachFileOnceSoThatLookupsReadNothing() {
    String oldFile = writeRun(0, 20_000);
    TableEngine owner = createEngine(64 << 20);
    BucketPreloader preloader = owner.createPreloader();
    assertThat(listReads(() -> preloadHead(preloader))).containsExactly(oldFile);
    String youngFile = writeRun(20_000, 25_000);
    assertThat(listReads(() -> preloadHead(preloader))).containsExactly(youngFile);
    assertThat(listReads(() -> preloadHead(preloader))).isEmpty();
    assertThat(lookUpKeys(owner, 0, 9000, 19_999, 24_000)).isEmpty();
  }

  /** The rows compress so well that their key index takes more of the cache than their pages. */
  @Test
  void givesASmallCacheToTheYoungRunsOfAllBuckets() {
    List<String> files =
        List.of(
            writeRun(0, 14_000),
            writeRun(14_000, 15_000),
            writeRun(15_000, 29_000),
            writeRun(29_000, KEY_COUNT));
    List<SortedRun> runs = table.getHead().buckets().getFirst().runs();
    List<BucketState> buckets =
        List.of(
            new BucketState(0, 1, 0, runs.subList(0, 2)),
            new BucketState(1, 1, 0, runs.subList(2, 4)));
    long fileBytes =
        files.stream().mapToLong(name -> table.store.readObject(name).remaining()).sum();
    var memory = new TableMemory(64 << 20);
    memory.resizeCaches(1.5 * fileBytes / memory.getCounters().get("page_cache_capacity_bytes"));
    var owner = new TableEngine(ModelTable.TABLE_ID, table.store, memory, scheduler);

    assertThat(
            listReads(
                () -> owner.createPreloader().preloadBuckets(table.definition.schema(), buckets)))
        .containsExactly(files.get(1), files.get(3), files.get(0), files.get(2));
    assertThat(lookUpKeys(owner, 14_000, 29_999)).doesNotContain(files.get(1), files.get(3));
    assertThat(lookUpKeys(owner, 5)).contains(files.get(0));
  }

  @Test
  void buildsTheRowFilesOfALargeMergeBeforeItIsInstalled(@TempDir Path directory) {
    writeRun(0, 20_000);
    writeRun(10_000, KEY_COUNT);
    var memory = new TableMemory(1 << 20, new LocalDisk(directory), timers);
    var owner =
        new TableEngine(
            ModelTable.TABLE_ID, table.store, memory, scheduler, new SizeLimits(256 << 10, 1024));
    preloadHead(owner.createPreloader());
    long inputBuildCount = memory.getCounters().get("row_file_build_count");
    assertThat(inputBuildCount).isEqualTo(2);

    table.finishCompactions(owner, true);

    List<Slice> output = table.getHead().buckets().getFirst().runs().getFirst().slices();
    assertThat(output).hasSizeGreaterThan(1);
    assertThat(memory.getCounters())
        .containsEntry("row_file_build_count", inputBuildCount + output.size());
    table.checkLookup(owner, table.getHead(), 0, 15_000, KEY_COUNT - 1);
  }

  @Test
  void skipsFilesThatAreInMemoryAndOwnersWithoutBuckets() {
    writeRun(0, 1000);
    BucketPreloader preloader = writer.createPreloader();
    assertThat(listReads(() -> preloadHead(preloader))).isEmpty();
    assertThat(listReads(() -> preloader.preloadBuckets(table.definition.schema(), List.of())))
        .isEmpty();
  }

  @Test
  void retriesAFileThatWasUnreachable() {
    String oldFile = writeRun(0, 20_000);
    String youngFile = writeRun(20_000, 25_000);
    BucketPreloader preloader = createEngine(64 << 20).createPreloader();
    table.store.readListener =
        name -> {
          if (name.equals(youngFile)) {
            throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, "no holder answers");
          }
        };
    preloadHead(preloader);
    assertThat(listReads(() -> preloadHead(preloader))).contains(youngFile).doesNotContain(oldFile);
  }
}
