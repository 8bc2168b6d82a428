package io.foldlake.coordinator.state;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.PlacementMap;

/** A change of the coordinator state. Type and component names are part of the stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
  @Type(Command.CreateTable.class),
  @Type(Command.DropTable.class),
  @Type(Command.ForgetDroppedTable.class),
  @Type(Command.RaiseTerm.class),
  @Type(Command.UpdateHead.class),
  @Type(Command.RaiseFloors.class),
  @Type(Command.AdvanceCollectionEpoch.class),
  @Type(Command.SetConsumer.class),
  @Type(Command.DeleteConsumer.class),
  @Type(Command.SetPin.class),
  @Type(Command.DeletePin.class),
  @Type(Command.CreateTag.class),
  @Type(Command.DeleteTag.class),
  @Type(Command.RegisterNode.class),
  @Type(Command.SetNodeDraining.class),
  @Type(Command.RemoveNode.class),
  @Type(Command.SetPlacement.class)
})
public sealed interface Command {
  /** A change of one existing table. */
  sealed interface TableCommand extends Command {
    String tableId();
  }

  record CreateTable(String tableId, String tableName, byte[] definition) implements Command {}

  record DropTable(String tableId) implements Command {}

  record ForgetDroppedTable(String tableId) implements Command {}

  record RaiseTerm(String tableId, long expectedTerm, String committerNodeId)
      implements TableCommand {}

  record UpdateHead(
      String tableId, long term, long snapshotId, String manifestName, long minimumEpoch)
      implements TableCommand {}

  record RaiseFloors(
      String tableId,
      long term,
      long snapshotFloor,
      long changelogFloor,
      long minimumConsumerSnapshotId)
      implements TableCommand {}

  record AdvanceCollectionEpoch(String tableId, long term, long orphanFloor)
      implements TableCommand {}

  record SetConsumer(String tableId, String consumerName, long snapshotId)
      implements TableCommand {}

  record DeleteConsumer(String tableId, String consumerName) implements TableCommand {}

  record SetPin(String tableId, String pinId, long snapshotId, long leaseMillis)
      implements TableCommand {}

  record DeletePin(String tableId, String pinId) implements TableCommand {}

  record CreateTag(String tableId, String tagName, long snapshotId) implements TableCommand {}

  record DeleteTag(String tableId, String tagName) implements TableCommand {}

  /** Adds or updates a node. A known node keeps its draining flag. */
  record RegisterNode(NodeInfo node) implements Command {}

  record SetNodeDraining(String nodeId, boolean isDraining) implements Command {}

  record RemoveNode(String nodeId) implements Command {}

  /** Replaces the placement map if its version is {@code expectedVersion}. */
  record SetPlacement(long expectedVersion, PlacementMap placement) implements Command {}
}
