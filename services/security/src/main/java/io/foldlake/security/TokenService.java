package io.foldlake.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.SharedRead;
import io.foldlake.coordinator.TokenState;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Issues, verifies and revokes tokens on one node. Requests are checked against a copy of the
 * coordinator's token list, which is read whenever it lacks a correctly signed token, and otherwise
 * periodically or on demand. Thread-safe.
 */
public final class TokenService implements AutoCloseable {
  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  /** An older list grants no right, so a node that is cut off cannot outlast a revocation. */
  static final Duration MAX_LIST_AGE = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(TokenService.class);

  /** A token that was just created. {@code token} is a secret. */
  public record IssuedToken(String tokenId, String token) {
    @Override
    public String toString() {
      return "IssuedToken[tokenId=" + tokenId + "]";
    }
  }

  /** {@code readNanos} is the time at which the read began. */
  private record TokenList(List<TokenState> states, Map<String, Grants> grants, long readNanos) {}

  private final TokenKey key;
  private final RootTokenFile rootTokenFile;
  private final RevokedRootTokens revokedRootTokens;
  private volatile Set<String> rootTokenIds = Set.of();
  private final Function<String, List<String>> listUnconfirmedNodes;
  private final Coordinator coordinator;
  private final Scheduler scheduler;
  private final SharedRead<TokenList> listReader = new SharedRead<>(this::readList);
  private final SharedRead<TokenList> unconfirmedListReader =
      new SharedRead<>(this::readUnconfirmedList);
  private final List<Runnable> refreshListeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable TokenList knownList;
  private final boolean refreshesOnDemand;
  private volatile boolean isClosed;

  TokenService(
      TokenKey key,
      RootTokenFile rootTokenFile,
      RevokedRootTokens revokedRootTokens,
      Function<String, List<String>> listUnconfirmedNodes,
      Coordinator coordinator,
      Scheduler scheduler,
      boolean refreshesOnDemand) {
    this.refreshesOnDemand = refreshesOnDemand;
    this.key = key;
    this.listUnconfirmedNodes = listUnconfirmedNodes;
    this.rootTokenFile = rootTokenFile;
    this.revokedRootTokens = revokedRootTokens;
    this.coordinator = coordinator;
    this.scheduler = scheduler;
  }

  /**
   * Starts a service. A gateway reads the token list periodically until the service is closed.
   * Other nodes check tokens only for metrics, and read the list when such a request arrives.
   *
   * @param listKnownAddresses returns the addresses of the nodes without asking the coordinator
   */
  public static TokenService startService(
      NodeCredentials credentials,
      Disk dataDisk,
      Transport transport,
      Supplier<Collection<String>> listKnownAddresses,
      Supplier<Map<String, String>> listAddressesByNodeId,
      Coordinator coordinator,
      Scheduler scheduler,
      boolean isGateway) {
    var revokedTokens = new RevokedRootTokens(dataDisk);
    var survey =
        new RootTokenSurvey(
            transport, listAddressesByNodeId, credentials.getRootTokenFile(), revokedTokens);
    var service =
        new TokenService(
            credentials.getTokenKey(),
            credentials.getRootTokenFile(),
            revokedTokens,
            survey::listUnconfirmedNodes,
            coordinator,
            scheduler,
            !isGateway);
    if (isGateway) {
      // Separate tasks, since the first and the last block while other nodes are unreachable.
      service.runPeriodically(service::tryRefresh);
      service.runPeriodically(service::refreshRootTokenIds);
      service.runPeriodically(() -> survey.fetchRevocations(listKnownAddresses.get()));
      scheduler.execute(service::notifyAtListExpiry);
    }
    return service;
  }

  /**
   * Verifies the signature of the token in an {@code Authorization} header: a bearer token, or the
   * password of the Basic scheme. Never blocks. Throws UNAUTHENTICATED.
   */
  public Caller authenticateHeader(@Nullable String header) {
    String[] parts = (header == null ? "" : header.strip()).split(" +", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return new Caller(this, key.verifyToken(parts[1]));
    }
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
      return new Caller(this, key.verifyToken(decodePassword(parts[1])));
    }
    throw new FoldlakeException(
        ErrorCode.UNAUTHENTICATED,
        "the request has no token; set FOLDLAKE_TOKEN_FILE, or send the header"
            + " 'authorization: Bearer TOKEN'");
  }

  /**
   * Verifies a request that was signed with a token as the S3 secret key. Throws UNAUTHENTICATED.
   */
  public Caller authenticateS3Request(S3Request request) {
    return new Caller(this, request.verifySignature(key, scheduler.getCurrentTimeMillis()));
  }

  private static String decodePassword(String base64) {
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(base64), UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      throw new FoldlakeException(
          ErrorCode.UNAUTHENTICATED, "the Basic credentials are not valid Base64");
    }
  }

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED. */
  public IssuedToken createToken(String name, SortedMap<String, String> rightNamesByPattern) {
    var _ = Grants.parseRights(rightNamesByPattern);
    String tokenId = TokenKey.generateTokenId();
    coordinator.putToken(
        new TokenState(tokenId, name, rightNamesByPattern, scheduler.getCurrentTimeMillis()));
    LOG.info(
        "token_id={} created token_id={} with name={} rights={}",
        Caller.getCurrent().getTokenId(),
        tokenId,
        name,
        rightNamesByPattern);
    return new IssuedToken(tokenId, key.formatToken(tokenId));
  }

  /** Returns the tokens that have a record: all but the root tokens that are not revoked. */
  public List<TokenState> listTokens() {
    return listReader.getValue().states();
  }

  /**
   * Returns false if the token is unknown or already revoked. Throws INVALID_ARGUMENT for a
   * malformed id, and for a root token that any registered node can still list, whose revocation
   * would be lost with the coordinators.
   */
  public boolean revokeToken(String tokenId) {
    if (!TokenKey.TOKEN_ID.matcher(tokenId).matches()) {
      // The value is not quoted, since it can be a whole token.
      throw FoldlakeException.invalidArgument("token_id is not the ID of a token flk_ID_SIGNATURE");
    }
    refreshRootTokenIds();
    if (rootTokenIds.contains(tokenId)) {
      throw FoldlakeException.invalidArgument(
          "token_id=%s is a root token that the nodes' credentials list; move admin.token away, run 'foldlake credentials generate', and copy the new file=%s to every node",
          tokenId, RootTokenFile.NAME);
    }
    boolean hasRecord = listReader.getValue().grants().containsKey(tokenId);
    if (TokenKey.isRootId(tokenId)) {
      // The record covers the nodes that have missed the new file.
      coordinator.putToken(
          new TokenState(
              tokenId,
              "revoked root token",
              Collections.emptySortedMap(),
              scheduler.getCurrentTimeMillis()));
    } else {
      coordinator.deleteToken(tokenId);
    }
    LOG.info("token_id={} revoked token_id={}", Caller.getCurrent().getTokenId(), tokenId);
    tryRefresh();
    if (!TokenKey.isRootId(tokenId)) {
      return hasRecord;
    }
    List<String> nodeIds = listUnconfirmedNodes.apply(tokenId);
    if (!nodeIds.isEmpty()) {
      throw FoldlakeException.invalidArgument(
          "token_id=%s can work again after a loss of all coordinators, because nodes=%s still list it or do not answer; copy the new file=%s to them and start them, or remove them with cluster remove, then revoke it again",
          tokenId, nodeIds, RootTokenFile.NAME);
    }
    return !hasRecord;
  }

  /**
   * Calls {@code listener} after each periodic read, also a failed one, and when the list becomes
   * too old. It must not block.
   */
  public void addRefreshListener(Runnable listener) {
    refreshListeners.add(listener);
  }

  TokenKey getKey() {
    return key;
  }

  Grants getKnownGrants(String tokenId) {
    TokenList list = knownList;
    return list == null ? Grants.NONE : getGrants(list, tokenId);
  }

  private Grants getGrants(TokenList list, String tokenId) {
    boolean isValidRoot = rootTokenIds.contains(tokenId) && !revokedRootTokens.containsId(tokenId);
    return list.grants().getOrDefault(tokenId, isValidRoot ? Grants.ALL : Grants.NONE);
  }

  String getKnownName(String tokenId) {
    if (TokenKey.isRootId(tokenId)) {
      return "";
    }
    return Stream.ofNullable(knownList)
        .flatMap(list -> list.states().stream())
        .filter(token -> token.tokenId().equals(tokenId))
        .findFirst()
        .orElseThrow(() -> createRevokedError(tokenId))
        .name();
  }

  /**
   * Returns the grants for a request that must work while the catalog is unconfirmed. Only a node
   * that has never read a confirmed list uses an unconfirmed one. Throws UNAUTHENTICATED.
   */
  Grants checkUnconfirmedToken(String tokenId) {
    if (knownList != null || !coordinator.isCatalogCheckPending()) {
      checkToken(tokenId, false);
      return getKnownGrants(tokenId);
    }
    Grants grants = getGrants(unconfirmedListReader.getValue(), tokenId);
    if (grants.equals(Grants.NONE)) {
      throw createRevokedError(tokenId);
    }
    return grants;
  }

  /** Returns the grants for a recovery, which can be what ends a catalog check. */
  Grants checkRecoveryToken(String tokenId) {
    if (!coordinator.isCatalogCheckPending()) {
      checkToken(tokenId, true);
      return getKnownGrants(tokenId);
    }
    var _ = checkUnconfirmedToken(tokenId);
    return getGrants(unconfirmedListReader.getValue(), tokenId);
  }

  private TokenList readUnconfirmedList() {
    refreshRootTokenIds();
    List<TokenState> states = coordinator.listUnconfirmedTokens();
    return new TokenList(states, parseGrants(states), scheduler.getNanoTime());
  }

  void checkToken(String tokenId) {
    checkToken(tokenId, true);
  }

  void checkToken(String tokenId, boolean requiresRecentList) {
    if (refreshesOnDemand && knownList != null && isListOlderThan(REFRESH_INTERVAL)) {
      tryRefresh();
    }
    if ((getKnownGrants(tokenId).equals(Grants.NONE)
            || (requiresRecentList && isListOlderThan(MAX_LIST_AGE)))
        && getGrants(listReader.getValue(), tokenId).equals(Grants.NONE)) {
      throw createRevokedError(tokenId);
    }
  }

  @Nullable FoldlakeException findRejection(String tokenId) {
    if (getKnownGrants(tokenId).equals(Grants.NONE)) {
      return createRevokedError(tokenId);
    }
    return isListOlderThan(MAX_LIST_AGE)
        ? new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED,
            "this gateway has not reached the coordinator to confirm the token for duration_ms="
                + MAX_LIST_AGE.toMillis())
        : null;
  }

  private static FoldlakeException createRevokedError(String tokenId) {
    return new FoldlakeException(
        ErrorCode.UNAUTHENTICATED,
        TokenKey.isRootId(tokenId)
            ? "token_id=%s is revoked, or is not in file=%s of this node's credentials"
                .formatted(tokenId, RootTokenFile.NAME)
            : "token_id=%s is revoked".formatted(tokenId));
  }

  private boolean isListOlderThan(Duration age) {
    TokenList list = knownList;
    return list == null || scheduler.getNanoTime() - list.readNanos() > age.toNanos();
  }

  @SuppressWarnings("ReferenceEquality") // The coordinator's client repeats an unchanged list.
  private TokenList readList() {
    long startNanos = scheduler.getNanoTime();
    refreshRootTokenIds();
    List<TokenState> states = coordinator.listTokens();
    states.stream()
        .filter(token -> token.rights().isEmpty() && TokenKey.isRootId(token.tokenId()))
        .forEach(token -> revokedRootTokens.addId(token.tokenId()));
    TokenList previous = knownList;
    var list =
        new TokenList(
            states,
            previous != null && previous.states() == states
                ? previous.grants()
                : parseGrants(states),
            startNanos);
    knownList = list;
    return list;
  }

  private synchronized void refreshRootTokenIds() {
    try {
      rootTokenIds = rootTokenFile.readIds();
    } catch (IOException e) {
      LOG.warn("No root token is accepted: {}", e.toString());
      rootTokenIds = Set.of();
    }
  }

  private static Map<String, Grants> parseGrants(List<TokenState> states) {
    Map<String, Grants> grants = new HashMap<>();
    for (TokenState state : states) {
      grants.put(
          state.tokenId(),
          state.rights().isEmpty() ? Grants.NONE : Grants.parseRights(state.rights()));
    }
    return grants;
  }

  private void tryRefresh() {
    try {
      var _ = listReader.getValue();
    } catch (FoldlakeException | CancellationException e) {
      LOG.debug("Cannot read the token list: {}", e.getMessage());
    }
  }

  /** Runs {@code task}, and then the listeners, every second until the service is closed. */
  private void runPeriodically(Runnable task) {
    scheduler.execute(() -> runAndReschedule(task));
  }

  private void runAndReschedule(Runnable task) {
    if (!isClosed) {
      try {
        task.run();
        refreshListeners.forEach(Runnable::run);
      } finally {
        scheduler.schedule(REFRESH_INTERVAL, () -> runAndReschedule(task));
      }
    }
  }

  /**
   * Runs beside the periodic read, which blocks for seconds while the coordinator is unreachable.
   */
  void notifyAtListExpiry() {
    if (isClosed) {
      return;
    }
    TokenList list = knownList;
    long remainingNanos =
        list == null ? -1 : list.readNanos() + MAX_LIST_AGE.toNanos() - scheduler.getNanoTime();
    scheduler.schedule(
        remainingNanos < 0 ? REFRESH_INTERVAL : Duration.ofNanos(remainingNanos + 1),
        this::notifyAtListExpiry);
    if (remainingNanos < 0) {
      refreshListeners.forEach(Runnable::run);
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
