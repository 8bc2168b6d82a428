package io.foldlake.sql;

import java.util.List;

/**
 * The unfinished queries of a caller's token name, or all for an administrator. Calls can block.
 */
public interface QueryDirectory {
  /** Returns the oldest query first. */
  List<QueryStatus> listQueries(QueryCaller caller);

  /** Returns false unless {@link #listQueries} has the query. */
  boolean cancelQuery(QueryCaller caller, String queryId);
}
