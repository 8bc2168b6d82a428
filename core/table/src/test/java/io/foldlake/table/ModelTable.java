package io.foldlake.table;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.changelog.ChangelogReader;
import io.foldlake.common.KeyHash;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.table.TableEngine.CommitRows;
import io.foldlake.table.TableEngine.CompactionTask;
import io.foldlake.table.TableEngine.LookupResult;
import io.foldlake.table.TableEngine.PrepareBase;
import io.foldlake.table.TableEngine.PrepareResult;
import io.foldlake.table.TableEngine.PreparedChunk;
import io.foldlake.table.metadata.BucketDelta;
import io.foldlake.table.metadata.BucketSplits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.PositionList;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableAlteration;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.prepare.EarlyChunk;
import io.foldlake.table.prepare.EarlyCommit;
import io.foldlake.table.prepare.RowMerger;
import io.foldlake.table.scan.PlanCursor;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanPlan;
import io.foldlake.table.scan.ScanPosition;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plays the committer for one or more engines, and keeps a map of what each snapshot must hold. A
 * row is a function of its key number and one value: the value, the key columns, a nullable text
 * and a nullable wide decimal.
 */
final class ModelTable {
  static final String TABLE_ID = "table";

  /** An upsert, or a delete if {@code value} is null. */
  record Write(int key, Long value, MergeModel.Input input) {
    Write(int key, Long value) {
      this(key, value, null);
    }
  }

  /** The definition and bucket states of a snapshot and the value of each key. */
  record Version(
      TableDefinition definition, List<BucketState> buckets, Map<Integer, Long> values) {}

  /** A prepared snapshot. */
  record Attempt(int snapshotId, List<List<Write>> commits, PrepareResult result) {}

  final ObservedStore store = new ObservedStore();
  volatile TableDefinition definition;
  final List<Version> history = new CopyOnWriteArrayList<>();

  /** Null for last write. Otherwise the values of versions and changes are its row ids. */
  final MergeModel mergeModel;

  private final KeyShape keyShape;
  private final List<ColumnDefinition> columns = new ArrayList<>();
  private final ExtraColumns extras;
  private final int keyCount;
  private final int[] keyBuckets;
  private final int[] keyRanks;
  private final Map<List<Object>, Integer> keyNumbers = new HashMap<>();
  private final Set<ObjectRef> publishedFiles = new HashSet<>();
  long epoch;

  /** A bucket that prepares leave out, as when it has another owner, or -1. */
  int omittedBucket = -1;

  ModelTable(KeyShape keyShape, int keyCount, int bucketCount, int maxSortedRuns) {
    this(keyShape, keyCount, bucketCount, maxSortedRuns, false, null);
  }

  ModelTable(
      KeyShape keyShape,
      int keyCount,
      int bucketCount,
      int maxSortedRuns,
      boolean hasExtraColumn,
      MergeModel mergeModel) {
    this.mergeModel = mergeModel;
    this.keyShape = keyShape;
    this.keyCount = keyCount;
    addColumn(ColumnType.of(Kind.INT64), false);
    keyShape.getTypes().forEach(type -> addColumn(type, false));
    List<Integer> keyIndexes = IntStream.range(1, columns.size()).boxed().toList();
    addColumn(ColumnType.of(Kind.STRING), true);
    addColumn(new ColumnType(Kind.DECIMAL, 30, 0, null), true);
    extras = new ExtraColumns(columns.size());
    TableSchema core = new TableSchema(columns, keyIndexes);
    Map<String, String> options = new HashMap<>(Map.of("max_sorted_runs", "" + maxSortedRuns));
    if (mergeModel != null) {
      options.putAll(mergeModel.createOptions(columns));
    }
    definition =
        new TableDefinition(
            hasExtraColumn ? extras.prependColumn(core) : core,
            bucketCount,
            TableOptions.parseOptions(options));

    keyBuckets = new int[keyCount];
    keyRanks = new int[keyCount];
    rankKeys();
    for (int rank = 0; rank < keyCount; rank++) {
      keyNumbers.put(makeComparable(keyShape.createKey(rank)), rank);
    }
    assertThat(keyNumbers).hasSize(keyCount);
    history.add(
        new Version(
            definition,
            IntStream.range(0, bucketCount)
                .mapToObj(bucket -> new BucketState(bucket, 0, 0, List.of()))
                .toList(),
            Map.of()));
  }

  private void rankKeys() {
    KeyColumn keys =
        KeyColumn.encodeKeys(
            definition.schema(), buildKeyRows(IntStream.range(0, keyCount).toArray()));
    long[] hashes = keys.computeHashes();
    Arrays.setAll(keyBuckets, key -> KeyHash.getBucket(hashes[key], definition.bucketCount()));
    int[] keyOrder = keys.sortRows(keyBuckets);
    for (int rank = 0; rank < keyCount; rank++) {
      keyRanks[keyOrder[rank]] = rank;
    }
  }

  /** Publishes a snapshot that doubles the bucket count. */
  void splitBuckets() {
    definition =
        TableAlteration.createSplit(definition.bucketCount())
            .applyTo(definition, history.size(), 0);
    history.add(
        new Version(
            definition,
            BucketSplits.splitStates(getHead().buckets(), definition.bucketCount()),
            getHead().values()));
    rankKeys();
  }

  static Write put(int key, long value) {
    return new Write(key, value);
  }

  static Write delete(int key) {
    return new Write(key, null);
  }

  private void addColumn(ColumnType type, boolean isNullable) {
    columns.add(
        new ColumnDefinition(columns.size() + 1, "column" + columns.size(), type, isNullable));
  }

  Version getHead() {
    return history.getLast();
  }

  int getBucket(int key) {
    return keyBuckets[key];
  }

  /**
   * Prepares the next snapshot in {@code chunkCount} chunks, each given as batches of at most
   * {@code batchRowCount} rows.
   */
  Attempt prepareAttempt(
      TableEngine engine, List<List<Write>> commits, int chunkCount, int batchRowCount) {
    SortedMap<Integer, BucketState> buckets = new TreeMap<>();
    getHead().buckets().forEach(state -> buckets.put(state.bucket(), state));
    buckets.remove(omittedBucket);
    PrepareBase base = new PrepareBase(definition, history.size(), epoch, buckets);
    List<PreparedChunk> chunks = new ArrayList<>();
    for (int chunk = 0; chunk < chunkCount && !commits.isEmpty(); chunk++) {
      List<Write> writes = new ArrayList<>();
      List<Integer> commitIndexes = new ArrayList<>();
      for (int commitIndex = 0; commitIndex < commits.size(); commitIndex++) {
        for (Write write : commits.get(commitIndex)) {
          if (keyRanks[write.key()] * chunkCount / keyCount == chunk) {
            writes.add(write);
            commitIndexes.add(commitIndex);
          }
        }
      }
      List<CommitRows> batches = new ArrayList<>();
      for (int from = 0; from < writes.size(); from += batchRowCount) {
        int to = Math.min(writes.size(), from + batchRowCount);
        batches.add(buildCommitRows(writes.subList(from, to), commitIndexes.subList(from, to)));
      }
      chunks.add(engine.prepareChunk(base, batches));
    }
    return new Attempt(history.size(), commits, engine.finishPrepare(base, chunks));
  }

  /** Under a merge rule, it reduces the rows of a single commit, as a spill file does. */
  private CommitRows buildCommitRows(List<Write> writes, List<Integer> commitIndexes) {
    ChangeBatch changes = buildChanges(writes);
    int[] indexes = commitIndexes.stream().mapToInt(Integer::intValue).toArray();
    if (mergeModel == null) {
      return new CommitRows(changes, indexes);
    }
    Map<Integer, WriteMode> modes = new HashMap<>();
    for (int row = 0; row < indexes.length; row++) {
      modes.put(indexes[row], writes.get(row).input().mode());
    }
    if (modes.size() == 1 && !modes.containsValue(WriteMode.VERBATIM)) {
      changes = RowMerger.reduceRows(definition, modes.get(indexes[0]), List.of(changes));
    }
    return new CommitRows(changes, Arrays.copyOf(indexes, changes.rows().rowCount()), modes);
  }

  /** Prepares one commit against the head, in at most {@code chunkCount} early chunks. */
  List<EarlyChunk> prepareEarlyChunks(TableEngine engine, List<Write> writes, int chunkCount) {
    return writes.stream()
        .collect(
            Collectors.groupingBy(
                write -> keyRanks[write.key()] * chunkCount / keyCount,
                TreeMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(chunk ->
            engine.prepareEarlyChunk(
                createFullBase(),
                List.of(
                    new CommitRows(
                        buildChanges(chunk),
                        new int[chunk.size()],
                        mergeModel == null
                            ? Map.of()
                            : Map.of(0, chunk.getFirst().input().mode())))))
        .toList();
  }

  List<EarlyChunk> advanceChunks(List<EarlyChunk> chunks) {
    return chunks.stream()
        .map(chunk -> chunk.advanceBase(createFullBase().buckets(), epoch))
        .toList();
  }

  Attempt finishEarlyAttempt(TableEngine engine, List<Write> writes, List<EarlyChunk> chunks) {
    return new Attempt(
        history.size(),
        List.of(writes),
        engine.finishEarlyPrepare(createFullBase(), advanceChunks(chunks)));
  }

  private PrepareBase createFullBase() {
    SortedMap<Integer, BucketState> buckets = new TreeMap<>();
    getHead().buckets().forEach(state -> buckets.put(state.bucket(), state));
    return new PrepareBase(definition, history.size(), epoch, buckets);
  }

  /**
   * * Publishes an attempt after checking its changelog, whose changes it returns by key in the
   * form "+I value".
   */
  Map<Integer, List<String>> publishAttempt(Attempt attempt) {
    return publishAttempt(attempt, false);
  }

  /** An early commit under a merge rule {@code canAddSeveralRuns}, up to max_sorted_runs. */
  Map<Integer, List<String>> publishAttempt(Attempt attempt, boolean canAddSeveralRuns) {
    assertThat(attempt.snapshotId()).isEqualTo(history.size());
    Map<Integer, Long> values = new HashMap<>(getHead().values());
    Map<Integer, List<String>> expectedChanges = new TreeMap<>();
    for (int commitIndex = 0; commitIndex < attempt.commits().size(); commitIndex++) {
      Map<Integer, Long> netWrites = new HashMap<>();
      for (Write write : attempt.commits().get(commitIndex)) {
        if (mergeModel == null) {
          netWrites.put(write.key(), write.value());
        } else {
          mergeModel.applyWrite(write, makeComparable(createRow(write)), values, netWrites);
        }
      }
      if (mergeModel != null) {
        mergeModel.finishCommit(netWrites);
      }
      String suffix = " @" + commitIndex;
      netWrites.forEach((key, value) -> {
        Long oldValue = value == null ? values.remove(key) : values.put(key, value);
        if (oldValue != null) {
          expectedChanges
              .computeIfAbsent(key, _ -> new ArrayList<>())
              .add((value == null ? "-D " : "-U ") + oldValue + suffix);
        }
        if (value != null) {
          expectedChanges
              .computeIfAbsent(key, _ -> new ArrayList<>())
              .add((oldValue == null ? "+I " : "+U ") + value + suffix);
        }
      });
    }
    Map<Integer, List<String>> changes = readChanges(attempt);
    assertThat(changes)
        .as("changes of snapshot %d", attempt.snapshotId())
        .isEqualTo(expectedChanges);
    List<BucketState> buckets = new ArrayList<>(getHead().buckets());
    List<ObjectRef> addedFiles = new ArrayList<>();
    for (BucketState state : attempt.result().buckets()) {
      BucketState base = buckets.set(state.bucket(), state);
      assertThat(state.runs().size())
          .isLessThanOrEqualTo(
              canAddSeveralRuns ? definition.options().maxSortedRuns() : base.runs().size() + 1);
      assertThat(state.version()).isNotIn(0L, base.version());
      assertThat(BucketDelta.computeDelta(base, state).applyTo(base)).isEqualTo(state);
      Map<Object, ObjectRef> addedParts = listFileParts(state);
      addedParts.keySet().removeAll(listFileParts(base).keySet());
      addedFiles.addAll(addedParts.values());
    }
    assertThat(addedFiles)
        .as("parts of a file enter in one snapshot")
        .noneMatch(publishedFiles::contains);
    publishedFiles.addAll(addedFiles);
    history.add(new Version(definition, buckets, values));
    changes
        .values()
        .forEach(list -> list.replaceAll(change -> change.substring(0, change.indexOf(" @"))));
    return changes;
  }

  private static Map<Object, ObjectRef> listFileParts(BucketState state) {
    Map<Object, ObjectRef> files = new HashMap<>();
    for (SortedRun run : state.runs()) {
      run.slices().forEach(slice -> files.put(slice, slice.file()));
      run.positionLists().forEach(list -> files.put(list, list.file()));
    }
    return files;
  }

  /** Publishes one commit, or with no writes a snapshot that only installs compactions. */
  Map<Integer, List<String>> commitWrites(TableEngine engine, Write... writes) {
    return publishAttempt(
        prepareAttempt(
            engine,
            writes.length == 0 ? List.of() : List.of(List.of(writes)),
            1,
            Integer.MAX_VALUE));
  }

  /** Publishes a snapshot with one random change of a column. */
  void alterTable(long nextValue, SplittableRandom random) {
    definition = extras.alterDefinition(definition, history.size(), nextValue, random);
    history.add(new Version(definition, getHead().buckets(), getHead().values()));
  }

  List<CompactionTask> planCompactions(TableEngine engine, boolean isFull) {
    return engine.planCompactions(definition, getHead().buckets(), epoch, 0, _ -> isFull, Set.of());
  }

  /** Plans, runs and installs compactions until none is left. */
  void finishCompactions(TableEngine engine, boolean isFull) {
    planCompactions(engine, isFull).forEach(CompactionTask::runTask);
    for (int round = 0; engine.hasPendingCompactions(); round++) {
      assertThat(round).as("compaction rounds").isLessThan(500);
      assertThat(commitWrites(engine)).isEmpty();
      planCompactions(engine, isFull).forEach(CompactionTask::runTask);
    }
  }

  /** Compares scans, lookups and the verification of a snapshot with the map. */
  void checkVersion(TableEngine engine, Version version) {
    checkReads(engine, version);
    for (BucketState bucket : version.buckets()) {
      assertThat(engine.verifyBucket(version.definition(), bucket)).isEmpty();
    }
  }

  void checkReads(TableEngine engine, Version version) {
    TableSchema schema = version.definition().schema();
    Map<Integer, Long> scanned = new HashMap<>();
    for (BucketState bucket : version.buckets()) {
      int previousSize = scanned.size();
      engine
          .scanBucket(
              version.definition(),
              bucket,
              IntStream.range(0, schema.columns().size()).boxed().toList(),
              List.of())
          .forEachRemaining(batch ->
              parseRows(schema, batch)
                  .forEach(write ->
                      assertThat(scanned.put(write.key(), write.value()))
                          .as("second row of a key")
                          .isNull()));
      if (bucket.hasSharedSlices()) {
        assertThat(bucket.liveRowCount()).isGreaterThanOrEqualTo(scanned.size() - previousSize);
      } else {
        assertThat(bucket.liveRowCount()).isEqualTo(scanned.size() - previousSize);
      }
    }
    assertThat(version.buckets().stream().mapToLong(BucketState::getCountedRows).sum())
        .isEqualTo(scanned.size());
    assertThat(scanned).isEqualTo(version.values());
    // Descending key numbers, with the first ones repeated.
    int[] requestKeys =
        IntStream.range(0, keyCount + 3).map(index -> keyCount - 1 - index % keyCount).toArray();
    for (int from = 0; from < requestKeys.length; from += 16) {
      checkLookup(
          engine,
          version,
          Arrays.copyOfRange(requestKeys, from, Math.min(requestKeys.length, from + 16)));
    }
  }

  void checkLookup(TableEngine engine, Version version, int... keys) {
    LookupResult result =
        engine.lookUpRows(version.definition(), version.buckets()::get, buildKeyRows(keys));
    int[] expectedIndexes =
        IntStream.range(0, keys.length)
            .filter(index -> version.values().containsKey(keys[index]))
            .toArray();
    assertThat(result.requestIndexes()).isEqualTo(expectedIndexes);
    assertThat(parseRows(version.definition().schema(), result.rows()))
        .isEqualTo(
            Arrays.stream(expectedIndexes)
                .mapToObj(index -> put(keys[index], version.values().get(keys[index])))
                .toList());
  }

  /**
   * Scans the value column, or no column, where the value is at least {@code minimumValue} and the
   * text is not null.
   */
  void checkFilteredScan(TableEngine engine, Version version, long minimumValue) {
    TableSchema schema = definition.schema();
    int valueIndex = schema.findFieldIndex(1);
    ColumnDefinition text = schema.columns().get(schema.findFieldIndex(columns.size() - 1));
    List<ColumnFilter> filters =
        List.of(
            new ColumnFilter(
                schema.columns().get(valueIndex),
                ColumnFilter.Operator.GREATER_OR_EQUAL,
                new LongColumn(1, new long[] {minimumValue}, null)),
            new ColumnFilter(
                text,
                ColumnFilter.Operator.IS_NOT_NULL,
                ColumnValues.buildColumn(text.type(), List.of())));
    List<Long> scanned = new ArrayList<>();
    AtomicLong rowCount = new AtomicLong();
    for (BucketState bucket : version.buckets()) {
      engine
          .scanBucket(definition, bucket, List.of(valueIndex), filters)
          .forEachRemaining(batch ->
              ColumnValues.getRows(columns.subList(0, 1), batch)
                  .forEach(row -> scanned.add((Long) row.getFirst())));
      engine
          .scanBucket(definition, bucket, List.of(), List.of())
          .forEachRemaining(batch -> rowCount.addAndGet(batch.rowCount()));
    }
    assertThat(scanned.stream().sorted().toList())
        .isEqualTo(
            version.values().values().stream()
                .filter(value -> value >= minimumValue && value % 5 != 0)
                .sorted()
                .toList());
    assertThat(rowCount).hasValue(version.values().size());
    var plan =
        new ScanPlan(
            List.of(new ScanOutput(ScanOutput.Function.VALUE, valueIndex)), filters, false, null);
    assertThat(scanWithRestarts(engine, version, plan)).isEqualTo(scanned);
  }

  /** Reads each batch with a new cursor, as the successors of failing owners would. */
  private List<Long> scanWithRestarts(TableEngine engine, Version version, ScanPlan plan) {
    List<Long> values = new ArrayList<>();
    ScanPosition position = ScanPosition.START;
    while (position.bucketIndex() < version.buckets().size()) {
      var cursor = new PlanCursor(engine, definition, version.buckets(), plan, position, 0);
      cursor.readBatch();
      PlanCursor.Result result = cursor.takeResult();
      ColumnValues.getRows(columns.subList(0, 1), result.rows())
          .forEach(row -> values.add((Long) row.getFirst()));
      position = result.end();
    }
    return values;
  }

  /** Counts the rows of the head that equal the row of {@code rowValue} in each extra column. */
  void checkExtraFilters(TableEngine engine, long rowValue) {
    for (ColumnDefinition column : definition.schema().columns()) {
      if (column.fieldId() > columns.size()) {
        Object operand = extras.computeValue(column, rowValue);
        ColumnFilter filter =
            new ColumnFilter(
                column,
                operand == null ? ColumnFilter.Operator.IS_NULL : ColumnFilter.Operator.EQUAL,
                ColumnValues.buildColumn(column.type(), Stream.ofNullable(operand).toList()));
        AtomicLong rowCount = new AtomicLong();
        getHead()
            .buckets()
            .forEach(bucket ->
                engine
                    .scanBucket(definition, bucket, List.of(), List.of(filter))
                    .forEachRemaining(batch -> rowCount.addAndGet(batch.rowCount())));
        assertThat(rowCount)
            .as("rows with %s=%s", column, operand)
            .hasValue(
                getHead().values().values().stream()
                    .filter(value -> Objects.equals(extras.computeValue(column, value), operand))
                    .count());
      }
    }
  }

  private Map<Integer, List<String>> readChanges(Attempt attempt) {
    Map<Integer, List<String>> changes = new TreeMap<>();
    for (ChangelogFile file : attempt.result().changelogFiles()) {
      ByteBuffer content = store.readObject(file.file().getName(TABLE_ID));
      assertThat(content.remaining()).isEqualTo(file.file().sizeBytes());
      ChangelogReader reader = ChangelogReader.wrapFile(content);
      PositionList skipped = file.skippedRows();
      assertThat(reader.getSnapshotId()).isEqualTo(skipped == null ? attempt.snapshotId() : 0);
      BitSet skippedRows =
          skipped == null
              ? new BitSet()
              : EarlyCommit.decodeSkippedRows(
                  file,
                  store.readRange(
                      skipped.file().getName(TABLE_ID), skipped.offset(), skipped.length()));
      int changeCount = 0;
      BitSet buckets = new BitSet();
      for (int batchIndex = 0; batchIndex < reader.getBatchCount(); batchIndex++) {
        io.foldlake.changelog.ChangelogBatch batch = reader.readBatch(batchIndex);
        byte[] kinds = batch.decodeKinds();
        int[] commitIndexes = batch.decodeCommitIndexes();
        List<Write> rows =
            parseRows(definition.schema(), batch.decodeRows(definition.schema().columns()));
        for (int row = 0; row < rows.size(); row++) {
          Write write = rows.get(row);
          buckets.set(keyBuckets[write.key()]);
          if (skippedRows.get(changeCount + row)) {
            continue;
          }
          changes
              .computeIfAbsent(write.key(), key -> new ArrayList<>())
              .add(
                  List.of("+I ", "-U ", "+U ", "-D ").get(kinds[row])
                      + write.value()
                      + " @"
                      + commitIndexes[row]);
        }
        changeCount += rows.size();
      }
      assertThat(changeCount).isEqualTo(file.changeCount());
      assertThat(file.buckets()).isEqualTo(buckets);
    }
    return changes;
  }

  private RowBatch buildKeyRows(int[] keys) {
    RowBatchBuilder builder = new RowBatchBuilder(columns.subList(1, columns.size() - 2));
    Arrays.stream(keys).forEach(key -> builder.addValues(keyShape.createKey(key)));
    return builder.buildBatch();
  }

  ChangeBatch buildChanges(List<Write> writes) {
    RowBatchBuilder builder = new RowBatchBuilder(definition.schema().columns());
    BitSet deletes = new BitSet();
    for (int row = 0; row < writes.size(); row++) {
      Write write = writes.get(row);
      deletes.set(row, write.value() == null);
      builder.addValues(extras.expandRow(definition.schema(), createRow(write)));
    }
    return new ChangeBatch(builder.buildBatch(), deletes);
  }

  /** A negative value gives a text of that many characters. */
  private List<Object> createRow(Write write) {
    int key = write.key();
    long value = write.value() == null ? 0 : write.value();
    List<Object> row = new ArrayList<>();
    row.add(value);
    row.addAll(keyShape.createKey(key));
    row.add(
        value < 0
            ? "x".repeat((int) -value)
            : value % 5 == 0 ? null : "text " + value + "-".repeat((int) (value % 13)));
    row.add(value % 3 == 0 ? null : BigDecimal.valueOf(value - key));
    if (mergeModel != null) {
      mergeModel.applyInput(write, row);
    }
    return row;
  }

  /** Returns the key and value of each row, after checking all its other columns. */
  private List<Write> parseRows(TableSchema schema, RowBatch batch) {
    List<Write> writes = new ArrayList<>();
    for (List<Object> values : ColumnValues.getRows(schema.columns(), batch)) {
      List<Object> row = makeComparable(values);
      List<Object> coreRow = extras.selectCoreRow(schema, row);
      Write write =
          new Write(
              requireNonNull(keyNumbers.get(coreRow.subList(1, coreRow.size() - 2))),
              mergeModel == null ? (Long) coreRow.getFirst() : mergeModel.getRowId(row));
      if (mergeModel == null
          && !row.equals(makeComparable(extras.expandRow(schema, createRow(write))))) {
        throw new AssertionError("row=%s differs from the written row of %s".formatted(row, write));
      }
      writes.add(write);
    }
    return writes;
  }

  private static List<Object> makeComparable(List<Object> values) {
    List<Object> comparable = new ArrayList<>(values);
    comparable.replaceAll(
        value -> value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value);
    return comparable;
  }
}
