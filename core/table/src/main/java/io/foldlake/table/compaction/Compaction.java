package io.foldlake.table.compaction;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceKeys;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.RunOrigin;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.positions.PositionStore;
import io.foldlake.table.positions.RunDraft;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The replacement of adjacent runs of one bucket by one run: its merge, and its installation in a
 * later state.
 */
public final class Compaction {
  private final CompactionPlan plan;
  private final long epoch;
  private final boolean isSmall;
  private final boolean isResident;
  private volatile BucketState latestState;
  private volatile boolean isCancelled;
  private volatile @Nullable Output output;

  /**
   * The result of the merge.
   *
   * @param slices the output run's slices, kept and written
   * @param writtenSlices those that were written, to whose concatenation the output positions refer
   * @param carriedPositions what the inputs record against slices that were not rewritten
   * @param startRunIds the runs whose positions the merge applied
   * @param foreignRowCount the rows of other buckets that it dropped, and that were not marked
   */
  record Output(
      List<Slice> slices,
      List<Slice> writtenSlices,
      List<RowMapping> mappings,
      OutputPositions tombstonePositions,
      DeletedPositions carriedPositions,
      Set<Long> startRunIds,
      long foreignRowCount,
      RunOrigin origin) {}

  Compaction(CompactionPlan plan, long epoch, boolean isSmall, boolean isResident) {
    this.plan = plan;
    this.epoch = epoch;
    this.isSmall = isSmall;
    this.isResident = isResident;
    latestState = plan.state();
  }

  public int getBucket() {
    return plan.state().bucket();
  }

  CompactionPlan getPlan() {
    return plan;
  }

  long getEpoch() {
    return epoch;
  }

  boolean isSmall() {
    return isSmall;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  /** Ends the merge and keeps its output from being installed. */
  public void cancelMerge() {
    isCancelled = true;
  }

  @Nullable Output getOutput() {
    return output;
  }

  /** Makes the compaction installable; the files of {@code output} must be durable. */
  void setOutput(Output output) {
    this.output = output;
  }

  /** Notes a newly published state, and returns whether the inputs are live in it. */
  boolean followState(BucketState state) {
    boolean isLive = findInputs(state.runs()) >= 0;
    if (isLive) {
      latestState = state;
    }
    return isLive;
  }

  /**
   * Returns the index in {@code runs} from which exactly the input runs and their slices follow, or
   * -1.
   */
  int findInputs(List<SortedRun> runs) {
    List<SortedRun> inputs = plan.inputs();
    for (int index = 0; index + inputs.size() <= runs.size(); index++) {
      if (runs.get(index).runId() == inputs.getFirst().runId()) {
        return runs.subList(index, index + inputs.size()).equals(inputs) ? index : -1;
      }
    }
    return -1;
  }

  /**
   * Merges the inputs into {@code writer}. It starts from the latest published state, since the
   * younger runs of the planned state may have expired while the task waited.
   *
   * @return a function that describes the output once {@code writer} is flushed
   */
  Supplier<Output> mergeInputs(
      SliceStore store,
      PositionStore positionStore,
      TableDefinition definition,
      SliceWriter writer) {
    TableSchema schema = definition.schema();
    List<SortedRun> startRuns = latestState.runs();
    List<DeletedPositions> startPositions =
        positionStore.loadPositions(startRuns.subList(findInputs(startRuns), startRuns.size()));
    List<MergeLayout.Section> sections =
        MergeLayout.divideInputs(
            plan.inputs(),
            slice ->
                plan.selector()
                    .mustRewrite(
                        slice,
                        DeletedPositions.countDeletedRows(startPositions, SliceId.of(slice))));
    long inputRowCount =
        plan.inputs().stream()
            .flatMap(run -> run.slices().stream())
            .mapToLong(Slice::rowCount)
            .sum();
    MergePolicy policy = new MergePolicy(definition.options().maxSortedRuns());
    MergeOutput mergeOutput =
        new MergeOutput(store, definition, inputRowCount, () -> startBatch(store, policy));
    List<RowMapping> mappings = new ArrayList<>();
    List<List<Slice>> sectionSlices = new ArrayList<>();
    long foreignRowCount = 0;
    boolean keepsDeletedRows = false;
    boolean keepsTombstones = definition.options().merge().keepsTombstones();
    for (MergeLayout.Section section : sections) {
      if (section.isKept()) {
        Slice slice = section.slices().getFirst().slice();
        keepsDeletedRows |=
            DeletedPositions.countDeletedRows(startPositions, SliceId.of(slice))
                > (keepsTombstones ? slice.tombstoneCount() : 0);
        sectionSlices.add(List.of(slice));
        continue;
      }
      SortedMap<Integer, List<RunCursor.Input>> inputsByRun = new TreeMap<>();
      for (MergeLayout.RunSlice input : section.slices()) {
        SliceId id = SliceId.of(input.slice());
        RoaringBitmap deletedRows = DeletedPositions.computeDeletionVector(startPositions, id);
        RoaringBitmap foreignRows = SliceKeys.readForeignRows(store, schema, input.slice());
        foreignRowCount += RoaringBitmap.andNotCardinality(foreignRows, deletedRows);
        mappings.add(
            new RowMapping(
                id,
                foreignRows.isEmpty() ? deletedRows : RoaringBitmap.or(deletedRows, foreignRows),
                new OutputPositions()));
        inputsByRun
            .computeIfAbsent(input.runIndex(), runIndex -> new ArrayList<>())
            .add(new RunCursor.Input(input.slice(), mappings.getLast(), foreignRows));
      }
      SliceWriter.Segment segment = writer.startSegment(getBucket(), isResident);
      mergeOutput.setSegment(segment);
      new RunMerger(RunCursor.openCursors(store, schema, inputsByRun.values()), mergeOutput)
          .mergeRuns();
      sectionSlices.add(segment.getSlices());
    }
    Set<SliceId> rewrittenIds =
        mappings.stream().map(RowMapping::input).collect(Collectors.toSet());
    DeletedPositions carriedPositions =
        DeletedPositions.computeUnion(
            positionStore.loadPositions(plan.inputs()), target -> !rewrittenIds.contains(target));
    Set<Long> startRunIds = startRuns.stream().map(SortedRun::runId).collect(Collectors.toSet());
    OutputPositions tombstonePositions = mergeOutput.getTombstonePositions();
    long droppedRowCount = foreignRowCount;
    RunOrigin origin = keepsDeletedRows ? RunOrigin.PARTIAL_MERGE : RunOrigin.COMPLETE_MERGE;
    return () -> {
      List<Slice> slices = new ArrayList<>();
      List<Slice> writtenSlices = new ArrayList<>();
      for (int index = 0; index < sections.size(); index++) {
        slices.addAll(sectionSlices.get(index));
        writtenSlices.addAll(sections.get(index).isKept() ? List.of() : sectionSlices.get(index));
      }
      return new Output(
          slices,
          writtenSlices,
          mappings,
          tombstonePositions,
          carriedPositions,
          startRunIds,
          droppedRowCount,
          origin);
    };
  }

  /**
   * Gives the written files of a large merge row files if most of its input has them. Commits would
   * otherwise read the output by column until they had built those themselves.
   */
  void preloadOutput(SliceStore store, TableDefinition definition, Output merged) {
    if (isSmall || !hasInputRowFiles(store)) {
      return;
    }
    MergePolicy policy = new MergePolicy(definition.options().maxSortedRuns());
    for (Slice slice : merged.writtenSlices()) {
      var _ = startBatch(store, policy);
      store.openFile(slice.file()).preloadContent(true);
    }
  }

  private boolean hasInputRowFiles(SliceStore store) {
    long balanceBytes = 0;
    for (SortedRun run : plan.inputs()) {
      for (Slice slice : run.slices()) {
        DataFile file = store.findOpenFile(slice.file());
        balanceBytes += (file != null && file.hasRowFile() ? 1 : -1) * slice.decodedBytes();
      }
    }
    return balanceBytes > 0;
  }

  /**
   * Called once for each batch of the merge, and returns the older runs. It ends the merge if the
   * compaction was cancelled, and lets prepares go first unless commits to the bucket are about to
   * wait for the merge.
   */
  private List<SortedRun> startBatch(SliceStore store, MergePolicy policy) {
    if (!policy.isUrgent(latestState.runs().size() + 2)) {
      store.getScheduler().getCommitGate().awaitTurn();
    }
    if (isCancelled) {
      throw new CancellationException(
          "the compaction of bucket=%d is obsolete".formatted(getBucket()));
    }
    List<SortedRun> runs = latestState.runs();
    return runs.subList(0, findInputs(runs));
  }

  /**
   * Replaces the inputs in {@code runs}, which include this snapshot's commits, if exactly they are
   * live. Returns whether it did. The compaction is unchanged, since the attempt may be discarded.
   */
  public boolean installOutput(List<RunDraft> runs, PositionStore positionStore, long randomBits) {
    Output merged = requireNonNull(output);
    List<SortedRun> currentRuns = runs.stream().map(RunDraft::run).toList();
    int from = findInputs(currentRuns);
    if (from < 0) {
      return false;
    }
    int to = from + plan.inputs().size();
    List<DeletedPositions> laterPositions = new ArrayList<>();
    List<SortedRun> laterPublishedRuns = new ArrayList<>();
    for (RunDraft run : runs.subList(to, runs.size())) {
      DeletedPositions newPositions = run.newPositions();
      if (newPositions != null) {
        laterPositions.add(newPositions);
      } else if (!merged.startRunIds().contains(run.run().runId())) {
        laterPublishedRuns.add(run.run());
      }
    }
    laterPositions.addAll(positionStore.loadPositions(laterPublishedRuns));
    OutputPositions deletedPositions = merged.tombstonePositions().copyPositions();
    for (RowMapping mapping : merged.mappings()) {
      mapping.translateRows(
          DeletedPositions.computeDeletionVector(laterPositions, mapping.input()),
          deletedPositions);
    }
    Set<SliceId> liveTargets = SliceId.collectIds(currentRuns.subList(0, from));
    merged.slices().forEach(slice -> liveTargets.add(SliceId.of(slice)));
    DeletedPositions positions =
        DeletedPositions.computeUnion(
            List.of(
                merged.carriedPositions(),
                dividePositions(deletedPositions, merged.writtenSlices())),
            liveTargets::contains);
    runs.subList(from, to).clear();
    if (!merged.slices().isEmpty() || !positions.isEmpty()) {
      runs.add(
          from,
          RunDraft.createRun(
              merged.origin().createRunId(randomBits), merged.slices(), positions, !isSmall));
    }
    return true;
  }

  /** Returns by how much {@link #installOutput} lowers the bucket's live row count. */
  public long getForeignRowCount() {
    return requireNonNull(output).foreignRowCount();
  }

  /** Converts positions in the concatenation of {@code slices} into rows of each slice. */
  private static DeletedPositions dividePositions(OutputPositions positions, List<Slice> slices) {
    Map<SliceId, RoaringBitmap> rowsByTarget = new LinkedHashMap<>();
    long start = 0;
    for (Slice slice : slices) {
      rowsByTarget.put(SliceId.of(slice), positions.selectRows(start, slice.rowCount()));
      start += slice.rowCount();
    }
    return new DeletedPositions(rowsByTarget);
  }
}
