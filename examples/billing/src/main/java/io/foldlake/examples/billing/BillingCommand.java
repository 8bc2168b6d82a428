package io.foldlake.examples.billing;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import java.io.IOException;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the billing job, or verifies its table. */
@Command(
    name = "run.sh",
    mixinStandardHelpOptions = true,
    description = "Keeps customer_charges equal to the charges per customer in shipments.")
@SuppressWarnings("NullAway.Init")
public final class BillingCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 200;

  @Option(
      names = "--verify",
      description =
          "Bring the table to the latest snapshot, compare it with a batch query of that snapshot,"
              + " and exit with 1 if they differ.")
  private boolean isVerifying;

  @Option(
      names = "--endpoint",
      defaultValue = "${env:FOLDLAKE_ENDPOINT:-grpc://127.0.0.1:7400}",
      description = "Gateways, separated by commas. Default: FOLDLAKE_ENDPOINT.")
  private String endpoint;

  @Option(
      names = "--state-dir",
      defaultValue = "${sys:billing.stateDirectory}",
      description = "Where checkpoints are kept. Default: data/billing in the project.")
  private Path stateRoot;

  @Option(names = "--parallelism", defaultValue = "2", description = "Task slots. Default: 2.")
  private int parallelism;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BillingCommand())
            .setExecutionExceptionHandler((error, command, parsed) -> {
              for (Throwable cause = error; cause != null; cause = cause.getCause()) {
                System.err.println(cause.getMessage());
              }
              return 2;
            })
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    BillingJob job = new BillingJob(endpoint, parallelism);
    try (FoldlakeClient client = FoldlakeClient.connectTo(endpoint.split(","))) {
      Table source = client.openTable(BillingJob.SOURCE_TABLE);
      job.createTable();
      Table target = client.openTable(BillingJob.TARGET_TABLE);
      try (StateDirectory state =
          new StateDirectory(stateRoot.resolve(source.getTableId() + "-" + target.getTableId()))) {
        return isVerifying
            ? verifyTable(job, state, source, target)
            : runJob(job, state, source, target);
      }
    }
  }

  private static int runJob(BillingJob job, StateDirectory state, Table source, Table target)
      throws Exception {
    while (true) {
      state.requestPause().close();
      try (FileLock unused = state.lockJob()) {
        JobClient running = startJob(job, state, source, target, null);
        CompletableFuture<?> outcome = running.getJobExecutionResult();
        System.out.println("Maintaining table=" + BillingJob.TARGET_TABLE);
        while (!state.isPauseRequested()) {
          pollOutcome(outcome);
        }
        running.cancel().get();
        outcome.handle((result, error) -> true).get();
        System.out.println("Paused for --verify");
      }
    }
  }

  private static int verifyTable(BillingJob job, StateDirectory state, Table source, Table target)
      throws Exception {
    String pin = "billing-" + UUID.randomUUID();
    long sourceSnapshotId;
    long targetSnapshotId;
    try (FileLock unusedPause = state.requestPause();
        FileLock unusedJob = state.lockJob()) {
      sourceSnapshotId = source.describeTable().snapshotId();
      source.pinSnapshot(pin, source.createPosition(sourceSnapshotId));
      JobClient running = startJob(job, state, source, target, sourceSnapshotId);
      CompletableFuture<?> outcome = running.getJobExecutionResult();
      // The consumer shows that a checkpoint has the snapshot. Stopping waits for its commits.
      while (!(hasReached(source, sourceSnapshotId) && stopJob(running, state))) {
        pollOutcome(outcome);
      }
      outcome.get();
      targetSnapshotId = target.describeTable().snapshotId();
    }
    Row counts =
        job.compareTables(
            source.createPosition(sourceSnapshotId), target.createPosition(targetSnapshotId));
    source.unpinSnapshot(pin);
    boolean isEqual = counts.getField(2) == null;
    System.out.printf(
        "%s: source_snapshot_id=%d customer_count=%s difference_count=%s%s%n",
        isEqual ? "Verified" : "The table differs from the batch query",
        sourceSnapshotId,
        counts.getField(0),
        counts.getField(1),
        isEqual ? "" : " first_customer_id=" + counts.getField(2));
    return isEqual ? 0 : 1;
  }

  private static JobClient startJob(
      BillingJob job,
      StateDirectory state,
      Table source,
      Table target,
      @Nullable Long stopSnapshotId)
      throws IOException {
    state.deleteObsoleteCheckpoints();
    if (state.findLatestCheckpoint() == null) {
      if (target.describeTable().rowCount() > 0) {
        throw new IllegalStateException(
            "table=%s has rows, but directory=%s has no checkpoint. Pass the job's --state-dir, or drop the table to rebuild it"
                .formatted(target.getName(), state.getCheckpointDirectory()));
      }
      source.deleteConsumer(BillingJob.CONSUMER);
    }
    return job.startJob(
            state, stopSnapshotId == null ? null : source.createPosition(stopSnapshotId))
        .getJobClient()
        .orElseThrow();
  }

  private static boolean hasReached(Table source, long snapshotId) {
    return source
        .findConsumer(BillingJob.CONSUMER)
        .filter(consumer -> consumer.snapshotId() == snapshotId)
        .isPresent();
  }

  /** Returns false if Flink declines, as it does while tasks are starting. */
  private static boolean stopJob(JobClient running, StateDirectory state)
      throws InterruptedException {
    String directory = state.getCheckpointDirectory().toUri().toString();
    try {
      running.stopWithSavepoint(false, directory, SavepointFormatType.NATIVE).get();
      return true;
    } catch (ExecutionException e) {
      return false;
    }
  }

  /** Waits briefly, and throws if the job has ended. */
  private static void pollOutcome(CompletableFuture<?> outcome) throws Exception {
    Thread.sleep(POLL_MILLIS);
    if (outcome.isDone()) {
      outcome.get();
      throw new IllegalStateException("The job ended unexpectedly");
    }
  }
}
