package io.foldlake.cli;

import io.foldlake.cli.BackupManifest.PartKind;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.commons.codec.digest.DigestUtils;

/** Creates the table of a restore, or finds the one that an interrupted restore created. */
final class BackupTarget {
  private static final int RANDOM_DIGIT_COUNT = 10;
  private static final int TABLE_ID_DIGIT_COUNT = 16;
  private static final List<String> TTL_OPTIONS = List.of("row_ttl", "row_ttl_column");

  private final FoldlakeClient client;
  private final BackupManifest manifest;

  BackupTarget(FoldlakeClient client, BackupManifest manifest) {
    this.client = client;
    this.manifest = manifest;
  }

  /** Returns a table with {@code schema}, whose added columns are those of the original. */
  Table openTable(String tableName, Schema schema) {
    List<Field> initialFields = new ArrayList<>(schema.getFields());
    Map<String, String> initialOptions = new HashMap<>(manifest.options());
    TTL_OPTIONS.forEach(initialOptions::remove);
    List<TableChange> changes = new ArrayList<>();
    for (BackupManifest.AddedColumn column : manifest.addedColumns()) {
      initialFields.removeIf(field -> field.getName().equals(column.name()));
      changes.add(TableChange.addColumn(column.name(), column.type()));
      String option = "aggregate." + column.name();
      String function = initialOptions.remove(option);
      if (function != null) {
        changes.add(TableChange.setOption(option, function));
      }
    }
    Table table = createOrOpenTable(tableName, new Schema(initialFields), initialOptions);
    if (!changes.isEmpty() && table.getSchemaSnapshotId() == 0) {
      table.alterTable(changes);
    }
    return table;
  }

  /** Sets the backup's row TTL, which would otherwise delete rows before they are verified. */
  void enableRowTtl(Table table) {
    List<TableChange> changes =
        manifest.options().entrySet().stream()
            .filter(option -> TTL_OPTIONS.contains(option.getKey()))
            .map(option -> TableChange.setOption(option.getKey(), option.getValue()))
            .toList();
    if (!changes.isEmpty()) {
      table.alterTable(changes);
    }
  }

  private Table createOrOpenTable(String tableName, Schema schema, Map<String, String> options) {
    String tableId = deriveTableId(HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
    try {
      return client.createRestoredTable(
          tableName, schema, manifest.primaryKey(), manifest.bucketCount(), options, tableId);
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.TABLE_EXISTS) {
        throw e;
      }
      Table table = client.openTable(tableName);
      if (!table.getTableId().equals(deriveTableId(table.getTableId()))
          && Stream.of(PartKind.values()).noneMatch(kind -> hasCommitOfBackup(table, kind))) {
        throw new FoldlakeException(
            ErrorCode.TABLE_EXISTS,
            "table=%s exists and has no rows of this backup; drop it, or choose another --table"
                .formatted(tableName));
      }
      return table;
    }
  }

  /**
   * Returns the first {@code digits} followed by their hash with the backup id, which marks a table
   * as a restore of this backup from its creation.
   */
  private String deriveTableId(String digits) {
    String prefix = digits.substring(0, RANDOM_DIGIT_COUNT);
    return (prefix + DigestUtils.sha256Hex(prefix + manifest.backupId()))
        .substring(0, TABLE_ID_DIGIT_COUNT);
  }

  private boolean hasCommitOfBackup(Table table, PartKind kind) {
    return IntStream.range(0, manifest.getParts(kind).size())
        .anyMatch(index -> table.describeWriter(manifest.getWriterId(kind, index)).sequence() > 0);
  }
}
