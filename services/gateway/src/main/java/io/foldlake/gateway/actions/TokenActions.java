package io.foldlake.gateway.actions;

import static io.foldlake.gateway.call.JsonRequest.buildObject;

import io.foldlake.common.FoldlakeException;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.security.TokenService;
import java.time.Instant;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The actions on access tokens. Each returns a value that serializes to JSON. */
public final class TokenActions {
  private final @Nullable TokenService tokens;

  public TokenActions(@Nullable TokenService tokens) {
    this.tokens = tokens;
  }

  public void registerActions(Map<String, Function<JsonRequest, Object>> actions) {
    actions.put("create_token", this::createToken);
    actions.put("list_tokens", this::listTokens);
    actions.put("revoke_token", this::revokeToken);
  }

  private Object createToken(JsonRequest request) {
    request.allowFields("name", "rights");
    TokenService.IssuedToken issued =
        getTokens().createToken(request.getName("name"), request.getStringMap("rights"));
    return buildObject("token_id", issued.tokenId(), "token", issued.token());
  }

  private Object listTokens(JsonRequest request) {
    request.allowFields();
    return buildObject(
        "tokens",
        getTokens().listTokens().stream()
            .map(token ->
                buildObject(
                    "token_id",
                    token.tokenId(),
                    "name",
                    token.name(),
                    "rights",
                    token.rights(),
                    "created_at",
                    Instant.ofEpochSecond(token.createdAtMillis() / 1000).toString()))
            .toList());
  }

  private Object revokeToken(JsonRequest request) {
    String tokenId = request.allowFields("token_id").getName("token_id");
    return buildObject("revoked", getTokens().revokeToken(tokenId));
  }

  private TokenService getTokens() {
    if (tokens == null) {
      throw FoldlakeException.invalidArgument(
          "this cluster has no tokens, because its nodes run without the option credentials");
    }
    return tokens;
  }
}
