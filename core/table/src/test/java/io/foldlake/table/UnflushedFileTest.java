package io.foldlake.table;

import static io.foldlake.table.ModelTable.delete;
import static io.foldlake.table.ModelTable.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ColumnValues;
import io.foldlake.format.RowBatch;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.format.parquet.PageCache;
import io.foldlake.runtime.NonBlocking;
import io.foldlake.table.ModelTable.Write;
import io.foldlake.table.compaction.SparseFiles;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnflushedFileTest {
  private final ModelTable table = new ModelTable(KeyShape.INT64, 2000, 1, 32);
  private final TableEngine owner = createEngine(64 << 20);

  private TableEngine createEngine(long memoryBytes) {
    return new TableEngine(
        ModelTable.TABLE_ID, table.store, new TableMemory(memoryBytes), new SeededScheduler(1));
  }

  private List<Slice> listSlices() {
    return table.getHead().buckets().getFirst().runs().stream()
        .flatMap(run -> run.slices().stream())
        .toList();
  }

  /** Key 1 is updated twice, 2 deleted, 3 deleted and inserted, and 5 inserted and deleted. */
  private ObjectRef commitEveryKindOfChange() {
    table.commitWrites(owner, put(1, 1), put(2, 2), put(3, 3));
    table.publishAttempt(
        table.prepareAttempt(
            owner,
            List.of(
                List.of(put(1, 11), delete(2), delete(3), put(5, 15), delete(6)),
                List.of(put(1, 21), put(3, 23), put(4, 24), delete(5))),
            1,
            Integer.MAX_VALUE));
    return listSlices().getLast().file();
  }

  /** Checks the Parquet bytes that an Iceberg reader gets. */
  private void checkConvertedFile(ObjectRef file) {
    TableEngine reader = createEngine(64 << 20);
    DataFile converted =
        DataFile.openFile(
            "converted",
            reader.getDataFileBytes(file),
            (offset, length) -> createEngine(0).readFileRange(file, offset, length),
            new PageCache(0));
    var columns =
        List.of(table.definition.schema().columns().getFirst(), DataFile.TOMBSTONE_COLUMN);
    RowBatch rows = converted.createReader(columns, 4, false).readRows(0, converted.getRowCount());
    assertThat(ColumnValues.getRows(columns, rows))
        .extracting(row -> row.getLast().equals(true) ? "tombstone" : row.getFirst().toString())
        .containsExactlyInAnyOrder("21", "tombstone", "23", "24");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 64 << 20})
  void readsTheLastChangeOfEachKeyFromTheChangelogAlone(int memoryBytes) {
    ObjectRef file = commitEveryKindOfChange();
    assertThat(table.store.list(ModelTable.TABLE_ID)).noneMatch(name -> name.endsWith(".parquet"));
    table.checkVersion(createEngine(memoryBytes), table.getHead());
    checkConvertedFile(file);
  }

  @Test
  void readsTheStoredFixture() throws IOException {
    try (InputStream input =
        requireNonNull(getClass().getResourceAsStream("/unflushed-v2.changelog"))) {
      byte[] content = input.readAllBytes();
      var file = new ObjectRef(ObjectRef.Kind.CHANGELOG, 0, 0, 1, content.length);
      table.store.put(file.getName(ModelTable.TABLE_ID), List.of(ByteBuffer.wrap(content)));
      checkConvertedFile(file);
    }
  }

  @Test
  void readsEachFileOnceForAllLookupsAndScansOfAColdNode() {
    commitEveryKindOfChange();
    List<String> readNames = new ArrayList<>();
    table.store.readListener = readNames::add;
    table.checkReads(createEngine(64 << 20), table.getHead());
    assertThat(readNames)
        .filteredOn(name -> name.endsWith(".changelog"))
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  /** Returns the number of reads that start while all lookups of the cold node are waiting. */
  private int countConcurrentReads(long memoryBytes, List<Slice> slices) throws Exception {
    TableEngine engine = createEngine(memoryBytes);
    var readCount = new AtomicInteger();
    var gate = new CompletableFuture<Boolean>();
    table.store.readListener =
        _ -> {
          readCount.incrementAndGet();
          gate.join();
        };
    List<Thread> threads =
        slices.stream()
            .map(slice -> Thread.ofPlatform().start(() -> engine.openDataFile(slice.file())))
            .toList();
    while (threads.stream().anyMatch(thread -> thread.getState() != Thread.State.WAITING)) {
      Thread.sleep(10);
    }
    int concurrentCount = readCount.get();
    gate.complete(true);
    for (Thread thread : threads) {
      thread.join();
    }
    table.checkReads(engine, table.getHead());
    return concurrentCount;
  }

  @Test
  void concurrentReadersShareOneConversion() throws Exception {
    commitEveryKindOfChange();
    assertThat(countConcurrentReads(64 << 20, Collections.nCopies(8, listSlices().getLast())))
        .isOne();
  }

  @Test
  void conversionsOfSmallFilesWaitForMemoryBeforeTheyRead() throws Exception {
    commitEveryKindOfChange();
    assertThat(listSlices()).hasSize(2).allMatch(slice -> slice.file().isChangelog());
    assertThat(countConcurrentReads(0, listSlices())).isOne();
  }

  @Test
  void aVerificationConvertsAFileOnceForAllItsBuckets() {
    var shared = new ModelTable(KeyShape.INT64, 2000, 64, 32);
    var engine =
        new TableEngine(
            ModelTable.TABLE_ID, shared.store, new TableMemory(1 << 30), new SeededScheduler(1));
    shared.commitWrites(
        engine, IntStream.range(0, 2000).mapToObj(key -> put(key, key)).toArray(Write[]::new));
    List<String> readNames = new ArrayList<>();
    shared.store.readListener = readNames::add;
    assertThat(engine.verifyBuckets(shared.definition, shared.getHead().buckets(), 10)).isEmpty();
    assertThat(readNames).singleElement().asString().endsWith(".changelog");
  }

  @Test
  void readsNoFileOnAThreadThatMustNotBlock() {
    commitEveryKindOfChange();
    List<String> readNames = new ArrayList<>();
    table.store.readListener = readNames::add;
    var _ =
        NonBlocking.tryRun(() -> {
          table.checkLookup(createEngine(64 << 20), table.getHead(), 1);
          return true;
        });
    assertThat(readNames).isEmpty();
  }

  @Test
  void writesADataFileForRowsThatAreLargeForTheCache() {
    Write[] writes = IntStream.range(0, 2000).mapToObj(key -> put(key, key)).toArray(Write[]::new);
    table.commitWrites(owner, writes);
    table.commitWrites(createEngine(8 << 20), writes);
    assertThat(listSlices())
        .extracting(slice -> slice.file().isChangelog())
        .containsExactly(true, false);
  }

  @Test
  void aRequestedCompactionVacatesTheFileOfItsOnlyRun() {
    table.commitWrites(owner, put(1, 1));
    var buckets = table.getHead().buckets();
    owner
        .planCompactions(
            table.definition, buckets, 0, 0, _ -> false, SparseFiles.findPartlyLiveFileIds(buckets))
        .forEach(TableEngine.CompactionTask::runTask);
    table.commitWrites(owner);
    assertThat(listSlices())
        .extracting(slice -> slice.file().kind())
        .containsExactly(ObjectRef.Kind.DATA);
    table.checkVersion(createEngine(0), table.getHead());
  }
}
