package io.foldlake.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.pojo.ExtensionTypeRegistry;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the Java client: a connection to a cluster through any of its gateways.
 *
 * <p>Thread-safe; one instance serves a process. Calls are retried through other gateways until
 * {@link ClientOptions#retryTimeout}, and fail with {@link FoldlakeException}. An interrupted call
 * throws {@link CancellationException}, unless it has sent a commit or a change of a table or the
 * cluster: it then waits for the outcome, and leaves the interrupt status set.
 */
public final class FoldlakeClient implements AutoCloseable {
  private static final List<String> READ_ACTION_PREFIXES =
      List.of("describe_", "diagnose_", "find_", "list_", "locate_", "verify_");

  /** A late attempt of these changes no rows, and cannot undo a later request that was applied. */
  private static final List<String> INTERRUPTIBLE_ACTIONS =
      List.of(
          "run_maintenance",
          "rescale_table",
          "set_consumer",
          "delete_consumer",
          "pin_snapshot",
          "unpin_snapshot");

  private static final long DISCOVERY_TIMEOUT_MILLIS = 2000;

  private final GatewayPool pool;
  private @Nullable BufferAllocator allocator;

  static {
    // Arrow reads a column as a UuidVector only once that type is registered.
    ExtensionTypeRegistry.register(UuidType.INSTANCE);
  }

  private FoldlakeClient(ClientOptions options) {
    pool = new GatewayPool(options);
    if (options.isDiscoveryEnabled()) {
      // Streams stay with their first gateway, so they are spread evenly only if the others are
      // known by then.
      pool.discoverGateways()
          .completeOnTimeout(null, DISCOVERY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
  }

  /** Connects with the default options. An unreachable cluster is reported by the first call. */
  public static FoldlakeClient connectTo(String... endpoints) {
    return connectTo(ClientOptions.forEndpoints(List.of(endpoints)));
  }

  public static FoldlakeClient connectTo(ClientOptions options) {
    return new FoldlakeClient(options);
  }

  /**
   * Returns the allocator of the batches that the client returns. Callers can use it for their own.
   */
  public synchronized BufferAllocator getAllocator() {
    if (allocator == null) {
      BatchDecoder.loadZstdInBackground();
      allocator = new RootAllocator();
    }
    return allocator;
  }

  /** Creates a table with the default bucket count and options. */
  public Table createTable(String name, Schema schema, List<String> primaryKey) {
    return createTable(name, schema, primaryKey, null, Map.of());
  }

  public Table createTable(
      String name,
      Schema schema,
      List<String> primaryKey,
      @Nullable Integer bucketCount,
      Map<String, String> options) {
    return createTable(name, schema, primaryKey, bucketCount, options, generateTableId(), false);
  }

  /**
   * Creates a table for the content of a backup. The original can have issued any snapshot id, so
   * the table refuses every position that lacks its table id.
   */
  public Table createRestoredTable(
      String name,
      Schema schema,
      List<String> primaryKey,
      int bucketCount,
      Map<String, String> options) {
    return createRestoredTable(name, schema, primaryKey, bucketCount, options, generateTableId());
  }

  /** As above, with a {@code tableId} of 16 hexadecimal digits that no table has had. */
  public Table createRestoredTable(
      String name,
      Schema schema,
      List<String> primaryKey,
      int bucketCount,
      Map<String, String> options,
      String tableId) {
    return createTable(name, schema, primaryKey, bucketCount, options, tableId, true);
  }

  private static String generateTableId() {
    return HexFormat.of().toHexDigits(new java.security.SecureRandom().nextLong());
  }

  private Table createTable(
      String name,
      Schema schema,
      List<String> primaryKey,
      @Nullable Integer bucketCount,
      Map<String, String> options,
      String tableId,
      boolean isRestored) {
    byte[] command =
        Json.encodeObject(
            "op",
            "create_table",
            "table_id",
            tableId,
            "table",
            name,
            "primary_key",
            primaryKey,
            "bucket_count",
            bucketCount,
            "options",
            options,
            "restored",
            isRestored);
    UnaryCall.executeCall(
        pool, FlightMethod.DO_PUT, MessageEncoder.encodeSchema(command, schema), true);
    return UnaryCall.runFollowUp("create_table", () -> openTable(name));
  }

  public Table openTable(String name) {
    return new Table(
        this,
        Json.convertValue(
            runAction("describe_table", Json.encodeObject("table", name)), TableDescription.class));
  }

  /** Drops a table without reading its files, so also one whose files are lost. */
  public void dropTable(String name) {
    String tableId =
        listTables().stream()
            .filter(summary -> summary.table().equals(name))
            .map(TableSummary::tableId)
            .findFirst()
            // This gives the error for a table that is absent or forbidden.
            .orElseGet(() -> openTable(name).getTableId());
    runAction("drop_table", Json.encodeObject("table", name, "table_id", tableId));
  }

  public List<TableSummary> listTables() {
    return Json.convertList(
        runAction("list_tables", Json.encodeObject()).required("tables"), TableSummary.class);
  }

  public ClusterDescription describeCluster() {
    return Json.convertValue(
        runAction("describe_cluster", Json.encodeObject()), ClusterDescription.class);
  }

  /** Returns what is wrong with the cluster. A gateway answers even without a coordinator. */
  public ClusterDiagnosis diagnoseCluster() {
    return Json.convertValue(
        runAction("diagnose_cluster", Json.encodeObject()), ClusterDiagnosis.class);
  }

  /** Returns the statistics of every reachable node. */
  public List<NodeStatistics> describeNodes() {
    return Json.convertList(
        runAction("describe_node", Json.encodeObject("all", true)).required("nodes"),
        NodeStatistics.class);
  }

  /** Starts moving the data and the work of a node to the others. */
  public void drainNode(String nodeId) {
    runAction("drain_node", Json.encodeObject("node", nodeId));
  }

  public void cancelDrain(String nodeId) {
    runAction("drain_node", Json.encodeObject("node", nodeId, "cancel", true));
  }

  /** Declares the nodes' clocks right, so that row TTL follows their forward jumps so far. */
  public void confirmClocks() {
    runAction("confirm_clocks", Json.encodeObject());
  }

  /** Removes a drained or lost node from the cluster. */
  public void removeNode(String nodeId) {
    runAction("remove_node", Json.encodeObject("node", nodeId));
  }

  /**
   * Creates an access token. A retry can leave another one of the same name, whose secret nobody
   * has.
   *
   * @param rights {@code monitor}, {@code read}, {@code write} or {@code admin}, by table name or
   *     by a prefix followed by an asterisk
   */
  public IssuedToken createToken(String name, Map<String, String> rights) {
    return Json.convertValue(
        runAction("create_token", Json.encodeObject("name", name, "rights", rights)),
        IssuedToken.class);
  }

  /**
   * Returns the cluster's unfinished SQL queries of this token's name; for an administrator, all.
   */
  public List<QuerySummary> listQueries() {
    return Json.convertList(
        runAction("list_queries", Json.encodeObject()).required("queries"), QuerySummary.class);
  }

  /** Returns false if {@link #listQueries} lacks the query, as after an earlier attempt. */
  public boolean cancelQuery(String queryId) {
    return runAction("cancel_query", Json.encodeObject("query_id", queryId))
        .required("cancelled")
        .asBoolean();
  }

  public List<TokenDescription> listTokens() {
    return Json.convertList(
        runAction("list_tokens", Json.encodeObject()).required("tokens"), TokenDescription.class);
  }

  /** Returns false if the token is unknown or was already revoked, also by an earlier attempt. */
  public boolean revokeToken(String tokenId) {
    return runAction("revoke_token", Json.encodeObject("token_id", tokenId))
        .required("revoked")
        .asBoolean();
  }

  /**
   * Adds the tables that lost coordinators left in the stored files; see docs/operating/backup.md.
   * Throws COMMIT_UNKNOWN after a lost reply, since a retry reports only the remaining tables.
   */
  public List<TableRecoveryResult> recoverTables(boolean isDryRun, boolean allowsMissingNodes) {
    byte[] body = Json.encodeObject("dry_run", isDryRun, "allow_missing_nodes", allowsMissingNodes);
    byte[] request = Gateway.encodeAction("recover_tables", body);
    try (DeferredInterrupt interrupt = new DeferredInterrupt()) {
      byte[] reply = UnaryCall.executeCall(pool, FlightMethod.DO_ACTION, request, interrupt);
      JsonNode tables = Gateway.parseActionResult(reply).required("tables");
      if (interrupt.isOutcomeUnknown() && !isDryRun) {
        throw new FoldlakeException(
            ErrorCode.COMMIT_UNKNOWN,
            "the recovery has finished, but the report of an earlier attempt was lost, which can"
                + " have named lost commits or tables; compare the tables with the dry run. The"
                + " last attempt reported tables="
                + tables);
      }
      return Json.convertList(tables, TableRecoveryResult.class);
    }
  }

  /**
   * Ends every call. Close writers, readers, sessions and batches first: unreleased Arrow memory is
   * an error.
   */
  @Override
  public synchronized void close() {
    pool.close();
    if (allocator != null) {
      allocator.close();
      allocator = null;
    }
  }

  GatewayPool getPool() {
    return pool;
  }

  JsonNode runAction(String type, byte[] body) {
    boolean isRead = READ_ACTION_PREFIXES.stream().anyMatch(type::startsWith);
    return Gateway.parseActionResult(
        UnaryCall.executeCall(
            pool,
            FlightMethod.DO_ACTION,
            Gateway.encodeAction(type, body),
            !isRead,
            !isRead && !INTERRUPTIBLE_ACTIONS.contains(type)));
  }
}
