package io.foldlake.gateway.actions;

import static io.foldlake.gateway.call.JsonRequest.buildObject;

import io.foldlake.gateway.call.GatewayContext;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.server.api.TableRestore;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;

/** The actions on tags, and restore. Each returns a value that serializes to JSON. */
public final class TagActions {
  private final GatewayContext context;

  public TagActions(GatewayContext context) {
    this.context = context;
  }

  public void registerActions(Map<String, Function<JsonRequest, Object>> actions) {
    actions.put("create_tag", this::createTag);
    actions.put("list_tags", this::listTags);
    actions.put("delete_tag", this::deleteTag);
    actions.put("restore_table", this::restoreTable);
  }

  private Object createTag(JsonRequest request) {
    String tag = request.allowFields("tag", "snapshot_id", "expected_version").getName("tag");
    long snapshotId = request.getSnapshotId("snapshot_id");
    return ConditionalUpdates.describeIfConditional(
        request,
        context
            .tables()
            .getCoordinator()
            .createTag(
                context.openSnapshotTable(request).getTableId(),
                tag,
                snapshotId,
                ConditionalUpdates.findExpectedVersion(request),
                request.getName("table")));
  }

  private Object listTags(JsonRequest request) {
    SortedMap<String, Long> tags =
        context.openTable(request.allowFields()).readHead().state().tags();
    return buildObject(
        "tags",
        tags.entrySet().stream()
            .map(tag -> buildObject("tag", tag.getKey(), "snapshot_id", tag.getValue()))
            .toList());
  }

  private Object deleteTag(JsonRequest request) {
    String tag = request.allowFields("tag", "snapshot_id", "expected_version").getName("tag");
    return ConditionalUpdates.describeIfConditional(
        request,
        context
            .tables()
            .getCoordinator()
            .deleteTag(
                context.openTable(request).getTableId(),
                tag,
                request.findSnapshotId("snapshot_id"),
                ConditionalUpdates.findExpectedVersion(request),
                request.getName("table")));
  }

  private Object restoreTable(JsonRequest request) {
    long snapshotId =
        request
            .allowFields("snapshot_id", "base_snapshot_id", "writer_id")
            .getSnapshotId("snapshot_id");
    TableRestore.Result result =
        TableRestore.restoreTable(
            context.openSnapshotTable(request),
            request.getName("table"),
            snapshotId,
            request.findSnapshotId("base_snapshot_id"),
            request.findName("writer_id"));
    return buildObject(
        "snapshot_id",
        result.snapshotId(),
        "base_snapshot_id",
        result.baseSnapshotId(),
        "upsert_count",
        result.upsertCount(),
        "delete_count",
        result.deleteCount());
  }
}
