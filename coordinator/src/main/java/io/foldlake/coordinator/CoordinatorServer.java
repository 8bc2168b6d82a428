package io.foldlake.coordinator;

import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Scheduler;

/** The coordinator role of one node: a member of the Raft group and the service in front of it. */
public final class CoordinatorServer implements AutoCloseable {
  private final CoordinatorService service;
  private final Runnable closeLog;

  private CoordinatorServer(CoordinatorService service, Runnable closeLog) {
    this.service = service;
    this.closeLog = closeLog;
  }

  /** Starts a group of one member whose state is lost when it stops. */
  public static CoordinatorServer startInMemory(
      Transport transport, Scheduler scheduler, String nodeId, int replicaCount) {
    InMemoryLogGroup group = new InMemoryLogGroup();
    ReplicatedLog log = group.addMember(transport.getLocalAddress());
    group.electLeader(transport.getLocalAddress());
    return new CoordinatorServer(
        new CoordinatorService(transport, scheduler, nodeId, replicaCount, log),
        group::deposeLeader);
  }

  @Override
  public void close() {
    service.close();
    closeLog.run();
  }
}
