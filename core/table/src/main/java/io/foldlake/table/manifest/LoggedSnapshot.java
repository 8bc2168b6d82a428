package io.foldlake.table.manifest;

import io.foldlake.table.metadata.BucketDelta;
import io.foldlake.table.metadata.BucketSplits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriterCommit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as a checkpoint and the chain of manifests after it. Shares unchanged buckets with its
 * predecessor.
 */
final class LoggedSnapshot implements Snapshot {
  final Checkpoint checkpoint;
  final List<ChainLink> chain;
  final SnapshotFootprint footprint;
  private final String tableId;
  private final WriterHistory writerHistory;
  private final Checkpoint.Content content;
  private final long timestampMillis;

  /**
   * Creates snapshot 0, or a start state from which {@link #applyManifests} rebuilds a later one.
   */
  LoggedSnapshot(
      String tableId,
      WriterHistory writerHistory,
      Checkpoint.Content content,
      long timestampMillis) {
    this(
        tableId,
        writerHistory,
        content,
        timestampMillis,
        Checkpoint.INITIAL,
        List.of(),
        SnapshotFootprint.measureBuckets(content.buckets()));
  }

  private LoggedSnapshot(
      String tableId,
      WriterHistory writerHistory,
      Checkpoint.Content content,
      long timestampMillis,
      Checkpoint checkpoint,
      List<ChainLink> chain,
      SnapshotFootprint footprint) {
    this.footprint = footprint;
    this.tableId = tableId;
    this.writerHistory = writerHistory;
    this.content = content;
    this.timestampMillis = timestampMillis;
    this.checkpoint = checkpoint;
    this.chain = chain;
  }

  /**
   * Returns {@code base} after {@code deltas}, and then after the split that {@code newDefinition}
   * can have. Throws IllegalStateException if a delta does not apply.
   */
  static List<BucketState> applyDeltas(
      List<BucketState> base, List<BucketDelta> deltas, @Nullable TableDefinition newDefinition) {
    List<BucketState> buckets = new ArrayList<>(base);
    for (BucketDelta delta : deltas) {
      buckets.set(delta.bucket(), delta.applyTo(buckets.get(delta.bucket())));
    }
    return Collections.unmodifiableList(
        newDefinition == null
            ? buckets
            : BucketSplits.splitStates(buckets, newDefinition.bucketCount()));
  }

  /**
   * Returns the snapshot after consecutive {@code manifests}, whose deltas give {@code buckets}.
   */
  LoggedSnapshot applyManifests(
      List<ObjectRef> files, List<Manifest> manifests, List<BucketState> buckets) {
    List<ChainLink> links = new ArrayList<>(chain);
    Checkpoint lastCheckpoint = checkpoint;
    TableDefinition definition = content.definition();
    for (int index = 0; index < files.size(); index++) {
      links.add(new ChainLink(files.get(index), manifests.get(index)));
      lastCheckpoint =
          Objects.requireNonNullElse(manifests.get(index).newCheckpoint(), lastCheckpoint);
      definition = Objects.requireNonNullElse(manifests.get(index).newDefinition(), definition);
    }
    long checkpointSnapshotId = lastCheckpoint.snapshotId();
    links.removeIf(link -> link.entry.summary().snapshotId() <= checkpointSnapshotId);
    return new LoggedSnapshot(
        tableId,
        writerHistory,
        new Checkpoint.Content(definition, buckets),
        links.getLast().getTimestampMillis(),
        lastCheckpoint,
        links,
        footprint.deriveFootprint(content.buckets(), buckets, links));
  }

  Checkpoint.Content getContent() {
    return content;
  }

  /** Returns the entry of a snapshot after the checkpoint. */
  IndexEntry getChainEntry(long snapshotId) {
    return chain.get(Math.toIntExact(snapshotId - checkpoint.snapshotId() - 1)).entry;
  }

  /** Returns the timestamp of the oldest snapshot whose writer commits are retained. */
  long getWriterCutoffMillis() {
    return content.definition().getWriterCutoffMillis(timestampMillis);
  }

  @Override
  public long getSnapshotId() {
    return checkpoint.snapshotId() + chain.size();
  }

  @Override
  public long getTimestampMillis() {
    return timestampMillis;
  }

  @Override
  public @Nullable String getManifestName() {
    return chain.isEmpty() ? null : chain.getLast().entry.manifest().getName(tableId);
  }

  @Override
  public TableDefinition getDefinition() {
    return content.definition();
  }

  @Override
  public List<BucketState> getBuckets() {
    return content.buckets();
  }

  @Override
  public List<WriterCommit> getWriterCommits(String writerId) {
    return writerHistory.findCommits(this, writerId, WRITER_HISTORY_LENGTH);
  }

  @Override
  public boolean retainsWriterAt(String writerId, long laterMillis) {
    long cutoffMillis =
        getDefinition().getWriterCutoffMillis(Math.max(timestampMillis, laterMillis));
    return !writerHistory.findCommits(this, writerId, 1, cutoffMillis).isEmpty();
  }

  @Override
  public List<String> listWriterIds(String afterWriterId, int maxCount) {
    return writerHistory.listWriterIds(this, afterWriterId, maxCount);
  }

  @Override
  public Optional<WriterCommit> getLastWriterCommit(String writerId) {
    List<WriterCommit> commits = writerHistory.findCommits(this, writerId, 1);
    return commits.isEmpty() ? Optional.empty() : Optional.of(commits.getFirst());
  }
}
