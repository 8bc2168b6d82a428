package io.foldlake.sql;

/**
 * Who starts, lists or cancels a query.
 *
 * @param tokenName empty for a root token, and on a cluster without credentials
 */
public record QueryCaller(String tokenName, boolean isAdministrator) {
  public static final QueryCaller ROOT = new QueryCaller("", true);

  boolean canManage(Query query) {
    return isAdministrator || tokenName.equals(query.getTokenName());
  }
}
