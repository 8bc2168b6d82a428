package io.foldlake.iceberg;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/**
 * Writes the metadata of an unpartitioned table whose only snapshot adds all files. Iceberg's
 * builder is not used, because it records the current time.
 */
final class MetadataJson {
  static final int FORMAT_VERSION = 3;

  /** Partition field ids start at 1000. */
  private static final int LAST_PARTITION_ID = 999;

  private MetadataJson() {}

  static ObjectNode describeTable(ExportedSnapshot snapshot) {
    SnapshotLocation location = snapshot.location();
    long snapshotId = location.snapshotId();
    long timestampMillis = snapshot.timestampMillis();
    Schema schema = SchemaMapping.convertSchema(snapshot.getSchema());
    ObjectNode metadata =
        JsonNodeFactory.instance
            .objectNode()
            .put("format-version", FORMAT_VERSION)
            .put(
                "table-uuid",
                UUID.nameUUIDFromBytes(location.tableId().getBytes(StandardCharsets.UTF_8))
                    .toString())
            .put("location", location.getTableUri())
            .put("last-sequence-number", snapshotId)
            .put("last-updated-ms", timestampMillis)
            .put(
                "last-column-id",
                Math.max(
                    snapshot.reader().getSnapshot().getDefinition().getLastFieldId(),
                    SchemaMapping.convertSchema(snapshot.getSchema()).highestFieldId()))
            .put("current-schema-id", schema.schemaId())
            .put("default-spec-id", 0)
            .put("last-partition-id", LAST_PARTITION_ID)
            .put("default-sort-order-id", 0)
            .put("next-row-id", snapshot.countStoredRows());
    metadata.putArray("schemas").addRawValue(new RawValue(SchemaParser.toJson(schema)));
    metadata.putArray("partition-specs").addObject().put("spec-id", 0).putArray("fields");
    metadata.putArray("sort-orders").addObject().put("order-id", 0).putArray("fields");
    metadata.putObject("properties");
    ArrayNode snapshots = metadata.putArray("snapshots");
    // Snapshot 0 is empty, and some clients take that id for none.
    if (snapshotId > 0) {
      metadata.put("current-snapshot-id", snapshotId);
      metadata
          .putObject("refs")
          .putObject("main")
          .put("snapshot-id", snapshotId)
          .put("type", "branch");
      metadata
          .putArray("snapshot-log")
          .addObject()
          .put("snapshot-id", snapshotId)
          .put("timestamp-ms", timestampMillis);
      snapshots
          .addObject()
          .put("snapshot-id", snapshotId)
          .put("sequence-number", snapshotId)
          .put("timestamp-ms", timestampMillis)
          .put("schema-id", schema.schemaId())
          .put("first-row-id", 0)
          .put("added-rows", snapshot.countStoredRows())
          .put("manifest-list", location.getUri(SnapshotLocation.MANIFEST_LIST))
          .putObject("summary")
          .put("operation", "overwrite")
          .put("total-data-files", Integer.toString(snapshot.filesById().size()))
          .put(
              "total-files-size",
              Long.toString(
                  snapshot.getFiles().stream().mapToLong(file -> file.object().sizeBytes()).sum()))
          .put("total-records", Long.toString(snapshot.countStoredRows()))
          .put("total-position-deletes", Long.toString(snapshot.countMaskedRows()))
          .put("total-equality-deletes", "0");
    }
    return metadata;
  }
}
