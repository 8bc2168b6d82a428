package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import io.foldlake.storage.segment.PackedStore;
import io.foldlake.store.ObjectName;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a node's copies in pages, each in time proportional to its length. A listing includes every
 * copy that exists throughout it: files are listed before the index, and a copy only ever moves
 * from a file to a segment. Thread-safe.
 */
final class ObjectListings {
  static final int PAGE_NAME_COUNT = StorageProtocol.MAX_PAGE_NAME_COUNT;
  private static final int MAX_OPEN_LISTING_COUNT = 8;

  /** What remains of a listing of all namespaces. */
  record Position(List<String> namespaces, List<String> fileNames, String previousPackedName) {}

  record Page(List<String> names, Position nextPosition) {}

  interface PageVisitor {
    void visitPage(List<String> names) throws IOException;
  }

  private final Disk disk;
  private final PackedStore packedStore;

  /**
   * The files that each unfinished listing found at its start, since a directory can only be read
   * as a whole. Guarded by this.
   */
  private final LinkedHashMap<Long, List<String>> fileNamesByListingId = new LinkedHashMap<>();

  private List<Long> oldListingIds = List.of();

  ObjectListings(Disk disk, PackedStore packedStore) {
    this.disk = disk;
    this.packedStore = packedStore;
  }

  /** Returns the sorted names after {@code previousName}. Only the last page is not full. */
  List<String> listPage(long listingId, String namespace, String previousName) throws IOException {
    List<String> fileNames;
    synchronized (this) {
      fileNames = fileNamesByListingId.remove(listingId);
    }
    if (fileNames == null) {
      fileNames = ObjectFiles.listNames(disk, namespace);
    }
    int startIndex = Math.abs(Collections.binarySearch(fileNames, previousName) + 1);
    List<String> names =
        Stream.concat(
                fileNames.subList(startIndex, fileNames.size()).stream().limit(PAGE_NAME_COUNT),
                packedStore.listNames(namespace + "/", previousName, PAGE_NAME_COUNT).stream())
            .sorted()
            .distinct()
            .limit(PAGE_NAME_COUNT)
            .toList();
    if (names.size() == PAGE_NAME_COUNT) {
      synchronized (this) {
        fileNamesByListingId.put(listingId, fileNames);
        if (fileNamesByListingId.size() > MAX_OPEN_LISTING_COUNT) {
          fileNamesByListingId.pollFirstEntry();
        }
      }
    }
    return names;
  }

  /** Returns the namespaces that have a copy or a directory. */
  List<String> listNamespaces() throws IOException {
    var namespaces = new TreeSet<>(disk.list(ObjectFiles.ROOT));
    for (List<String> names = packedStore.listNames("", "", 1); !names.isEmpty(); ) {
      String namespace = ObjectName.parseName(names.getFirst()).namespace();
      namespaces.add(namespace);
      // A tilde sorts after every placement key.
      names = packedStore.listNames("", namespace + "/~", 1);
    }
    return List.copyOf(namespaces);
  }

  /** Returns the start of a listing of all namespaces, which can include a name twice. */
  Position startListing() throws IOException {
    return new Position(disk.list(ObjectFiles.ROOT), List.of(), "");
  }

  /** Visits the pages from {@code position} to the end of the listing. */
  void visitPages(Position position, PageVisitor visitor) throws IOException {
    for (Page page = readPage(position); page != null; page = readPage(page.nextPosition)) {
      visitor.visitPage(page.names);
    }
  }

  /** Returns the page at {@code position}, or null at the end of the listing. */
  @Nullable Page readPage(Position position) throws IOException {
    List<String> namespaces = position.namespaces;
    List<String> fileNames = position.fileNames;
    while (fileNames.isEmpty() && !namespaces.isEmpty()) {
      fileNames = ObjectFiles.listNames(disk, namespaces.getFirst());
      namespaces = namespaces.subList(1, namespaces.size());
    }
    if (!fileNames.isEmpty()) {
      int count = Math.min(PAGE_NAME_COUNT, fileNames.size());
      return new Page(
          fileNames.subList(0, count),
          new Position(namespaces, fileNames.subList(count, fileNames.size()), ""));
    }
    List<String> names = packedStore.listNames("", position.previousPackedName, PAGE_NAME_COUNT);
    return names.isEmpty()
        ? null
        : new Page(names, new Position(List.of(), List.of(), names.getLast()));
  }

  /** Forgets the listings that were open at the previous call. They read the directory again. */
  synchronized void releaseOldListings() {
    oldListingIds.forEach(fileNamesByListingId::remove);
    oldListingIds = List.copyOf(fileNamesByListingId.keySet());
  }
}
