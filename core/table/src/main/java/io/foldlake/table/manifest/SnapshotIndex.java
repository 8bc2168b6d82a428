package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ObjectRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The index from snapshot id to {@link IndexEntry}: an append-only tree of immutable pages,
 * followed by the head's chain. A page is never rewritten, so any head finds the pages that are
 * retained, and expiry deletes pages without changing their parents.
 */
final class SnapshotIndex {
  private static final long CACHE_BYTES = 4 << 20;
  private static final int HEAP_BYTES_PER_STORED_BYTE = 5;

  /** One of the lists is empty. */
  private record PageContent(List<IndexEntry> entries, List<IndexPage> children, int sizeBytes) {}

  private final MetadataStore store;
  private final int fanOut;
  private final BlockCache<ObjectRef, PageContent> cache;

  SnapshotIndex(MetadataStore store, int fanOut) {
    this.store = store;
    this.fanOut = fanOut;
    cache =
        new BlockCache<>(
            store.cache(),
            CACHE_BYTES,
            page -> (long) page.sizeBytes() * HEAP_BYTES_PER_STORED_BYTE);
  }

  /**
   * Writes a page for the chain of {@code snapshot}, and a parent for each level that is full.
   * Returns the new roots.
   */
  List<IndexPage> appendChain(LoggedSnapshot snapshot, long epoch) {
    List<IndexPage> roots = new ArrayList<>(snapshot.checkpoint.indexRoots());
    ObjectRef leaf =
        store.writeObject(
            ObjectRef.Kind.INDEX,
            epoch,
            output ->
                output.writeList(
                    snapshot.chain,
                    link -> {
                      output.writeObject(link.entry.manifest());
                      link.entry.summary().writeTo(output);
                    }));
    roots.add(
        new IndexPage(
            leaf,
            0,
            snapshot.checkpoint.snapshotId() + 1,
            snapshot.getSnapshotId(),
            snapshot.chain.getFirst().getTimestampMillis()));
    while (roots.size() >= fanOut
        && roots.get(roots.size() - fanOut).level() == roots.getLast().level()) {
      List<IndexPage> children = roots.subList(roots.size() - fanOut, roots.size());
      ObjectRef parent =
          store.writeObject(
              ObjectRef.Kind.INDEX,
              epoch,
              output -> output.writeList(children, child -> child.writeTo(output)));
      IndexPage first = children.getFirst();
      children.clear();
      roots.add(
          new IndexPage(
              parent,
              first.level() + 1,
              first.firstSnapshotId(),
              snapshot.getSnapshotId(),
              first.firstTimestampMillis()));
    }
    return List.copyOf(roots);
  }

  private PageContent readPage(IndexPage page) {
    return cache.getBlock(
        page.file(),
        () -> {
          MetadataInput input = store.readObject(page.file());
          return page.level() == 0
              ? new PageContent(
                  input.readList(
                      _ -> new IndexEntry(input.readObject(), SnapshotSummary.readFrom(input))),
                  List.of(),
                  input.getSizeBytes())
              : new PageContent(
                  List.of(), input.readList(IndexPage::readFrom), input.getSizeBytes());
        });
  }

  /**
   * Visits the pages that overlap the inclusive range, children before their parent. Reads no page
   * of level 0.
   */
  void visitPages(List<IndexPage> pages, long firstId, long lastId, Consumer<IndexPage> visitor) {
    for (IndexPage page : pages) {
      if (firstId <= lastId && page.overlapsRange(firstId, lastId)) {
        if (page.level() > 0) {
          visitPages(readPage(page).children(), firstId, lastId, visitor);
        }
        visitor.accept(page);
      }
    }
  }

  /** Visits the entries of the inclusive range in order. */
  void visitEntries(LoggedSnapshot head, long firstId, long lastId, Consumer<IndexEntry> visitor) {
    visitPages(
        head.checkpoint.indexRoots(),
        firstId,
        lastId,
        page -> {
          if (page.level() == 0) {
            List<IndexEntry> entries = readPage(page).entries();
            for (long id = Math.max(firstId, page.firstSnapshotId());
                id <= Math.min(lastId, page.lastSnapshotId());
                id++) {
              visitor.accept(entries.get((int) (id - page.firstSnapshotId())));
            }
          }
        });
    for (long id = Math.max(firstId, head.checkpoint.snapshotId() + 1); id <= lastId; id++) {
      visitor.accept(head.getChainEntry(id));
    }
  }

  /** Returns the entry of a snapshot from 1 to the head. */
  IndexEntry getEntry(LoggedSnapshot head, long snapshotId) {
    List<IndexEntry> entries = new ArrayList<>(1);
    visitEntries(head, snapshotId, snapshotId, entries::add);
    return entries.getFirst();
  }

  /**
   * Returns the greatest id from 1 on with a timestamp of at most {@code timestampMillis}. If that
   * is below {@code floorId} or there is none, returns 0 or any id below {@code floorId}.
   */
  long findSnapshotAt(LoggedSnapshot head, long floorId, long timestampMillis) {
    long snapshotId =
        findLastEntry(head.chain.stream().map(link -> link.entry).toList(), timestampMillis);
    List<IndexPage> pages = head.checkpoint.indexRoots();
    while (snapshotId == 0) {
      Optional<IndexPage> page =
          pages.reversed().stream()
              .filter(candidate -> candidate.firstTimestampMillis() <= timestampMillis)
              .findFirst();
      if (page.isEmpty() || page.get().lastSnapshotId() < floorId) {
        break;
      }
      PageContent content = readPage(page.get());
      snapshotId = findLastEntry(content.entries(), timestampMillis);
      pages = content.children();
    }
    return snapshotId;
  }

  private static long findLastEntry(List<IndexEntry> entries, long timestampMillis) {
    for (IndexEntry entry : entries.reversed()) {
      if (entry.summary().timestampMillis() <= timestampMillis) {
        return entry.summary().snapshotId();
      }
    }
    return 0;
  }
}
