package io.foldlake.table.retention;

import io.foldlake.common.KeyHash;
import io.foldlake.runtime.LoadingCache;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.manifest.IndexEntry;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.RowTtl;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableOptions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Deletes the objects of one table that no reader can be given. The caller raises floors first, and
 * calls from one task. Any failed read aborts a call before it deletes anything that depends on the
 * read.
 */
public final class GarbageCollector {
  private static final int DELETE_BATCH_SIZE = 4096;

  /** Further unreferenced objects are left to the next collection. */
  private static final int MAX_ORPHAN_COUNT = 1 << 18;

  private static final int LISTED_SNAPSHOT_COUNT = 2;

  private final String tableId;
  private final SnapshotLog snapshotLog;
  private final ObjectStore store;

  /**
   * The objects of the last snapshots that expiry has listed, least recently used first. It passes
   * snapshots in order and needs two at a time, also in the next call, however many are tagged.
   */
  private final LoadingCache<Long, Set<ObjectRef>> objectsBySnapshotId =
      new LoadingCache<>(LISTED_SNAPSHOT_COUNT, _ -> 1);

  /** The unflushed files of the floor snapshot that expiry has seen the changelog floor pass. */
  private final Set<ObjectRef> expiredChangelogFiles = new HashSet<>();

  public GarbageCollector(String tableId, SnapshotLog snapshotLog, ObjectStore store) {
    this.tableId = tableId;
    this.snapshotLog = snapshotLog;
    this.store = store;
  }

  /** The head, durable floors and tagged snapshots, all from one linearizable read. */
  public record Retention(
      Snapshot head, long snapshotFloor, long changelogFloor, List<Long> taggedSnapshotIds) {
    public Retention {
      if (changelogFloor < 0
          || changelogFloor > snapshotFloor
          || snapshotFloor > head.getSnapshotId()) {
        throw new IllegalArgumentException(
            "expected 0 <= changelogFloor=%d <= snapshotFloor=%d <= head=%d"
                .formatted(changelogFloor, snapshotFloor, head.getSnapshotId()));
      }
    }

    public Floors getFloors() {
      return new Floors(snapshotFloor, changelogFloor);
    }
  }

  /** The floors of a {@link Retention}, which do not keep its head in memory. */
  public record Floors(long snapshotFloor, long changelogFloor) {}

  /**
   * The stored objects that a retention does not keep, and the kept ones without an intact copy.
   */
  public record Inventory(Set<String> unreferencedNames, Set<String> missingNames, Sizes sizes) {}

  /**
   * The objects that a retention keeps.
   *
   * @param snapshotBytes of those that only earlier snapshots and tags need
   */
  public record Sizes(long objectCount, long liveBytes, long snapshotBytes, long changelogBytes) {}

  /** The floors that the table's options allow, as arguments of the coordinator's floor update. */
  public record FloorTargets(
      long snapshotFloor, long changelogFloor, long minimumConsumerSnapshotId) {}

  /**
   * Keeps each snapshot for its retention after it stopped being the latest. No target is below its
   * floor.
   */
  public FloorTargets computeFloorTargets(
      Retention retention, PublicationTimes times, long nowMillis) {
    TableOptions options = retention.head().getDefinition().options();
    long snapshotFloor =
        Math.max(
            retention.snapshotFloor(),
            findPublishedSnapshotId(
                retention, times, nowMillis - options.snapshotRetentionMillis()));
    long changelogFloor =
        Math.min(
            snapshotFloor,
            findPublishedSnapshotId(
                retention, times, nowMillis - options.changelogRetentionMillis()));
    return new FloorTargets(
        snapshotFloor,
        changelogFloor,
        findPublishedSnapshotId(retention, times, nowMillis - options.consumerMaxLagMillis()));
  }

  /**
   * Returns the cluster time at which an idle table should expire snapshots or rows next, or {@code
   * Long.MAX_VALUE} if nothing can expire. It is up to an eighth of the retention after the first
   * snapshot can expire, so that few passes cover a burst of commits.
   *
   * @param isChangelogHeld whether a consumer is at the changelog floor
   */
  public long computeExpiryMillis(
      Retention retention, PublicationTimes times, boolean isChangelogHeld, long nowMillis) {
    Snapshot head = retention.head();
    TableOptions options = head.getDefinition().options();
    RowTtl ttl = options.rowTtl();
    long expiryMillis =
        ttl == null || head.countLiveRows() == 0
            ? Long.MAX_VALUE
            : nowMillis + ttl.getPassIntervalMillis();
    if (retention.snapshotFloor() < head.getSnapshotId()) {
      expiryMillis =
          Math.min(
              expiryMillis,
              computeExpiryMillis(
                  head,
                  times,
                  retention.snapshotFloor(),
                  options.snapshotRetentionMillis(),
                  nowMillis));
    }
    if (retention.changelogFloor() < retention.snapshotFloor()) {
      long retentionMillis =
          Math.max(
              options.changelogRetentionMillis(),
              isChangelogHeld ? options.consumerMaxLagMillis() : 0);
      expiryMillis =
          Math.min(
              expiryMillis,
              computeExpiryMillis(
                  head, times, retention.changelogFloor(), retentionMillis, nowMillis));
    }
    return expiryMillis;
  }

  private long computeExpiryMillis(
      Snapshot head, PublicationTimes times, long floor, long retentionMillis, long nowMillis) {
    long successorId = floor + 1;
    long nextTimestampMillis =
        successorId < head.getSnapshotId()
            ? snapshotLog.getTimestampMillis(head, successorId + 1)
            : nowMillis;
    long publicationMillis =
        Math.max(
            snapshotLog.getTimestampMillis(head, successorId),
            Math.min(times.getBoundMillis(successorId), nextTimestampMillis));
    return Math.max(nowMillis, publicationMillis + retentionMillis) + retentionMillis / 8;
  }

  /**
   * Returns the latest snapshot that was certainly published by {@code timeMillis}, or the
   * changelog floor. A snapshot's timestamp proves that only for its parent.
   */
  private long findPublishedSnapshotId(
      Retention retention, PublicationTimes times, long timeMillis) {
    long floor = retention.changelogFloor();
    long snapshotId = snapshotLog.findSnapshotAt(retention.head(), floor, timeMillis).orElse(floor);
    return times.getBoundMillis(snapshotId) <= timeMillis
        ? snapshotId
        : Math.max(floor, snapshotId - 1);
  }

  /**
   * Deletes what left the live set when the floors rose from those of {@code previous} to those of
   * {@code current}, in time proportional to the snapshots that expired. What an interrupted call
   * leaves is an orphan, as are the objects of a deleted tag. Since it reads what it deletes,
   * {@code previous} are the floors of the last call of either method, even of one that failed.
   */
  public void deleteExpiredObjects(Floors previous, Retention current) {
    Snapshot head = current.head();
    var deleter = new BatchDeleter();
    if (previous.snapshotFloor() < current.snapshotFloor()) {
      expireSnapshots(previous.snapshotFloor(), current, deleter);
    }
    expireChangelog(previous.changelogFloor(), current, deleter);
    NavigableSet<Long> taggedIds = new TreeSet<>(current.taggedSnapshotIds());
    snapshotLog.visitIndexPages(
        head,
        previous.changelogFloor(),
        current.changelogFloor() - 1,
        page -> {
          if (page.lastSnapshotId() < current.changelogFloor()
              && taggedIds.subSet(page.firstSnapshotId(), page.lastSnapshotId() + 1).isEmpty()) {
            deleter.addObject(page.file());
          }
        });
    deleter.deleteBatch();
  }

  /**
   * The snapshots that name an object are consecutive. So an object of an expired snapshot is live
   * only if the nearest retained snapshot before or after that one names it. An unflushed file of
   * {@code previousFloor} is also live until the changelog floor passes it.
   */
  private void expireSnapshots(long previousFloor, Retention current, BatchDeleter deleter) {
    Snapshot head = current.head();
    NavigableSet<Long> retainedIds = collectBaseIds(current);
    LongFunction<Consumer<ObjectRef>> createSweep =
        snapshotId -> {
          List<Set<ObjectRef>> retainedObjects =
              Stream.of(retainedIds.floor(snapshotId), retainedIds.ceiling(snapshotId))
                  .filter(Objects::nonNull)
                  .map(retainedId -> listObjects(head, retainedId))
                  .toList();
          return object -> {
            boolean isInChangelog =
                object.isChangelog()
                    && current.changelogFloor() < previousFloor
                    && !expiredChangelogFiles.contains(object);
            if (!isInChangelog
                && retainedObjects.stream().noneMatch(objects -> objects.contains(object))) {
              deleter.addObject(object);
            }
          };
        };
    listObjects(head, previousFloor).forEach(createSweep.apply(previousFloor));
    snapshotLog.visitEntries(
        head,
        previousFloor + 1,
        current.snapshotFloor() - 1,
        entry -> visitAddedObjects(entry, createSweep.apply(entry.summary().snapshotId())));
    expiredChangelogFiles.retainAll(listObjects(head, current.snapshotFloor()));
  }

  /**
   * The snapshots whose slices name a changelog file are consecutive from its own. So it is live
   * only if the first retained one from there names it. {@link #expireSnapshots} deletes it later.
   */
  private void expireChangelog(long previousFloor, Retention current, BatchDeleter deleter) {
    NavigableSet<Long> retainedIds = collectBaseIds(current);
    snapshotLog.visitEntries(
        current.head(),
        previousFloor + 1,
        current.changelogFloor(),
        entry -> {
          Set<ObjectRef> liveObjects =
              listObjects(
                  current.head(),
                  Objects.requireNonNull(retainedIds.ceiling(entry.summary().snapshotId())));
          ChangelogFile.streamObjects(entry.summary().changelogFiles())
              .forEach(object -> {
                if (liveObjects.contains(object)) {
                  expiredChangelogFiles.add(object);
                } else {
                  deleter.addObject(object);
                }
              });
        });
  }

  /** Returns the ids of the tagged snapshots and of the one at the floor. */
  private static NavigableSet<Long> collectBaseIds(Retention retention) {
    NavigableSet<Long> snapshotIds = new TreeSet<>(retention.taggedSnapshotIds());
    snapshotIds.add(retention.snapshotFloor());
    return snapshotIds;
  }

  private Set<ObjectRef> listObjects(Snapshot head, long snapshotId) {
    return objectsBySnapshotId.getValue(
        snapshotId,
        () -> snapshotLog.listObjects(snapshotLog.loadEarlierSnapshot(head, snapshotId)));
  }

  private void visitAddedObjects(
      Snapshot head, long firstSnapshotId, long lastSnapshotId, Consumer<ObjectRef> visitor) {
    snapshotLog.visitEntries(
        head, firstSnapshotId, lastSnapshotId, entry -> visitAddedObjects(entry, visitor));
  }

  private static void visitAddedObjects(IndexEntry entry, Consumer<ObjectRef> visitor) {
    visitor.accept(entry.manifest());
    // The changelog floor keeps the unflushed files of this snapshot.
    entry.summary().addedObjects().stream()
        .filter(object -> !object.isChangelog())
        .forEach(visitor);
  }

  /**
   * Deletes unreferenced objects of epochs below {@code orphanFloor}, which was durable when {@code
   * retention} was read. Returns their number.
   */
  public int collectOrphans(Retention retention, long orphanFloor) {
    return deleteOrphans(compareWithStore(retention), orphanFloor);
  }

  /** Lists the store, after {@code retention} was read, and so after its objects were written. */
  public Inventory compareWithStore(Retention retention) {
    LongStream.Builder hashes = LongStream.builder();
    Consumer<ObjectRef> addHash = object -> hashes.add(hashName(object.getName(tableId)));
    Set<ObjectRef> headObjects = snapshotLog.listObjects(retention.head());
    long liveBytes = headObjects.stream().mapToLong(ObjectRef::sizeBytes).sum();
    var snapshotSizes = new LongSummaryStatistics();
    var changelogSizes = new LongSummaryStatistics();
    Consumer<ObjectRef> addSnapshotObject =
        addHash.andThen(object -> snapshotSizes.accept(object.sizeBytes()));
    // An unflushed file counts once: with the head, the floor or a tag, and else as changelog.
    Set<ObjectRef> unflushedFiles = new LinkedHashSet<>();
    headObjects.stream().filter(ObjectRef::isChangelog).forEach(unflushedFiles::add);
    visitSnapshotObjects(
        retention,
        object -> {
          if (object.isChangelog()) {
            unflushedFiles.add(object);
          } else {
            addSnapshotObject.accept(object);
          }
        });
    unflushedFiles.forEach(addSnapshotObject);
    visitChangelogObjects(
        retention,
        object -> {
          if (!unflushedFiles.contains(object)) {
            addHash.accept(object);
            changelogSizes.accept(object.sizeBytes());
          }
        });
    // Hashes take a twentieth of the memory of names. A collision can only keep an orphan, or hide
    // a missing object.
    long[] liveHashes = hashes.build().toArray();
    Arrays.sort(liveHashes);
    BitSet storedIndexes = new BitSet();
    var inventory =
        new Inventory(
            new TreeSet<>(),
            new TreeSet<>(),
            new Sizes(
                liveHashes.length,
                liveBytes,
                snapshotSizes.getSum() - liveBytes,
                changelogSizes.getSum()));
    store.visitPages(
        tableId,
        page -> {
          for (String name : page.names()) {
            int index = Arrays.binarySearch(liveHashes, hashName(name));
            if (index >= 0 && !page.damagedNames().contains(name)) {
              storedIndexes.set(index);
            } else if (index < 0 && inventory.unreferencedNames().size() < MAX_ORPHAN_COUNT) {
              inventory.unreferencedNames().add(name);
            }
          }
        });
    LongPredicate isMissing = hash -> !storedIndexes.get(Arrays.binarySearch(liveHashes, hash));
    if (Arrays.stream(liveHashes).anyMatch(isMissing)) {
      visitLiveObjects(
          retention,
          object -> {
            if (isMissing.test(hashName(object.getName(tableId)))) {
              inventory.missingNames().add(object.getName(tableId));
            }
          });
    }
    return inventory;
  }

  private static long hashName(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.US_ASCII);
    return KeyHash.hashBytes(bytes, 0, bytes.length);
  }

  /** The second step of {@link #collectOrphans}. */
  public int deleteOrphans(Inventory inventory, long orphanFloor) {
    List<String> orphanNames =
        inventory.unreferencedNames().stream()
            .filter(name ->
                ObjectRef.parseName(name)
                    .filter(object -> object.epoch() < orphanFloor)
                    .isPresent())
            .toList();
    var deleter = new BatchDeleter();
    orphanNames.forEach(deleter::addName);
    deleter.deleteBatch();
    return orphanNames.size();
  }

  /** Visits every object that the retention keeps, some of them repeatedly. */
  public void visitLiveObjects(Retention retention, Consumer<ObjectRef> visitor) {
    visitSnapshotObjects(retention, visitor);
    visitChangelogObjects(retention, visitor);
  }

  /** Returns the size of the retained changelog up to {@code lastSnapshotId}. */
  public long sumChangelogBytes(Retention retention, long lastSnapshotId) {
    var sizes = new LongSummaryStatistics();
    visitChangelogFiles(retention, 0, lastSnapshotId, object -> sizes.accept(object.sizeBytes()));
    return sizes.getSum();
  }

  /**
   * Visits the live objects that an inclusive range of snapshots added. All ranges and {@link
   * #visitBaseObjects} together visit what {@link #visitLiveObjects} does.
   */
  public void visitRangeObjects(
      Retention retention, long firstSnapshotId, long lastSnapshotId, Consumer<ObjectRef> visitor) {
    visitAddedObjects(
        retention.head(),
        Math.max(firstSnapshotId, retention.snapshotFloor() + 1),
        lastSnapshotId,
        visitor);
    visitChangelogObjects(retention, firstSnapshotId, lastSnapshotId, visitor);
  }

  /** Visits each object once. */
  private void visitSnapshotObjects(Retention retention, Consumer<ObjectRef> visitor) {
    Snapshot head = retention.head();
    visitBaseObjects(retention, visitor);
    visitAddedObjects(head, retention.snapshotFloor() + 1, head.getSnapshotId(), visitor);
  }

  /** Visits the objects of the snapshot at the floor, and of the tagged ones before it. */
  public void visitBaseObjects(Retention retention, Consumer<ObjectRef> visitor) {
    Snapshot head = retention.head();
    Set<ObjectRef> objects = new LinkedHashSet<>();
    for (long taggedId : retention.taggedSnapshotIds()) {
      if (taggedId < retention.snapshotFloor()) {
        objects.addAll(listObjects(head, taggedId));
        snapshotLog.visitIndexPages(head, taggedId, taggedId, page -> objects.add(page.file()));
      }
    }
    objects.addAll(listObjects(head, retention.snapshotFloor()));
    objects.forEach(visitor);
  }

  private void visitChangelogFiles(
      Retention retention, long firstSnapshotId, long lastSnapshotId, Consumer<ObjectRef> visitor) {
    snapshotLog.visitEntries(
        retention.head(),
        Math.max(firstSnapshotId, retention.changelogFloor() + 1),
        lastSnapshotId,
        entry -> ChangelogFile.streamObjects(entry.summary().changelogFiles()).forEach(visitor));
  }

  private void visitChangelogObjects(Retention retention, Consumer<ObjectRef> visitor) {
    visitChangelogObjects(retention, 0, retention.head().getSnapshotId(), visitor);
  }

  private void visitChangelogObjects(
      Retention retention, long firstSnapshotId, long lastSnapshotId, Consumer<ObjectRef> visitor) {
    if (lastSnapshotId < retention.changelogFloor()) {
      return;
    }
    visitChangelogFiles(retention, firstSnapshotId, lastSnapshotId, visitor);
    snapshotLog.visitIndexPages(
        retention.head(),
        Math.max(firstSnapshotId, retention.changelogFloor()),
        lastSnapshotId,
        page -> visitor.accept(page.file()));
  }

  private final class BatchDeleter {
    private final List<String> names = new ArrayList<>();

    void addObject(ObjectRef object) {
      addName(object.getName(tableId));
    }

    void addName(String name) {
      names.add(name);
      if (names.size() == DELETE_BATCH_SIZE) {
        deleteBatch();
      }
    }

    void deleteBatch() {
      if (!names.isEmpty()) {
        store.delete(List.copyOf(names));
        names.clear();
      }
    }
  }
}
