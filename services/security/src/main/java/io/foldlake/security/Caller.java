package io.foldlake.security;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request, whose token has a valid signature. The {@code check} methods can block
 * on the coordinator, and throw UNAUTHENTICATED, PERMISSION_DENIED or TEMPORARILY_REFUSED. The
 * other methods never block. Thread-safe.
 */
public final class Caller {
  /** Any client of a node without credentials, which listens only on loopback. */
  public static final Caller UNRESTRICTED = new Caller(null, "");

  private static final ScopedValue<Caller> CURRENT = ScopedValue.newInstance();

  private final @Nullable TokenService tokens;
  private final String tokenId;

  Caller(@Nullable TokenService tokens, String tokenId) {
    this.tokens = tokens;
    this.tokenId = tokenId;
  }

  /** Returns the caller of the request that this thread serves. Throws outside a request. */
  public static Caller getCurrent() {
    return CURRENT.get();
  }

  /** Returns a binding that makes this the {@linkplain #getCurrent current} caller. */
  public ScopedValue.Carrier bindAsCurrent() {
    return ScopedValue.where(CURRENT, this);
  }

  /** Returns the public id of the token, which is empty on a node without credentials. */
  public String getTokenId() {
    return tokenId;
  }

  /**
   * Returns the token's name, which is empty for a root token, or null on a node without
   * credentials. Throws UNAUTHENTICATED.
   */
  public @Nullable String findTokenName() {
    return tokens == null ? null : tokens.getKnownName(tokenId);
  }

  /** Returns the token, which is a secret, or null on a node without credentials. */
  public @Nullable String findToken() {
    return tokens == null ? null : tokens.getKey().formatToken(tokenId);
  }

  /** Answers from the last token list that this node has read. */
  public boolean hasRight(Right right, String tableName) {
    return tokens == null || tokens.getKnownGrants(tokenId).hasRight(right, tableName);
  }

  /** Returns whether the right is granted on the pattern {@code *}. */
  public boolean hasClusterRight(Right right) {
    return tokens == null || tokens.getKnownGrants(tokenId).hasClusterRight(right);
  }

  /** Checks that the token is not revoked, as far as this node knows. Works during an outage. */
  public void checkKnownToken() {
    if (tokens != null) {
      var _ = tokens.checkUnconfirmedToken(tokenId);
    }
  }

  /** Checks that a recent token list has the token. */
  public void checkToken() {
    if (tokens != null) {
      tokens.checkToken(tokenId);
    }
  }

  public void checkRight(Right right, String tableName) {
    checkGrant(() -> hasRight(right, tableName), right, tableName);
  }

  public void checkClusterRight(Right right) {
    checkGrant(() -> hasClusterRight(right), right, Grants.WILDCARD);
  }

  /** As {@link #checkClusterRight}, for a request that must work while a catalog check fails. */
  public void checkRecoveryRight() {
    if (tokens != null && !tokens.checkRecoveryToken(tokenId).hasClusterRight(Right.ADMIN)) {
      throw createDenial(Right.ADMIN, Grants.WILDCARD);
    }
  }

  /** Returns why a request that has passed a check must end now, or null if it can continue. */
  public @Nullable FoldlakeException findRejection() {
    return tokens == null ? null : tokens.findRejection(tokenId);
  }

  private void checkGrant(BooleanSupplier isGranted, Right right, String pattern) {
    checkToken();
    if (!isGranted.getAsBoolean()) {
      throw createDenial(right, pattern);
    }
  }

  private FoldlakeException createDenial(Right right, String pattern) {
    return new FoldlakeException(
        ErrorCode.PERMISSION_DENIED,
        "token_id=%s lacks right=%s on table=%s".formatted(tokenId, right.getName(), pattern));
  }
}
