package io.foldlake.integration;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.runtime.minicluster.MiniClusterJobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.api.bridge.java.internal.StreamTableEnvironmentImpl;
import org.apache.flink.util.FileUtils;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Three Foldlake node processes and a Flink mini cluster, which all test classes share. */
public final class FlinkTestCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;

  /** Passes the cluster to a test's constructor. */
  public static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == FlinkTestCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(FlinkTestCluster.class);
    }
  }

  final Path directory = Files.createTempDirectory("foldlake-flink");
  final ProcessCluster nodes = new ProcessCluster(directory);
  final MiniCluster flink;
  public final FoldlakeClient client;

  FlinkTestCluster() throws Exception {
    // Tables of a few thousand rows then have several owners, which sources read in partitions.
    nodes.environment.put("FOLDLAKE_JAVA_OPTIONS", "-Dfoldlake.bytesPerOwner=65536");
    nodes.startNodes(NODE_COUNT);
    client = nodes.connectClient();
    flink = startFlink();
  }

  static MiniCluster startFlink() throws Exception {
    var flink =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(
                    Configuration.fromMap(
                        Map.of(
                            "rest.bind-port", "0",
                            "rest.bind-address", "127.0.0.1",
                            "taskmanager.memory.managed.size", "1g",
                            "taskmanager.memory.network.min", "256m",
                            "taskmanager.memory.network.max", "256m")))
                .setCommonBindAddress("127.0.0.1")
                .setNumTaskManagers(2)
                .setNumSlotsPerTaskManager(3)
                .build());
    flink.start();
    return flink;
  }

  public String getEndpoints() {
    return nodes.getEndpoint(0) + "," + nodes.getEndpoint(1);
  }

  /** Returns an environment that uses the Foldlake catalog, with a parallelism of 2. */
  StreamTableEnvironment createEnvironment(String runtimeMode, Map<String, String> overrides) {
    Map<String, String> settings = new HashMap<>();
    settings.put("execution.target", "remote");
    settings.put("execution.attached", "true");
    settings.put("rest.address", "127.0.0.1");
    settings.put("rest.port", "" + flink.getRestAddress().join().getPort());
    settings.put("execution.runtime-mode", runtimeMode);
    settings.put("parallelism.default", "2");
    settings.put("table.local-time-zone", "UTC");
    settings.put(
        "execution.checkpointing.dir", directory.resolve("checkpoints").toUri().toString());
    settings.putAll(overrides);
    Configuration configuration = Configuration.fromMap(settings);
    StreamTableEnvironment tables =
        StreamTableEnvironment.create(
            new StreamExecutionEnvironment(configuration),
            EnvironmentSettings.newInstance().withConfiguration(configuration).build());
    tables.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'foldlake', 'endpoint' = '" + getEndpoints() + "')");
    tables.useCatalog("lake");
    return tables;
  }

  /** Returns the graph of a job, whose vertices a test can rescale as a scheduler does. */
  static JobGraph planJob(StreamTableEnvironment tables, String... inserts) {
    var statements = tables.createStatementSet();
    List.of(inserts).forEach(statements::addInsertSql);
    statements.attachAsDataStream();
    return ((StreamTableEnvironmentImpl) tables).execEnv().getStreamGraph().getJobGraph();
  }

  JobClient submitJob(JobGraph graph) {
    return submitJob(flink, graph);
  }

  static JobClient submitJob(MiniCluster flink, JobGraph graph) {
    return new MiniClusterJobClient(
        flink.submitJob(graph).join().getJobID(),
        flink,
        FlinkTestCluster.class.getClassLoader(),
        MiniClusterJobClient.JobFinalizationBehavior.NOTHING);
  }

  String getSavepointDirectory() {
    return directory.resolve("savepoints").toUri().toString();
  }

  /** Stops the job, which commits all its rows, and returns the path of its savepoint. */
  String stopWithSavepoint(JobClient job) {
    return job.stopWithSavepoint(false, getSavepointDirectory(), SavepointFormatType.CANONICAL)
        .join();
  }

  /** Waits for a condition, and throws the job's error if it fails before. */
  static void waitUntil(JobClient job, BooleanSupplier condition) throws InterruptedException {
    ProcessCluster.waitUntil(() -> {
      if (job.getJobStatus().join().isGloballyTerminalState()) {
        job.getJobExecutionResult().join();
      }
      return condition.getAsBoolean();
    });
  }

  /** Waits until a completed checkpoint of the job has the latest snapshot of a table. */
  void awaitConsumer(JobClient job, String tableName, String consumer) throws InterruptedException {
    Table table = client.openTable(tableName);
    long snapshotId = table.describeTable().snapshotId();
    waitUntil(
        job,
        () ->
            table
                .findConsumer(consumer)
                .filter(found -> found.snapshotId() >= snapshotId)
                .isPresent());
  }

  boolean areTasksRunning(JobClient job) {
    return areTasksRunning(flink, job);
  }

  static boolean areTasksRunning(MiniCluster flink, JobClient job) {
    var vertices = flink.getExecutionGraph(job.getJobID()).join().getAllVertices().values();
    return !vertices.isEmpty()
        && vertices.stream()
            .flatMap(vertex -> Arrays.stream(vertex.getTaskVertices()))
            .allMatch(task -> task.getExecutionState() == ExecutionState.RUNNING);
  }

  /** Waits for more checkpoints, after which a bounded statement's tasks have left the job. */
  void awaitCheckpoints(JobClient job) throws InterruptedException {
    LongSupplier checkpointCount =
        () ->
            flink
                .getExecutionGraph(job.getJobID())
                .join()
                .getCheckpointStatsSnapshot()
                .getCounts()
                .getNumberOfCompletedCheckpoints();
    long expectedCount = checkpointCount.getAsLong() + 3;
    waitUntil(job, () -> checkpointCount.getAsLong() >= expectedCount);
  }

  /** Waits until a subtask has finished whose task name contains {@code operatorName}. */
  void awaitFinishedSubtask(JobClient job, String operatorName) throws InterruptedException {
    waitUntil(
        job,
        () ->
            flink.getExecutionGraph(job.getJobID()).join().getAllVertices().values().stream()
                .filter(vertex -> vertex.getName().contains(operatorName))
                .flatMap(vertex -> Arrays.stream(vertex.getTaskVertices()))
                .anyMatch(subtask -> subtask.getExecutionState() == ExecutionState.FINISHED));
  }

  /** Waits until {@code snapshotId} has expired. */
  public static void awaitExpiry(Table table, long snapshotId) throws InterruptedException {
    ProcessCluster.waitUntil(() -> table.describeTable().earliestSnapshotId() > snapshotId);
  }

  /** Upserts rows that have every column, and returns the snapshot id. */
  public long commitRows(String tableName, List<?>... rows) {
    Table table = client.openTable(tableName);
    try (TableWriter writer = table.openWriter();
        VectorSchemaRoot batch =
            ArrowValues.createBatch(table.getSchema(), List.of(rows), client.getAllocator())) {
      return writer.commitRows(batch).snapshotId();
    }
  }

  /** Reads a table through the Java client, independently of the connector. */
  public List<List<Object>> scanRows(String tableName) {
    List<List<Object>> rows = new ArrayList<>();
    try (TableScanner scanner = client.openTable(tableName).openScanner(ScanRequest.ALL_ROWS)) {
      for (VectorSchemaRoot batch; (batch = scanner.readBatch()) != null; ) {
        for (int index = 0; index < batch.getRowCount(); index++) {
          rows.add(new ArrayList<>(ArrowValues.readRow(batch, index).values()));
        }
      }
    }
    return rows;
  }

  @Override
  public void close() throws Exception {
    try (nodes;
        client) {
      flink.close();
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
  }
}
