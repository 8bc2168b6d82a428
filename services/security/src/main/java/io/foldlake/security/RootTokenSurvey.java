package io.foldlake.security;

import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Asks the registered nodes whether their {@link RootTokenFile} lacks an id. Thread-safe. */
final class RootTokenSurvey {
  record Request(String tokenId) {}

  record Reply(boolean isAbsent) {}

  private static final RpcMethod<Request, Reply> FIND_ROOT_ID =
      new RpcMethod<>("security.findRootId", Request.class, Reply.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final Supplier<Map<String, String>> listAddressesByNodeId;

  /** Also answers the surveys of all nodes from {@code localFile}. */
  RootTokenSurvey(
      Transport transport,
      Supplier<Map<String, String>> listAddressesByNodeId,
      RootTokenFile localFile) {
    this.transport = transport;
    this.listAddressesByNodeId = listAddressesByNodeId;
    transport.register(
        FIND_ROOT_ID,
        request -> {
          try {
            return new Reply(!localFile.readIds().contains(request.tokenId()));
          } catch (IOException _) {
            return new Reply(false);
          }
        });
  }

  /** Returns the nodes that list {@code tokenId}, cannot read their file, or do not answer. */
  List<String> listUnconfirmedNodes(String tokenId) {
    Map<String, CompletableFuture<Reply>> replies = new TreeMap<>();
    for (Map.Entry<String, String> node : listAddressesByNodeId.get().entrySet()) {
      replies.put(
          node.getKey(),
          transport
              .call(node.getValue(), FIND_ROOT_ID, new Request(tokenId), CALL_TIMEOUT)
              .exceptionally(_ -> new Reply(false)));
    }
    replies.values().removeIf(reply -> reply.join().isAbsent());
    return List.copyOf(replies.keySet());
  }
}
