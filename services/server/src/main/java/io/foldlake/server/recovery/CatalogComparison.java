package io.foldlake.server.recovery;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeRole;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Catalog;
import io.foldlake.coordinator.CatalogCheck;
import io.foldlake.coordinator.TableState;
import io.foldlake.coordinator.state.Command;
import io.foldlake.server.ServerContext;
import io.foldlake.storage.ObjectStore;
import io.foldlake.table.files.ParallelLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a coordinator's catalog with the object store, and restores what the coordinator lacks.
 *
 * <p>A later catalog copy, or a manifest that only a later state can have produced, proves that the
 * coordinators were started from old directories. Every table is then recovered. A single manifest
 * after a head proves nothing: it was acknowledged or in flight, and either allows publishing it.
 */
final class CatalogComparison {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogComparison.class);

  private final ServerContext context;
  private final CatalogCheck check;
  private final boolean acceptsLoss;
  private final ClusterView view;
  private final Set<String> storageNodeIds = new TreeSet<>();
  private final Map<String, TableState> restoredTables = new ConcurrentSkipListMap<>();
  private final AtomicLong restoredTimeMillis = new AtomicLong();
  private List<CatalogCopy.Name> storedNames = List.of();
  private final Map<String, RecoveryReport> reports = new ConcurrentSkipListMap<>();

  CatalogComparison(ServerContext context, CatalogCheck check, boolean acceptsLoss) {
    this.context = context;
    this.check = check;
    this.acceptsLoss = acceptsLoss;
    view = context.membership().refreshView();
    view.placement()
        .getCurrentGeneration()
        .members()
        .forEach(member -> storageNodeIds.add(member.nodeId()));
    // An old placement map lacks the nodes that joined later.
    view.listLiveNodes(NodeRole.STORAGE).stream()
        .filter(node -> !node.isDraining())
        .forEach(node -> storageNodeIds.add(node.nodeId()));
  }

  /** Lets the leader serve its catalog, or throws the reason why it must not. */
  List<RecoveryReport> finishCheck() {
    Catalog catalog = check.catalog();
    List<CatalogCopy.Name> laterNames = listLaterCopies();
    if (!laterNames.isEmpty()) {
      CatalogCopy.Merged merged = CatalogCopy.mergeCopies(context.store(), catalog, laterNames);
      storageNodeIds.addAll(merged.newestCopy().storageNodeIds());
      // The further nodes can hold a still later copy.
      List<CatalogCopy.Name> allNames = listLaterCopies();
      catalog =
          allNames.isEmpty()
              ? merged.catalog()
              : CatalogCopy.mergeCopies(context.store(), catalog, allNames).catalog();
    }
    if (!laterNames.isEmpty() || !publishLastManifests()) {
      recoverTables(catalog);
    }
    if (acceptsLoss) {
      // What the missing nodes hold must not count as a later state when they return.
      for (TableState table : catalog.tables()) {
        TableState state = restoredTables.getOrDefault(table.tableName(), table);
        restoredTables.put(
            table.tableName(),
            state.startTerm(
                state.term() + TableRecovery.TERM_GAP,
                state.headSnapshotId(),
                state.headManifest()));
      }
    }
    List<Command> commands = createCommands(catalog);
    context.coordinator().finishCatalogCheck(check, commands);
    if (!commands.isEmpty()) {
      LOG.warn(
          "The coordinators were behind the object store: restored tables={} and catalogVersion={} over {}",
          restoredTables.keySet(),
          catalog.version(),
          check.catalog().version());
    }
    return List.copyOf(reports.values());
  }

  private StorageQuorum getQuorum() {
    return acceptsLoss
        ? StorageQuorum.NONE
        : new StorageQuorum(view.placement().replicaCount(), storageNodeIds, Set.of());
  }

  private List<CatalogCopy.Name> listLaterCopies() {
    ObjectStore.Listing listing =
        StorageQuorum.listMovingObjects(context.store(), CatalogCopy.NAMESPACE);
    if (listing.nodeIds() != null && view.placement().version() == 0 && !acceptsLoss) {
      throw createRefusal("the storage nodes have not registered");
    }
    String clusterId = context.coordinator().getClusterId();
    storedNames =
        CatalogCopy.parseNames(getQuorum().requireComplete(listing)).stream()
            .filter(name -> name.clusterId().equals(clusterId))
            .toList();
    List<CatalogCopy.Name> names =
        storedNames.stream().filter(name -> name.getVersion() > check.catalog().version()).toList();
    return acceptsLoss ? CatalogCopy.filterReadable(context.store(), names) : names;
  }

  /** Returns false if a manifest proves that the catalog is old. */
  private boolean publishLastManifests() {
    var isOld = new AtomicBoolean();
    visitTables(
        check.catalog(),
        table -> {
          // A term stores a copy before its first manifest, and no later copy was found.
          if (table.committerNodeId() == null) {
            return;
          }
          var recovery =
              new TableRecovery(
                  context,
                  table,
                  getQuorum(),
                  TableRecovery.listPublishableObjects(context.store(), table));
          if (recovery.provesLaterState()) {
            isOld.set(true);
          } else {
            recovery.adoptLastManifest().ifPresent(state -> addRestoredTable(recovery, state));
            if (recovery.hasNotes()) {
              addReport(recovery, restoredTables.getOrDefault(table.tableName(), table));
            }
          }
        });
    return !isOld.get();
  }

  /** A damaged head fails its own table's report, and not the check. */
  private void addReport(TableRecovery recovery, TableState state) {
    try {
      findNewestCopy()
          .ifPresent(copy ->
              reports.put(state.tableName(), recovery.createReport(state, copy, List.of())));
    } catch (FoldlakeException e) {
      reports.put(state.tableName(), RecoveryReport.createFailure(state.tableName(), e, 0));
    }
  }

  private void addRestoredTable(TableRecovery recovery, TableState state) {
    restoredTables.put(state.tableName(), state);
    restoredTimeMillis.accumulateAndGet(recovery.getTimestampMillis(state), Math::max);
  }

  /** Returns the readable copy with the latest cluster time. */
  private Optional<CatalogCopy> findNewestCopy() {
    return CatalogCopy.filterReadable(context.store(), storedNames).stream()
        .map(name -> CatalogCopy.readCopy(context.store(), name))
        .max(Comparator.comparingLong(CatalogCopy::timeMillis));
  }

  private void recoverTables(Catalog catalog) {
    CatalogCopy newestCopy = findNewestCopy().orElse(null);
    visitTables(
        catalog,
        table -> {
          try {
            var recovery = new TableRecovery(context, table, getQuorum());
            TableState state = recovery.computeState();
            addRestoredTable(recovery, state);
            if (newestCopy != null) {
              reports.put(table.tableName(), recovery.createReport(state, newestCopy, List.of()));
            }
          } catch (FoldlakeException e) {
            if (!acceptsLoss) {
              throw createRefusal(
                  "the coordinators are behind, and table=%s cannot be recovered: %s"
                      .formatted(table.tableName(), e.getDetail()));
            }
            reports.put(table.tableName(), RecoveryReport.createFailure(table.tableName(), e, 0));
          }
        });
  }

  private void visitTables(Catalog catalog, Consumer<TableState> visitor) {
    ParallelLoop.runIterations(
        context.scheduler(),
        catalog.tables().size(),
        index -> visitor.accept(catalog.tables().get(index)));
  }

  private List<Command> createCommands(Catalog catalog) {
    if (!acceptsLoss
        && restoredTables.isEmpty()
        && catalog.version() == check.catalog().version()) {
      return List.of();
    }
    List<Command> commands = new ArrayList<>();
    findNewestCopy()
        .ifPresent(copy ->
            commands.add(
                new Command.ImportClock(
                    Math.max(copy.timeMillis(), restoredTimeMillis.get()), copy.getClockSteps())));
    commands.addAll(catalog.droppedNames().createMergeCommands());
    restoredTables.values().forEach(table -> commands.add(new Command.RestoreTable(table)));
    Set<String> droppedIds = new TreeSet<>(catalog.droppedTableIds());
    check.catalog().tables().forEach(table -> droppedIds.add(table.tableId()));
    check.catalog().droppedTableIds().forEach(droppedIds::remove);
    catalog.tables().forEach(table -> droppedIds.remove(table.tableId()));
    commands.add(
        new Command.FinishRestore(catalog.version(), List.copyOf(droppedIds), catalog.tokens()));
    return commands;
  }

  private static FoldlakeException createRefusal(String reason) {
    return new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, reason);
  }
}
