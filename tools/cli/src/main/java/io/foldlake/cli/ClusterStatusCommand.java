package io.foldlake.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.client.ClusterDescription;
import io.foldlake.client.ClusterDiagnosis;
import io.foldlake.client.ClusterDiagnosis.NodeDisk;
import io.foldlake.client.ClusterDiagnosis.TableDisk;
import io.foldlake.client.ConsumerDescription;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.common.Durations;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** {@code foldlake cluster status}. */
@Command(
    name = "status",
    description =
        "Show the nodes, what holds their disks, the consumers, what is wrong and what to do. Exits with 1 if there is no quorum.")
final class ClusterStatusCommand extends ClusterCommand.AdminCommand {
  private static final int MAX_TABLE_COUNT = 10;

  private record TableConsumer(String table, ConsumerDescription consumer) {}

  @Override
  int runCommand(FoldlakeClient client) throws IOException {
    ClusterDiagnosis diagnosis = client.diagnoseCluster();
    if (diagnosis.hasProblem("no_quorum")) {
      printer.printResult(Map.of("problems", diagnosis.problems()), formatProblems(diagnosis));
      return 1;
    }
    ClusterDescription cluster = client.describeCluster();
    List<TableConsumer> consumers =
        diagnosis.consumers().entrySet().stream()
            .flatMap(table ->
                table.getValue().stream().map(entry -> new TableConsumer(table.getKey(), entry)))
            .sorted(Comparator.comparingLong(entry -> -entry.consumer().lagMillis()))
            .toList();
    if (printer.isText()) {
      printNodes(cluster, diagnosis.disk().nodes());
      printTables(diagnosis.disk().tables());
      printConsumers(consumers);
    }
    ObjectNode status = Printer.MAPPER.valueToTree(cluster);
    ArrayNode consumerArray = status.putArray("consumers");
    for (TableConsumer entry : consumers) {
      consumerArray.add(
          Printer.MAPPER.<ObjectNode>valueToTree(entry.consumer()).put("table", entry.table()));
    }
    status.set("disk", Printer.MAPPER.valueToTree(diagnosis.disk()));
    status.set("problems", Printer.MAPPER.valueToTree(diagnosis.problems()));
    // The problems come last, where a long list of nodes does not scroll them away.
    printer.printResult(status, "\n" + formatProblems(diagnosis));
    return 0;
  }

  private void printNodes(ClusterDescription cluster, List<NodeDisk> disks) throws IOException {
    Map<String, NodeDisk> disksById =
        disks.stream().collect(Collectors.toMap(NodeDisk::id, disk -> disk));
    boolean hasStorage =
        cluster.nodes().stream().anyMatch(node -> node.roles().contains("storage"));
    String replication =
        "; %d replicas; %d under-replicated objects%s"
            .formatted(
                cluster.replicaCount(),
                cluster.underReplicatedCount(),
                cluster.isRebalancing() ? "; rebalancing" : "");
    printer.printLine("Leader " + cluster.leader() + (hasStorage ? replication : "") + "\n");
    Printer.RowPrinter rows =
        printer.startRows(
            List.of(
                "node",
                "state",
                "version",
                "endpoint",
                "roles",
                "failure_domain",
                "objects",
                "used",
                "row_files",
                "spill",
                "free",
                "full_in"));
    for (ClusterDescription.Node node : cluster.nodes()) {
      NodeDisk disk = disksById.getOrDefault(node.id(), new NodeDisk(node.id(), 0, 0, 0, null));
      Long fullInMillis = disk.fullInMillis();
      rows.printRow(
          List.of(
              node.id(),
              (node.isAlive() ? "up" : "down") + (node.isDraining() ? ",draining" : ""),
              node.release() == null
                  ? "-"
                  : "%s (protocol %d)".formatted(node.release(), node.protocolVersion()),
              Objects.requireNonNullElse(node.endpoint(), "-"),
              node.roles(),
              node.failureDomain(),
              node.objectCount(),
              Printer.formatBytes(node.usedBytes()),
              Printer.formatBytes(disk.rowFileBytes()),
              Printer.formatBytes(disk.spillBytes()),
              Printer.formatBytes(node.freeBytes()),
              fullInMillis == null ? "-" : Durations.formatDuration(fullInMillis)));
    }
    rows.finishRows();
  }

  private void printTables(List<TableDisk> tables) throws IOException {
    if (tables.isEmpty()) {
      return;
    }
    printer.printLine("\nOne copy of the largest tables\n");
    Printer.RowPrinter rows =
        printer.startRows(
            List.of("table", "live", "snapshots", "changelog", "held_changelog", "held_by"));
    for (TableDisk table :
        tables.stream()
            .sorted(Comparator.comparingLong(TableDisk::sumBytes).reversed())
            .limit(MAX_TABLE_COUNT)
            .toList()) {
      rows.printRow(
          List.of(
              table.table(),
              Printer.formatBytes(table.liveBytes()),
              Printer.formatBytes(table.snapshotBytes()),
              Printer.formatBytes(table.changelogBytes()),
              Printer.formatBytes(table.heldChangelogBytes()),
              describeHolders(table)));
    }
    rows.finishRows();
  }

  private static String describeHolders(TableDisk table) {
    var holders = new StringJoiner(", ").setEmptyValue("-");
    if (table.heldBy() != null) {
      holders.add(table.heldBy());
    }
    if (table.pinExpiresInMillis() != null) {
      holders.add(
          "pins from snapshot %d for %s (%s)"
              .formatted(
                  table.pinnedSnapshotId(),
                  Durations.formatDuration(table.pinExpiresInMillis()),
                  table.pinnedBy()));
    }
    return holders.toString();
  }

  private void printConsumers(List<TableConsumer> consumers) throws IOException {
    if (consumers.isEmpty()) {
      return;
    }
    printer.printLine("");
    Printer.RowPrinter rows =
        printer.startRows(
            List.of("table", "consumer", "snapshot_id", "lag_snapshots", "lag", "expires_in"));
    for (TableConsumer entry : consumers) {
      ConsumerDescription consumer = entry.consumer();
      Long expiresInMillis = consumer.expiresInMillis();
      String expiry = expiresInMillis == null ? "-" : Durations.formatDuration(expiresInMillis);
      rows.printRow(
          List.of(
              entry.table(),
              consumer.consumer(),
              consumer.snapshotId(),
              consumer.lagSnapshots(),
              Durations.formatDuration(consumer.lagMillis()),
              consumer.isExpired() ? "expired" : expiry));
    }
    rows.finishRows();
  }

  private static String formatProblems(ClusterDiagnosis diagnosis) {
    StringBuilder text = new StringBuilder();
    for (ClusterDiagnosis.Problem problem : diagnosis.problems()) {
      text.append(
          "%s %s: %s\n  %s\n"
              .formatted(
                  problem.severity().toUpperCase(Locale.ROOT),
                  problem.code(),
                  Printer.formatText(problem.message()),
                  problem.action()));
      if (problem.command() != null) {
        text.append("    ").append(Printer.formatText(problem.command())).append('\n');
      }
    }
    return text.isEmpty() ? "No problems found" : text.toString().stripTrailing();
  }
}
