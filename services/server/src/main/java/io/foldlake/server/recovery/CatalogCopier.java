package io.foldlake.server.recovery;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.RecordCodec;
import io.foldlake.server.PeriodicTask;
import io.foldlake.server.ServerContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Keeps a recent {@link CatalogCopy} in the object store. Only the first live worker writes. It
 * never deletes the copies of another cluster id, which are those that a recovery needs.
 */
public final class CatalogCopier implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final long CHANGE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** Replaces a copy that a former first worker wrote late, although nothing has changed. */
  private static final long REWRITE_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

  private final ServerContext context;
  private final PeriodicTask task;
  private Set<String> writtenTableIds = Set.of();
  private byte[] writtenContent = new byte[0];
  private long writtenNanos;
  private long comparedNanos;

  /** Starts copying. */
  public CatalogCopier(ServerContext context) {
    this.context = context;
    task =
        new PeriodicTask(context.scheduler(), "copy the catalog", POLL_INTERVAL, this::updateCopy);
    task.start();
  }

  private void updateCopy() {
    ClusterView view = context.membership().getView();
    List<NodeInfo> workers = view.listLiveNodes(NodeRole.WORKER);
    if (workers.isEmpty() || !workers.getFirst().nodeId().equals(context.getLocalNodeId())) {
      writtenContent = new byte[0];
      return;
    }
    long nowNanos = context.scheduler().getNanoTime();
    if (writtenContent.length > 0
        && view.tables().keySet().equals(writtenTableIds)
        && nowNanos - comparedNanos < CHANGE_INTERVAL_NANOS) {
      return;
    }
    List<TableState> tables = context.coordinator().listTables();
    byte[] content =
        RecordCodec.encodeRecord(List.of(tables, view.placement().version(), view.clockSteps()));
    if (!Arrays.equals(content, writtenContent)
        || nowNanos - writtenNanos > REWRITE_INTERVAL_NANOS) {
      replaceCopy(context, tables);
      writtenContent = content;
      writtenNanos = nowNanos;
    }
    writtenTableIds = view.tables().keySet();
    comparedNanos = nowNanos;
  }

  /** Writes a copy, and then deletes the earlier ones of this cluster. */
  static void replaceCopy(ServerContext context, List<TableState> tables) {
    String clusterId = context.coordinator().getClusterId();
    List<CatalogCopy.Name> previousNames =
        CatalogCopy.listCopies(context.store()).stream()
            .filter(name -> name.clusterId().equals(clusterId))
            .toList();
    PlacementMap placement = context.membership().getView().placement();
    new CatalogCopy(
            context.membership().getClusterTimeMillis(),
            context.membership().getView().clockSteps(),
            placement.replicaCount(),
            List.copyOf(placement.listNodeIds()),
            tables,
            context.coordinator().listDroppedTableIds())
        .writeCopy(
            context.store(),
            new CatalogCopy.Name(
                clusterId,
                previousNames.isEmpty() ? 1 : previousNames.getLast().sequence() + 1,
                context.scheduler().generateRandomLong()));
    CatalogCopy.deleteCopies(context.store(), previousNames);
  }

  @Override
  public void close() {
    task.close();
  }
}
