package io.foldlake.gateway;

import static java.util.Map.entry;

import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.security.Caller;
import io.foldlake.security.Right;
import java.util.Map;

/**
 * What each Flight operation requires of its caller; the table in docs/operating/security.md. An
 * operation that is not listed is refused to everyone but an administrator of the cluster.
 */
final class OperationRights {
  private interface Requirement {
    void checkCaller(Caller caller, JsonRequest request);
  }

  /** For the state of nodes, which must stay visible while the coordinator is down. */
  private static final Requirement KNOWN_TOKEN = (caller, _) -> caller.checkKnownToken();

  /** For operations that check each table that they touch, through {@code PermittedTables}. */
  private static final Requirement VALID_TOKEN = (caller, _) -> caller.checkToken();

  private static final Requirement TABLE_MONITOR = requireTableRight(Right.MONITOR);
  private static final Requirement TABLE_READ = requireTableRight(Right.READ);
  private static final Requirement TABLE_WRITE = requireTableRight(Right.WRITE);
  private static final Requirement TABLE_ADMIN = requireTableRight(Right.ADMIN);
  private static final Requirement BOTH_NAMES_ADMIN =
      (caller, request) -> {
        TABLE_ADMIN.checkCaller(caller, request);
        caller.checkRight(Right.ADMIN, request.getName("new_name"));
      };
  private static final Requirement CLUSTER_ADMIN =
      (caller, _) -> caller.checkClusterRight(Right.ADMIN);

  /** By the name of an action or the {@code op} of a request. */
  private static final Map<String, Requirement> REQUIREMENTS =
      Map.ofEntries(
          entry("check_health", KNOWN_TOKEN),
          entry("describe_cluster", KNOWN_TOKEN),
          entry("describe_node", KNOWN_TOKEN),
          entry("diagnose_cluster", KNOWN_TOKEN),
          entry("list_tables", VALID_TOKEN),
          entry("query", VALID_TOKEN),
          entry("describe_query", VALID_TOKEN),
          entry("list_queries", VALID_TOKEN),
          entry("cancel_query", VALID_TOKEN),
          entry("get_schema", TABLE_MONITOR),
          entry("describe_table", TABLE_MONITOR),
          entry("locate_buckets", TABLE_MONITOR),
          entry("list_consumers", TABLE_MONITOR),
          entry("list_tags", TABLE_MONITOR),
          entry("find_snapshot", TABLE_READ),
          entry("scan", TABLE_READ),
          entry("changes", TABLE_READ),
          entry("lookup", TABLE_READ),
          entry("verify_table", TABLE_READ),
          entry("describe_writer", TABLE_READ),
          entry("list_writers", TABLE_READ),
          entry("set_consumer", TABLE_READ),
          entry("delete_consumer", TABLE_READ),
          entry("pin_snapshot", TABLE_READ),
          entry("unpin_snapshot", TABLE_READ),
          entry("commit", TABLE_WRITE),
          entry("commit_stream", TABLE_WRITE),
          entry("resume_writer", TABLE_WRITE),
          entry("create_tag", TABLE_WRITE),
          entry("delete_tag", TABLE_ADMIN),
          entry("restore_table", TABLE_ADMIN),
          entry("import_writers", TABLE_ADMIN),
          entry("run_maintenance", TABLE_ADMIN),
          entry("rescale_table", TABLE_ADMIN),
          entry("release_iceberg_pins", TABLE_ADMIN),
          entry("create_table", TABLE_ADMIN),
          entry("alter_table", TABLE_ADMIN),
          entry("drop_table", TABLE_ADMIN),
          entry("rename_table", BOTH_NAMES_ADMIN),
          entry("confirm_clocks", CLUSTER_ADMIN),
          entry("drain_node", CLUSTER_ADMIN),
          entry("remove_node", CLUSTER_ADMIN),
          entry("recover_tables", (caller, _) -> caller.checkRecoveryRight()),
          entry("create_token", CLUSTER_ADMIN),
          entry("list_tokens", CLUSTER_ADMIN),
          entry("revoke_token", CLUSTER_ADMIN));

  private OperationRights() {}

  /** Throws unless the current caller may run {@code operation} with {@code request}. */
  static void checkOperation(String operation, JsonRequest request) {
    REQUIREMENTS.getOrDefault(operation, CLUSTER_ADMIN).checkCaller(Caller.getCurrent(), request);
  }

  /** Returns the request's {@code op}, one of {@code choices}, if the current caller may run it. */
  static String authorizeChoice(JsonRequest request, String... choices) {
    String operation = request.getChoice("op", choices);
    checkOperation(operation, request);
    return operation;
  }

  private static Requirement requireTableRight(Right right) {
    return (caller, request) -> caller.checkRight(right, request.getName("table"));
  }
}
