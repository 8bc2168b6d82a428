package io.foldlake.table.metadata;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.RecordCodec;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a definition, as docs/formats/manifest.md specifies it, and its size limits.
 */
final class DefinitionCodec {
  /** The limit of the columns and options, as for a new table. */
  static final int MAX_DEFINITION_BYTES = 1 << 20;

  /** Enough for the most column changes of columns that are not nested, with any names. */
  static final int MAX_HISTORY_BYTES = 20 << 20;

  private static final byte VERSION = 1;

  /** Stores each type of the history once. Only for a history that exceeded its limit unchecked. */
  private static final byte SHARED_TYPES_VERSION = 2;

  /** Has the snapshots that split buckets, and can share types. Only for a rescaled table. */
  private static final byte SPLITS_VERSION = 3;

  /** The types of the history that is being decoded, so that equal ones are in memory once. */
  private static final ScopedValue<Map<ColumnType, ColumnType>> DECODED_TYPES =
      ScopedValue.newInstance();

  /** Options keep their public names, so that new ones get their defaults. */
  private record StoredDefinition(
      TableSchema schema,
      int bucketCount,
      SortedMap<String, String> options,
      StoredHistory history) {}

  private record StoredHistory(
      long snapshotId,
      long writerCutoffMillis,
      List<StoredRevision> revisions,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<ColumnType> types,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Long> splitSnapshotIds) {}

  private record StoredRevision(
      long snapshotId,
      int columnIndex,
      @Nullable StoredColumn before,
      @Nullable StoredColumn after) {}

  /** Has a {@code type}, or a {@code typeIndex} in {@link StoredHistory#types}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record StoredColumn(
      int fieldId,
      String name,
      @Nullable ColumnType type,
      boolean isNullable,
      @Nullable Integer typeIndex) {
    StoredColumn {
      if (type != null && DECODED_TYPES.isBound()) {
        type = DECODED_TYPES.get().computeIfAbsent(type, Function.identity());
      }
    }
  }

  private DefinitionCodec() {}

  /** Throws LIMIT_EXCEEDED if the stored form of {@code definition} is too large. */
  static void checkSize(TableDefinition definition) {
    int sizeBytes =
        encodeDefinition(
                new TableDefinition(
                    definition.schema(), definition.bucketCount(), definition.options()))
            .length;
    if (sizeBytes > MAX_DEFINITION_BYTES) {
      throw FoldlakeException.limitExceeded(
          "the columns and options would have definition_bytes=%d; limit=%d",
          sizeBytes, MAX_DEFINITION_BYTES);
    }
    if (exceedsLimit(definition.history())) {
      throw FoldlakeException.limitExceeded(
          "the table's column changes, each of which stores the type of its column, would exceed max_history_bytes=%d",
          MAX_HISTORY_BYTES);
    }
  }

  /** Encodes one revision at a time, since all of them can exceed the heap. */
  private static boolean exceedsLimit(DefinitionHistory history) {
    long sizeBytes = 0;
    for (DefinitionHistory.Revision revision : history.revisions()) {
      sizeBytes += RecordCodec.encodeRecord(revision).length;
      if (sizeBytes > MAX_HISTORY_BYTES) {
        return true;
      }
    }
    return false;
  }

  static byte[] encodeDefinition(TableDefinition definition) {
    DefinitionHistory history = definition.history();
    Map<ColumnType, Integer> indexesByType = exceedsLimit(history) ? new LinkedHashMap<>() : null;
    List<StoredRevision> revisions =
        history.revisions().stream()
            .map(revision ->
                new StoredRevision(
                    revision.snapshotId(),
                    revision.columnIndex(),
                    encodeColumn(revision.before(), indexesByType),
                    encodeColumn(revision.after(), indexesByType)))
            .toList();
    byte[] body =
        RecordCodec.encodeRecord(
            new StoredDefinition(
                definition.schema(),
                definition.bucketCount(),
                definition.options().formatOptions(),
                new StoredHistory(
                    history.snapshotId(),
                    history.writerCutoffMillis(),
                    revisions,
                    indexesByType == null ? null : List.copyOf(indexesByType.keySet()),
                    history.splitSnapshotIds())));
    byte versionWithoutSplits = indexesByType == null ? VERSION : SHARED_TYPES_VERSION;
    return ByteBuffer.allocate(1 + body.length)
        .put(history.splitSnapshotIds().isEmpty() ? versionWithoutSplits : SPLITS_VERSION)
        .put(body)
        .array();
  }

  private static @Nullable StoredColumn encodeColumn(
      @Nullable ColumnDefinition column, @Nullable Map<ColumnType, Integer> indexesByType) {
    if (column == null) {
      return null;
    }
    if (indexesByType == null) {
      return new StoredColumn(
          column.fieldId(), column.name(), column.type(), column.isNullable(), null);
    }
    int typeIndex = indexesByType.computeIfAbsent(column.type(), _ -> indexesByType.size());
    return new StoredColumn(column.fieldId(), column.name(), null, column.isNullable(), typeIndex);
  }

  static TableDefinition decodeDefinition(ByteBuffer bytes) {
    byte version = bytes.get();
    if (version < VERSION || version > SPLITS_VERSION) {
      throw new IllegalStateException(
          "table definition has format version=%d; supported up to version=%d"
              .formatted(version, SPLITS_VERSION));
    }
    StoredDefinition stored =
        ScopedValue.where(DECODED_TYPES, new HashMap<>())
            .call(() -> RecordCodec.decodeRecord(bytes, StoredDefinition.class));
    StoredHistory history = stored.history();
    List<DefinitionHistory.Revision> revisions =
        history.revisions().stream()
            .map(revision ->
                new DefinitionHistory.Revision(
                    revision.snapshotId(),
                    revision.columnIndex(),
                    decodeColumn(revision.before(), history),
                    decodeColumn(revision.after(), history)))
            .toList();
    return new TableDefinition(
        stored.schema(),
        stored.bucketCount(),
        TableOptions.parseOptions(stored.options()),
        new DefinitionHistory(
            history.snapshotId(),
            history.writerCutoffMillis(),
            revisions,
            Objects.requireNonNullElse(history.splitSnapshotIds(), List.of())));
  }

  private static @Nullable ColumnDefinition decodeColumn(
      @Nullable StoredColumn column, StoredHistory history) {
    if (column == null) {
      return null;
    }
    ColumnType type =
        column.typeIndex() == null
            ? requireNonNull(column.type())
            : requireNonNull(history.types()).get(column.typeIndex());
    return new ColumnDefinition(column.fieldId(), column.name(), type, column.isNullable());
  }
}
