package io.foldlake.faulttests.simulation;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.InMemoryLogGroup;
import io.foldlake.runtime.Futures;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.TableServer;
import io.foldlake.server.api.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The nodes of one simulation. Raft itself is replaced by an in-memory log whose leader changes
 * when Raft's would.
 */
final class SimulatedCluster {
  static final int REPLICA_COUNT = 3;

  private static final int COORDINATOR_COUNT = 3;
  private static final long ELECTION_NANOS = 400_000_000;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(12);

  private final EventLoop loop;
  private final SimulatedNetwork network;
  private final SimulatedProcess client;
  private final ServerSettings settings;

  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedNode> coordinatorNodes;
  private final List<TableServer> startedServers = new ArrayList<>();
  private CallInterceptor interceptor = CallInterceptor.Call::invokeMethod;
  private int addedNodeCount;
  private int replacementCount;
  private InMemoryLogGroup logGroup = new InMemoryLogGroup();
  private boolean acceptsClients = true;
  private SimulatedNode leader;
  private SimulatedProcess leaderProcess;

  SimulatedCluster(EventLoop loop, int nodeCount, ServerSettings settings) {
    this.loop = loop;
    this.settings = settings;
    network = new SimulatedNetwork(loop);
    client = new SimulatedProcess(loop, new SimulatedHardware(loop));
    IntStream.range(0, nodeCount).forEach(index -> nodes.add(new SimulatedNode(this, "n" + index)));
    coordinatorNodes = List.copyOf(nodes.subList(0, COORDINATOR_COUNT));
    nodes.forEach(SimulatedNode::startNode);
    loop.addEvent(ELECTION_NANOS / 10, this::reviewLeader);
  }

  EventLoop getLoop() {
    return loop;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the process of the workload and the fault injector, which never fails. */
  SimulatedProcess getClient() {
    return client;
  }

  ServerSettings getSettings() {
    return settings;
  }

  InMemoryLogGroup getLogGroup() {
    return logGroup;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  List<String> listCoordinatorAddresses() {
    return coordinatorNodes.stream().map(SimulatedNode::getAddress).toList();
  }

  CallInterceptor getInterceptor() {
    return interceptor;
  }

  void setInterceptor(CallInterceptor interceptor) {
    this.interceptor = interceptor;
  }

  void addServer(TableServer server) {
    startedServers.add(server);
  }

  /** Returns the sum of a counter over all processes, including those that have crashed. */
  long sumCounter(String name) {
    return startedServers.stream()
        .mapToLong(server -> server.getCounters().getOrDefault(name, 0L))
        .sum();
  }

  long sumHardwareCounter(ToLongFunction<SimulatedHardware> getCounter) {
    return nodes.stream().map(SimulatedNode::getHardware).mapToLong(getCounter).sum();
  }

  /** Starts a new machine without the coordinator role. */
  void addNode() {
    nodes.add(new SimulatedNode(this, "added" + addedNodeCount++));
    nodes.getLast().startNode();
  }

  void destroyNode(SimulatedNode node) {
    nodes.remove(node);
    node.destroyNode();
  }

  /** Cuts the power of all nodes, and restarts them with empty coordinators. */
  void replaceCoordinators() {
    replaceCoordinators(new InMemoryLogGroup("replacement" + replacementCount++));
  }

  /** Cuts the power of all nodes, and restarts them with the coordinators of {@code group}. */
  void replaceCoordinators(InMemoryLogGroup group) {
    cutPower();
    group.deposeLeader();
    logGroup = group;
  }

  /** Cuts the power of all nodes, and restarts the coordinators from a snapshot of their state. */
  void revertCoordinators(byte[] snapshot) {
    cutPower();
    logGroup.getState().restoreSnapshot(snapshot);
  }

  /** Cuts the power of all nodes. They restart within 2 s. */
  void cutPower() {
    nodes.forEach(
        node -> node.crashNode(true, Duration.ofMillis(loop.getRandom().nextInt(20, 2000))));
  }

  void setAcceptsClients(boolean acceptsClients) {
    this.acceptsClients = acceptsClients;
  }

  boolean isEveryNodeRunning() {
    return nodes.stream().allMatch(node -> node.isServing() && !node.getProcess().isPaused());
  }

  /** Runs a task in the client's process. Its failure ends the simulation. */
  CompletableFuture<?> startTask(Runnable task) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    client.execute(() -> {
      task.run();
      completion.complete(null);
    });
    return completion;
  }

  void waitUntil(String description, BooleanSupplier condition) {
    waitUntil(description, RECOVERY_TIMEOUT, condition);
  }

  /** Evaluates {@code condition} until it holds. An error that faults can cause counts as false. */
  void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = loop.getNowNanos() + timeout.toNanos();
    FoldlakeException lastFailure = null;
    for (long pauseMillis = 20;
        loop.getNowNanos() < deadlineNanos;
        pauseMillis = Math.min(2 * pauseMillis, 1000)) {
      try {
        if (condition.getAsBoolean() && loop.getNowNanos() < deadlineNanos) {
          return;
        }
      } catch (FoldlakeException e) {
        if (!isCausedByFault(e)) {
          throw e;
        }
        lastFailure = e;
      }
      client.sleep(Duration.ofMillis(pauseMillis));
    }
    throw new AssertionError(
        "timeout=%s passed until %s; last error: %s".formatted(timeout, description, lastFailure),
        lastFailure);
  }

  static boolean isCausedByFault(FoldlakeException failure) {
    return failure.getCode().isRetryable() || failure.getCode() == ErrorCode.DATA_UNAVAILABLE;
  }

  /** Waits until the cluster can store objects on all its nodes. */
  void awaitStart() {
    waitUntil("every node runs", this::isEveryNodeRunning);
    waitUntil(
        "the cluster has a placement map",
        () ->
            callGateway(
                chooseNode(),
                service ->
                    service.getCoordinator().getClusterStatus().view().placement().version() > 0));
  }

  SimulatedNode chooseNode() {
    return nodes.get(loop.getRandom().nextInt(nodes.size()));
  }

  /**
   * Runs a request on a gateway. Without an answer, it throws COMMIT_UNKNOWN, as a client does for
   * a broken call.
   */
  <T> T callGateway(SimulatedNode node, Function<TableService, T> request) {
    checkConnection(node, acceptsClients);
    return callAsOperator(node, request);
  }

  private void checkConnection(SimulatedNode node, boolean isAccepted) {
    if (!isAccepted) {
      client.sleep(Duration.ofMillis(20));
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED, "node=" + node.getNodeId() + " refused the connection");
    }
  }

  /** Calls a gateway even while clients are refused. */
  <T> T callAsOperator(SimulatedNode node, Function<TableService, T> request) {
    checkConnection(node, node.isServing());
    SimulatedProcess process = node.getProcess();
    TableService service = node.getTableService();
    CompletableFuture<T> response = process.submit(() -> request.apply(service));
    long deadlineNanos = loop.getNowNanos() + CALL_TIMEOUT.toNanos();
    boolean isDone;
    do {
      isDone = client.await(response, Duration.ofMillis(500));
    } while (!isDone
        && process.isAlive()
        && !process.isPaused()
        && loop.getNowNanos() < deadlineNanos);
    if (!isDone || !process.isAlive()) {
      throw new FoldlakeException(
          ErrorCode.COMMIT_UNKNOWN, "node=" + node.getNodeId() + " did not answer");
    }
    return Futures.join(response);
  }

  SimulatedNode getLeader() {
    return leader;
  }

  private void reviewLeader() {
    for (SimulatedNode node : coordinatorNodes) {
      if (node.getAddress().equals(logGroup.findLeaderAddress()) && !node.equals(leader)) {
        // The leadership was transferred.
        leader = node;
        leaderProcess = node.getProcess();
      }
    }
    boolean hasSteppedDown = !logGroup.hasLeader();
    if (leader == null
        || hasSteppedDown
        || !leader.getProcess().equals(leaderProcess)
        || !hasQuorum(leader)) {
      List<SimulatedNode> candidates =
          coordinatorNodes.stream()
              .filter(node -> hasQuorum(node) && !(hasSteppedDown && node.equals(leader)))
              .toList();
      leader =
          candidates.isEmpty() ? null : candidates.get(loop.getRandom().nextInt(candidates.size()));
      if (leader == null) {
        logGroup.deposeLeader();
      } else {
        leaderProcess = leader.getProcess();
        logGroup.electLeader(leader.getAddress());
      }
    }
    loop.addEvent(ELECTION_NANOS, this::reviewLeader);
  }

  private boolean hasQuorum(SimulatedNode candidate) {
    return candidate.canLead()
        && coordinatorNodes.stream()
                .filter(node ->
                    node.canLead()
                        && network.isConnected(node.getAddress(), candidate.getAddress()))
                .count()
            > COORDINATOR_COUNT / 2;
  }
}
