package io.foldlake.coordinator;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import org.jspecify.annotations.Nullable;

/**
 * The client on whose behalf a consumer or a pin is changed. Those belong to a token name, so that
 * a job keeps them when its token is replaced.
 *
 * @param tokenName empty for a root token, and null in a cluster without credentials
 * @param isAdmin whether the client may change the consumers and pins of other owners
 * @param assignedOwner the token name that an administrator makes the owner, if any
 * @param tableName the name for which the rights were checked, which the table must still have
 * @param protectsUnownedConsumers false in the log entries of format versions 4 and 5
 */
public record Requester(
    @Nullable String tokenName,
    boolean isAdmin,
    @Nullable String assignedOwner,
    @Nullable String tableName,
    boolean protectsUnownedConsumers) {
  public static final Requester UNRESTRICTED = new Requester(null, true, null, null);

  public Requester(
      @Nullable String tokenName,
      boolean isAdmin,
      @Nullable String assignedOwner,
      @Nullable String tableName) {
    this(tokenName, isAdmin, assignedOwner, tableName, true);
  }

  public static @Nullable String findTableName(@Nullable Requester requester) {
    return requester == null ? null : requester.tableName();
  }

  /** Returns the owner after a change of {@code subject}. Throws PERMISSION_DENIED. */
  public @Nullable String authorizeChange(String subject, @Nullable String owner) {
    if (owner != null && !isAdmin && !owner.equals(tokenName)) {
      throw new FoldlakeException(
          ErrorCode.PERMISSION_DENIED,
          "%s belongs to %s; token_name=%s needs right=admin on the table to change it"
              .formatted(
                  subject, owner.isEmpty() ? "a root token" : "token_name=" + owner, tokenName));
    }
    if (assignedOwner != null) {
      return assignedOwner;
    }
    return owner == null ? tokenName : owner;
  }

  /**
   * As {@link #authorizeChange}, for an existing consumer without an owner. It counts as owned by
   * the token name that equals {@code consumerName}, and an administrator's change assigns none.
   */
  public @Nullable String authorizeUnownedChange(String consumerName) {
    if (!protectsUnownedConsumers || assignedOwner != null || consumerName.equals(tokenName)) {
      return authorizeChange("consumer=" + consumerName, null);
    }
    if (!isAdmin) {
      throw new FoldlakeException(
          ErrorCode.PERMISSION_DENIED,
          "consumer=%s has no owner; an administrator can assign it with: foldlake consumer set --owner %s %s %s"
              .formatted(consumerName, tokenName, tableName, consumerName));
    }
    return null;
  }
}
