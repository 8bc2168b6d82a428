package io.foldlake.server.access;

import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.NonBlocking;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.LocalTable;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.protocol.SnapshotVersions;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the snapshots of one table's lookups. That of a head needs no manifest if the committer has
 * pushed its bucket versions. Thread-safe.
 */
final class LookupSnapshots {
  /** The coordinator shows a head shortly before the committer can push it. */
  private static final Duration PUSH_TIMEOUT = Duration.ofMillis(10);

  private final Scheduler scheduler;
  private final LocalTable table;
  private final HeadTracker headTracker;
  private final SnapshotResolver resolver;
  private volatile @Nullable LookupSnapshot lastHead;
  private volatile @Nullable SnapshotVersions lastEarlierVersions;

  LookupSnapshots(
      Scheduler scheduler, LocalTable table, HeadTracker headTracker, SnapshotResolver resolver) {
    this.scheduler = scheduler;
    this.table = table;
    this.headTracker = headTracker;
    this.resolver = resolver;
  }

  /** Returns the latest head that this gateway has heard of, or null if that would block. */
  @Nullable LookupSnapshot findKnownHead() {
    return NonBlocking.tryRun(() -> resolveHead(headTracker.getHead()));
  }

  /** Reads the head linearizably. */
  LookupSnapshot readHead() {
    return resolveHead(resolver.readHeadPosition());
  }

  LookupSnapshot resolveSnapshot(SnapshotSelector selector) {
    return switch (selector) {
      case SnapshotSelector.ById(long snapshotId) -> readSnapshot(snapshotId);
      case SnapshotSelector.LastKnown() -> resolveHead(headTracker.getHead());
      case SnapshotSelector.Resolved(LookupSnapshot snapshot) -> snapshot;
    };
  }

  private LookupSnapshot readSnapshot(long snapshotId) {
    TableState state = resolver.readState();
    resolver.checkSnapshotRetained(state, snapshotId);
    if (snapshotId == state.headSnapshotId()) {
      return resolveHead(new HeadTracker.KnownHead(snapshotId, state.headManifest()));
    }
    TableHandle.TableHead head = resolver.loadHead(state);
    Snapshot snapshot = resolver.resolveSnapshot(head, snapshotId);
    SnapshotVersions versions = lastEarlierVersions;
    if (versions == null || !versions.hasManifest(snapshot.getManifestName())) {
      versions = SnapshotVersions.describeSnapshot(snapshot);
      lastEarlierVersions = versions;
    }
    return new LookupSnapshot(versions, head.state().headManifest(), snapshot.getDefinition());
  }

  private LookupSnapshot resolveHead(HeadTracker.KnownHead head) {
    LookupSnapshot snapshot = lastHead;
    if (snapshot == null || !snapshot.versions().hasManifest(head.manifestName())) {
      snapshot = resolver.readSnapshotFiles(head.snapshotId(), () -> describeHead(head));
      lastHead = snapshot;
    }
    return snapshot;
  }

  private LookupSnapshot describeHead(HeadTracker.KnownHead head) {
    String manifestName = head.manifestName();
    SnapshotVersions versions = headTracker.findVersions(manifestName);
    if (versions == null) {
      NonBlocking.checkBlockingAllowed();
      scheduler.await(headTracker.awaitVersions(head.snapshotId()), PUSH_TIMEOUT);
      versions = headTracker.findVersions(manifestName);
    }
    if (versions == null) {
      Snapshot loaded = table.snapshotLog().loadHead(manifestName);
      return new LookupSnapshot(
          SnapshotVersions.describeSnapshot(loaded), manifestName, loaded.getDefinition());
    }
    TableDefinition definition =
        table.bucketStates().resolveDefinition(versions.selectBuckets(manifestName, new BitSet()));
    return new LookupSnapshot(versions, manifestName, definition);
  }
}
