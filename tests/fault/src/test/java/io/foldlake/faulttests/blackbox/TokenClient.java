package io.foldlake.faulttests.blackbox;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.IssuedToken;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Creates, uses and revokes tokens, and presents revoked ones again to single gateways. */
final class TokenClient {
  private static final String NAME = "token";
  private static final int TIMEOUT_SECONDS = 1;

  private record Revocation(IssuedToken token, long timeMicros) {}

  private final ClientContext context;
  private final FoldlakeClient administrator;
  private final SplittableRandom random;
  private final List<Revocation> revocations = new ArrayList<>();

  TokenClient(ClientContext context, FoldlakeClient administrator) {
    this.context = context;
    this.administrator = administrator;
    this.random = context.createRandom(NAME);
  }

  void cycleToken() {
    IssuedToken token = administrator.createToken(NAME, Map.of(context.table.getName(), "read"));
    context.tryOperation(NAME, () -> checkResult(token, "list_tags", null));
    context.tryOperation(
        NAME, () -> checkResult(token, "run_maintenance", ErrorCode.PERMISSION_DENIED));
    var _ = administrator.revokeToken(token.tokenId());
    revocations.add(new Revocation(token, context.history.getTimeMicros()));
    for (int bound : List.of(1, 4, revocations.size())) {
      Revocation revocation =
          revocations.reversed().get(random.nextInt(Math.min(bound, revocations.size())));
      context.tryOperation(NAME, () -> presentRevokedToken(revocation));
    }
  }

  private void presentRevokedToken(Revocation revocation) {
    long ageMicros = context.history.getTimeMicros() - revocation.timeMicros();
    boolean isAccepted = findDenial(revocation.token(), "list_tags") == null;
    context.history.recordEvent(new Event.RevokedTokenUsed(ageMicros, isAccepted));
  }

  private void checkResult(IssuedToken token, String action, @Nullable ErrorCode expectedDenial) {
    ErrorCode denial = findDenial(token, action);
    if (denial != expectedDenial) {
      throw new IllegalStateException(
          "action=%s with a new read token: expected=%s actual=%s"
              .formatted(action, expectedDenial, denial));
    }
  }

  /** Returns the code with which a random gateway denies the action, or null if it is allowed. */
  private @Nullable ErrorCode findDenial(IssuedToken token, String action) {
    List<String> endpoints = context.options.endpoints;
    try {
      new StockActions(
              ClientOptions.forEndpoints(endpoints).withToken(token.token()).credentials(),
              endpoints.get(random.nextInt(endpoints.size())),
              context.allocator,
              TIMEOUT_SECONDS)
          .runAction(action, Map.of("table", context.table.getName()));
      return null;
    } catch (FoldlakeException e) {
      if (e.getCode() == ErrorCode.UNAUTHENTICATED || e.getCode() == ErrorCode.PERMISSION_DENIED) {
        return e.getCode();
      }
      throw e;
    }
  }
}
