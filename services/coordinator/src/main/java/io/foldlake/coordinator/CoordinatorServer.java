package io.foldlake.coordinator;

import io.foldlake.coordinator.raft.RatisLog;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.LocalDisk.WriteGuard;
import io.foldlake.runtime.Scheduler;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The coordinator role of one node: a member of the Raft group and the service in front of it. */
public final class CoordinatorServer implements AutoCloseable {
  private final CoordinatorService service;
  private final Runnable overrideRecovery;
  private final BooleanSupplier hasRecovered;
  private final Consumer<Runnable> setLossListener;
  private final WriteGuard writeGuard;
  private final Runnable closeLog;

  private CoordinatorServer(
      CoordinatorService service,
      Runnable overrideRecovery,
      BooleanSupplier hasRecovered,
      Consumer<Runnable> setLossListener,
      WriteGuard writeGuard,
      Runnable closeLog) {
    this.writeGuard = writeGuard;
    this.setLossListener = setLossListener;
    this.hasRecovered = hasRecovered;
    this.overrideRecovery = overrideRecovery;
    this.service = service;
    this.closeLog = closeLog;
  }

  /**
   * Opens {@code dataDirectory}, which only the coordinator uses, and returns without waiting for a
   * quorum.
   *
   * @param coordinatorAddresses the transport addresses of all coordinators, this node included
   * @param replicaCount the number of copies of each object in a new cluster
   */
  public static CoordinatorServer start(
      Transport transport,
      Scheduler scheduler,
      Path dataDirectory,
      String nodeId,
      List<String> coordinatorAddresses,
      int replicaCount) {
    RatisLog log = RatisLog.start(transport, scheduler, dataDirectory, coordinatorAddresses);
    try {
      return new CoordinatorServer(
          new CoordinatorService(transport, scheduler, nodeId, replicaCount, log, true),
          log::overrideRecovery,
          log::hasRecovered,
          log::setLossListener,
          log::checkClusterId,
          log::close);
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /** Starts a group of one member whose state is lost when it stops. */
  public static CoordinatorServer startInMemory(
      Transport transport, Scheduler scheduler, String nodeId, int replicaCount) {
    InMemoryLogGroup group = new InMemoryLogGroup();
    ReplicatedLog log = group.addMember(transport.getLocalAddress());
    group.electLeader(transport.getLocalAddress());
    return new CoordinatorServer(
        new CoordinatorService(transport, scheduler, nodeId, replicaCount, log, false),
        () -> {},
        () -> true,
        _ -> {},
        () -> {},
        group::deposeLeader);
  }

  /**
   * Lets this member, if it still waits for other members' reports in 3 seconds, proceed without
   * them. Acknowledged entries that only those members hold are lost. It applies to this start
   * only.
   */
  public void overrideRecovery() {
    overrideRecovery.run();
  }

  /** See {@link CoordinatorService#transferLeadership}. */
  public CompletableFuture<?> transferLeadership() {
    return service.transferLeadership();
  }

  /** Sets a listener for the loss of synced entries under the running member. */
  public void setLogLossListener(Runnable listener) {
    setLossListener.accept(listener);
  }

  /** Returns a guard that throws while the directory holds another cluster's member file. */
  public WriteGuard getWriteGuard() {
    return writeGuard;
  }

  /** Returns whether the member has caught up, has a working log, and so counts for the quorum. */
  public boolean hasRecovered() {
    return hasRecovered.getAsBoolean();
  }

  @Override
  public void close() {
    service.close();
    closeLog.run();
  }
}
