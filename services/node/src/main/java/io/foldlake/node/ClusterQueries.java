package io.foldlake.node;

import io.foldlake.cluster.Membership;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.sql.QueryCaller;
import io.foldlake.sql.QueryDirectory;
import io.foldlake.sql.QueryStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The queries of all live gateways. A call throws TEMPORARILY_REFUSED if one does not answer. */
final class ClusterQueries implements QueryDirectory {
  record QueryList(List<QueryStatus> queries) {}

  record CancelRequest(QueryCaller caller, String queryId) {}

  record CancelReply(boolean isCancelled) {}

  private static final RpcMethod<QueryCaller, QueryList> LIST_QUERIES =
      new RpcMethod<>("node.listQueries", QueryCaller.class, QueryList.class);
  private static final RpcMethod<CancelRequest, CancelReply> CANCEL_QUERY =
      new RpcMethod<>("node.cancelQuery", CancelRequest.class, CancelReply.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final Membership membership;

  /** Also answers the other gateways from {@code localQueries}. */
  ClusterQueries(Transport transport, Membership membership, QueryDirectory localQueries) {
    this.transport = transport;
    this.membership = membership;
    transport.register(LIST_QUERIES, caller -> new QueryList(localQueries.listQueries(caller)));
    transport.register(
        CANCEL_QUERY,
        request -> new CancelReply(localQueries.cancelQuery(request.caller(), request.queryId())));
  }

  @Override
  public List<QueryStatus> listQueries(QueryCaller caller) {
    List<QueryStatus> queries = new ArrayList<>();
    callGateways(LIST_QUERIES, caller)
        .forEach((nodeId, reply) -> queries.addAll(awaitReply(nodeId, reply).queries()));
    queries.sort(Comparator.comparingLong(QueryStatus::elapsedMillis).reversed());
    return queries;
  }

  @Override
  public boolean cancelQuery(QueryCaller caller, String queryId) {
    var replies = callGateways(CANCEL_QUERY, new CancelRequest(caller, queryId));
    if (replies.values().stream()
        .anyMatch(
            reply -> reply.thenApply(CancelReply::isCancelled).exceptionally(_ -> false).join())) {
      return true;
    }
    replies.forEach(ClusterQueries::awaitReply);
    return false;
  }

  private <Q, R> Map<String, CompletableFuture<R>> callGateways(RpcMethod<Q, R> method, Q request) {
    var view = membership.getView();
    Map<String, CompletableFuture<R>> repliesByNodeId = new TreeMap<>();
    for (NodeInfo node : view.nodes().values()) {
      if (node.roles().contains(NodeRole.GATEWAY) && view.isAlive(node.nodeId())) {
        repliesByNodeId.put(
            node.nodeId(), transport.call(node.address(), method, request, CALL_TIMEOUT));
      }
    }
    return repliesByNodeId;
  }

  private static <R> R awaitReply(String nodeId, CompletableFuture<R> reply) {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED,
          "the gateway of node=%s did not answer: %s".formatted(nodeId, e.getCause()),
          e);
    }
  }
}
