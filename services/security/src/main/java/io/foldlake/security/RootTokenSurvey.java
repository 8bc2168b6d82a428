package io.foldlake.security;

import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Tells the registered nodes of a root token's revocation, asks whether their {@link RootTokenFile}
 * lacks its id, and fetches the revocations that they have stored. Thread-safe.
 */
final class RootTokenSurvey {
  record Request(String tokenId) {}

  record Reply(boolean isAbsent) {}

  record RevokedIds(List<String> tokenIds) {}

  private static final RpcMethod<Request, Reply> FIND_ROOT_ID =
      new RpcMethod<>("security.findRootId", Request.class, Reply.class);
  private static final RpcMethod<Empty, RevokedIds> LIST_REVOKED_IDS =
      new RpcMethod<>("security.listRevokedRootIds", Empty.class, RevokedIds.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final Supplier<Map<String, String>> listAddressesByNodeId;
  private final RevokedRootTokens revokedTokens;
  private final Set<String> answeredAddresses = ConcurrentHashMap.newKeySet();

  /** Also answers the surveys of all nodes from {@code localFile}. */
  RootTokenSurvey(
      Transport transport,
      Supplier<Map<String, String>> listAddressesByNodeId,
      RootTokenFile localFile,
      RevokedRootTokens revokedTokens) {
    this.revokedTokens = revokedTokens;
    transport.register(LIST_REVOKED_IDS, _ -> new RevokedIds(revokedTokens.listIds()));
    this.transport = transport;
    this.listAddressesByNodeId = listAddressesByNodeId;
    transport.register(
        FIND_ROOT_ID,
        request -> {
          try {
            return new Reply(
                revokedTokens.addId(request.tokenId())
                    && !localFile.readIds().contains(request.tokenId()));
          } catch (IOException _) {
            return new Reply(false);
          }
        });
  }

  /** Copies the revocations of each node that has not answered yet. Blocks. */
  void fetchRevocations(Collection<String> addresses) {
    Map<String, CompletableFuture<RevokedIds>> replies = new TreeMap<>();
    for (String address : addresses) {
      if (!answeredAddresses.contains(address)) {
        replies.put(address, transport.call(address, LIST_REVOKED_IDS, new Empty(), CALL_TIMEOUT));
      }
    }
    replies.forEach((address, reply) -> {
      if (reply.handle((_, failure) -> failure == null).join()) {
        reply.join().tokenIds().forEach(revokedTokens::addId);
        answeredAddresses.add(address);
      }
    });
  }

  /** Returns the nodes that list {@code tokenId}, cannot use their files, or do not answer. */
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
