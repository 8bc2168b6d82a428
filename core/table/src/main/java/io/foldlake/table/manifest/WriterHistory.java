package io.foldlake.table.manifest;

import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.manifest.WriterSegment.Block;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.WriterCommit;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * The recent commits of every writer: those of a snapshot's chain, over a log-structured list of
 * sorted segments. A checkpoint adds one run, into which it merges the younger runs of similar
 * size, so idle writers are rewritten a logarithmic number of times. A large run is divided by
 * writer id into segments, since a segment is built in memory.
 */
final class WriterHistory {
  private static final long CACHE_BYTES = 32 << 20;
  private static final int HEAP_BYTES_PER_WRITER = 128;

  /** Bounds the time of a checkpoint, for which commits wait once it is overdue. */
  private static final long MAX_MERGE_BYTES = 128 << 20;

  private record BlockKey(ObjectRef file, int offset) {}

  /** A block, and the position of each writer's commits in it. */
  private record IndexedBlock(MetadataInput input, Map<String, Integer> positionsByWriter) {}

  private final MetadataStore store;
  private final int blockBytes;
  private final int segmentBytes;
  private final BlockCache<BlockKey, IndexedBlock> cache;
  private final BlockCache<BlockKey, ImmutableRoaringBitmap> filterCache;

  WriterHistory(MetadataStore store, LogLayout layout) {
    this.store = store;
    blockBytes = layout.writerBlockBytes();
    segmentBytes = layout.writerSegmentBytes();
    filterCache =
        new BlockCache<>(store.cache(), CACHE_BYTES, ImmutableRoaringBitmap::serializedSizeInBytes);
    cache =
        new BlockCache<>(
            store.cache(),
            CACHE_BYTES,
            block ->
                block.input().getSizeBytes()
                    + (long) block.positionsByWriter().size() * HEAP_BYTES_PER_WRITER);
  }

  /** Returns the last {@code maxCount} retained commits of the writer, oldest first. */
  List<WriterCommit> findCommits(LoggedSnapshot snapshot, String writerId, int maxCount) {
    return findCommits(snapshot, writerId, maxCount, snapshot.getWriterCutoffMillis());
  }

  List<WriterCommit> findCommits(
      LoggedSnapshot snapshot, String writerId, int maxCount, long cutoffMillis) {
    List<WriterCommit> newestFirst = new ArrayList<>();
    for (ChainLink link : snapshot.chain.reversed()) {
      if (isComplete(newestFirst, maxCount)) {
        break;
      }
      for (WriterCommit commit : link.getCommits(writerId).reversed()) {
        if (!new TimedCommit(commit, link.getTimestampMillis()).isExpired(cutoffMillis)) {
          newestFirst.add(commit);
        }
      }
    }
    for (WriterSegment segment : snapshot.checkpoint.writerSegments().reversed()) {
      if (isComplete(newestFirst, maxCount)) {
        break;
      }
      if (segment.isExpired(cutoffMillis)) {
        continue;
      }
      for (TimedCommit timed : readCommits(segment, writerId).reversed()) {
        if (!timed.isExpired(cutoffMillis)) {
          newestFirst.add(timed.commit());
        }
      }
    }
    return List.copyOf(newestFirst.subList(0, Math.min(maxCount, newestFirst.size())).reversed());
  }

  /** See {@link Snapshot#listWriterIds}. */
  List<String> listWriterIds(LoggedSnapshot snapshot, String afterWriterId, int maxCount) {
    NavigableSet<String> writerIds = new TreeSet<>();
    snapshot.chain.forEach(
        link -> link.writerCommits.forEach(commit -> writerIds.add(commit.writerId())));
    for (WriterSegment segment : snapshot.checkpoint.writerSegments()) {
      segment.blocks().stream()
          .filter(block -> block.lastWriterId().compareTo(afterWriterId) > 0)
          .flatMap(block -> getBlock(segment, block).positionsByWriter().keySet().stream().sorted())
          .filter(writerId -> writerId.compareTo(afterWriterId) > 0)
          .limit(maxCount)
          .forEach(writerIds::add);
    }
    return writerIds.tailSet(afterWriterId, false).stream().limit(maxCount).toList();
  }

  private static boolean isComplete(List<WriterCommit> newestFirst, int maxCount) {
    return newestFirst.size() >= maxCount
        || (!newestFirst.isEmpty() && newestFirst.getLast().sequence() == 1);
  }

  private List<TimedCommit> readCommits(WriterSegment segment, String writerId) {
    Block block = segment.findBlock(writerId);
    if (block == null
        || !segment
            .filter()
            .canContain(
                WriterFilter.hashWriterId(writerId), page -> getFilterPage(segment.file(), page))) {
      return List.of();
    }
    IndexedBlock indexed = getBlock(segment, block);
    Integer position = indexed.positionsByWriter().get(writerId);
    return position == null
        ? List.of()
        : TimedCommit.readCommits(indexed.input().forkAt(position), writerId);
  }

  private ImmutableRoaringBitmap getFilterPage(ObjectRef file, WriterFilter.Page page) {
    return filterCache.getBlock(
        new BlockKey(file, page.offset()),
        () ->
            new ImmutableRoaringBitmap(
                ByteBuffer.wrap(store.readBlock(file, page.offset(), page.length()).readBytes())));
  }

  private IndexedBlock getBlock(WriterSegment segment, Block block) {
    return cache.getBlock(
        new BlockKey(segment.file(), block.offset()), () -> indexBlock(segment, block));
  }

  private IndexedBlock indexBlock(WriterSegment segment, Block block) {
    MetadataInput input = store.readBlock(segment.file(), block.offset(), block.length());
    Map<String, Integer> positionsByWriter = new HashMap<>();
    while (input.hasRemaining()) {
      String writerId = input.readString();
      positionsByWriter.put(writerId, input.getPosition());
      TimedCommit.readCommits(input, writerId);
    }
    return new IndexedBlock(input, positionsByWriter);
  }

  /** Returns the segments of a checkpoint of {@code snapshot}, writing at most one run. */
  List<WriterSegment> appendChain(LoggedSnapshot snapshot, long epoch) {
    List<WriterSegment> segments = new ArrayList<>(snapshot.checkpoint.writerSegments());
    segments.removeIf(segment -> segment.isExpired(snapshot.getWriterCutoffMillis()));
    NavigableMap<String, List<TimedCommit>> chainCommits = new TreeMap<>();
    long commitCount = 0;
    for (ChainLink link : snapshot.chain) {
      commitCount += link.writerCommits.size();
      for (WriterCommit commit : link.writerCommits) {
        chainCommits
            .computeIfAbsent(commit.writerId(), _ -> new ArrayList<>())
            .add(new TimedCommit(commit, link.getTimestampMillis()));
      }
    }
    List<Cursor> oldestFirst = new ArrayList<>(List.of(new Cursor(chainCommits.values())));
    long mergeBytes = 0;
    while (!segments.isEmpty()) {
      List<WriterSegment> run = findLastRun(segments);
      long runCommitCount = run.stream().mapToLong(WriterSegment::commitCount).sum();
      long runBytes = run.stream().mapToLong(segment -> segment.file().sizeBytes()).sum();
      if (runCommitCount > 2 * commitCount || mergeBytes + runBytes > MAX_MERGE_BYTES) {
        break;
      }
      commitCount += runCommitCount;
      mergeBytes += runBytes;
      run.reversed().forEach(input -> oldestFirst.addFirst(new Cursor(input)));
      run.clear();
    }
    // The blocks of one segment, and their copies in the messages to its replicas.
    segments.addAll(
        HeapGuard.callWithMemory(
            2 * Math.min(mergeBytes, segmentBytes),
            () -> writeMergedRun(oldestFirst, snapshot, epoch)));
    return List.copyOf(segments);
  }

  /**
   * Returns a view of the segments that the last merge wrote. All but its last one are full. Taking
   * two runs for one only merges them together.
   */
  private List<WriterSegment> findLastRun(List<WriterSegment> segments) {
    int firstIndex = segments.size() - 1;
    while (firstIndex > 0
        && segments.get(firstIndex - 1).file().sizeBytes() >= segmentBytes
        && segments.get(firstIndex - 1).timestampMillis() == segments.getLast().timestampMillis()) {
      firstIndex--;
    }
    return segments.subList(firstIndex, segments.size());
  }

  private List<WriterSegment> writeMergedRun(
      List<Cursor> oldestFirst, LoggedSnapshot snapshot, long epoch) {
    List<WriterSegment> run = new ArrayList<>();
    var builder = new SegmentBuilder(store.createObject(ObjectRef.Kind.WRITERS, epoch));
    long cutoffMillis = snapshot.getWriterCutoffMillis();
    for (String writerId; (writerId = findLeastWriterId(oldestFirst)) != null; ) {
      List<TimedCommit> commits = new ArrayList<>();
      for (Cursor cursor : oldestFirst) {
        if (writerId.equals(cursor.peekWriterId())) {
          commits.addAll(cursor.takeCommits());
        }
      }
      commits.removeIf(commit -> commit.isExpired(cutoffMillis));
      if (!commits.isEmpty()) {
        builder.addWriter(
            writerId,
            commits.subList(
                Math.max(0, commits.size() - Snapshot.WRITER_HISTORY_LENGTH), commits.size()));
      }
      if (builder.sizeBytes >= segmentBytes) {
        builder.writeSegment(snapshot.getTimestampMillis()).ifPresent(run::add);
        builder = new SegmentBuilder(store.createObject(ObjectRef.Kind.WRITERS, epoch));
      }
    }
    builder.writeSegment(snapshot.getTimestampMillis()).ifPresent(run::add);
    return run;
  }

  private static @Nullable String findLeastWriterId(List<Cursor> cursors) {
    String least = null;
    for (Cursor cursor : cursors) {
      String writerId = cursor.peekWriterId();
      if (writerId != null && (least == null || writerId.compareTo(least) < 0)) {
        least = writerId;
      }
    }
    return least;
  }

  /** Reads the writers of a segment in order, one block at a time. */
  private final class Cursor {
    private final Deque<List<TimedCommit>> decodedWriters = new ArrayDeque<>();
    private final Iterator<Block> blocks;
    private final @Nullable ObjectRef file;

    Cursor(Collection<List<TimedCommit>> writers) {
      decodedWriters.addAll(writers);
      blocks = Collections.emptyIterator();
      file = null;
    }

    Cursor(WriterSegment segment) {
      blocks = segment.blocks().iterator();
      file = segment.file();
    }

    @Nullable String peekWriterId() {
      if (decodedWriters.isEmpty() && file != null && blocks.hasNext()) {
        Block block = blocks.next();
        MetadataInput input = store.readBlock(file, block.offset(), block.length());
        while (input.hasRemaining()) {
          decodedWriters.add(TimedCommit.readCommits(input, input.readString()));
        }
      }
      return decodedWriters.isEmpty()
          ? null
          : decodedWriters.getFirst().getFirst().commit().writerId();
    }

    List<TimedCommit> takeCommits() {
      return decodedWriters.removeFirst();
    }
  }

  private final class SegmentBuilder {
    private final ObjectRef file;
    private final List<ByteBuffer> encodedBlocks = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final LongStream.Builder writerHashes = LongStream.builder();
    private @Nullable MetadataOutput output;
    private String lastWriterId = "";
    private int sizeBytes;
    private long commitCount;
    private boolean hasSourcePositions;

    SegmentBuilder(ObjectRef file) {
      this.file = file;
    }

    void addWriter(String writerId, List<TimedCommit> commits) {
      if (output == null) {
        output = new MetadataOutput(file);
      }
      output.writeString(writerId);
      TimedCommit.writeCommits(output, commits);
      lastWriterId = writerId;
      writerHashes.add(WriterFilter.hashWriterId(writerId));
      commitCount += commits.size();
      hasSourcePositions |= commits.getLast().commit().sourcePosition() != null;
      if (output.getSizeBytes() >= blockBytes) {
        finishBlock();
      }
    }

    private void finishBlock() {
      if (output != null) {
        ByteBuffer encoded = output.finishBlock();
        blocks.add(new Block(sizeBytes, encoded.remaining(), lastWriterId));
        encodedBlocks.add(encoded);
        sizeBytes += encoded.remaining();
        output = null;
      }
    }

    private WriterFilter.Page appendFilterPage(byte[] content) {
      var pageOutput = new MetadataOutput(file);
      pageOutput.writeBytes(content);
      encodedBlocks.add(pageOutput.finishBlock());
      var page = new WriterFilter.Page(sizeBytes, encodedBlocks.getLast().remaining());
      sizeBytes += page.length();
      return page;
    }

    Optional<WriterSegment> writeSegment(long timestampMillis) {
      finishBlock();
      WriterFilter filter =
          blocks.size() > 1
              ? WriterFilter.writeFilter(writerHashes.build().toArray(), this::appendFilterPage)
              : WriterFilter.NONE;
      return blocks.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new WriterSegment(
                  store.writeBlocks(file, encodedBlocks),
                  commitCount,
                  timestampMillis,
                  hasSourcePositions,
                  List.copyOf(blocks),
                  filter));
    }
  }
}
