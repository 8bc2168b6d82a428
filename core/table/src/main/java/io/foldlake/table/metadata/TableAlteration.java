package io.foldlake.table.metadata;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.common.FoldlakeException;
import io.foldlake.common.KeyHash;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.SchemaConversion;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Column changes, applied in order, and new values of options, which take effect in one snapshot.
 *
 * @param splitBucketCount if the table has this many buckets, each is split in two. Otherwise it
 *     has no effect, so it can be repeated
 */
public record TableAlteration(
    List<ColumnChange> changes,
    SortedMap<String, String> options,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer splitBucketCount) {
  public static final int MAX_REVISION_COUNT = 10_000;

  public TableAlteration(List<ColumnChange> changes, SortedMap<String, String> options) {
    this(changes, options, null);
  }

  public static TableAlteration createSplit(int bucketCount) {
    return new TableAlteration(List.of(), new TreeMap<>(), bucketCount);
  }

  public static TableAlteration of(ColumnChange... changes) {
    return new TableAlteration(List.of(changes), new TreeMap<>());
  }

  /** Returns the hash by which a repetition is recognized. */
  public long computeHash() {
    byte[] bytes = RecordCodec.encodeRecord(this);
    return KeyHash.hashBytes(bytes, 0, bytes.length);
  }

  /**
   * Returns the definition of the successor of {@code base}. Throws INVALID_ARGUMENT or
   * LIMIT_EXCEEDED.
   */
  public TableDefinition applyTo(Snapshot base) {
    TableDefinition altered =
        applyTo(base.getDefinition(), base.getSnapshotId() + 1, base.getTimestampMillis());
    int runCount =
        base.getBuckets().stream().mapToInt(bucket -> bucket.runs().size()).max().orElse(0);
    if (runCount > altered.options().maxSortedRuns()) {
      throw FoldlakeException.invalidArgument(
          "option max_sorted_runs=%d is below the sorted_run_count=%d of a bucket; compact the table first",
          altered.options().maxSortedRuns(), runCount);
    }
    return altered;
  }

  /** Returns the definition of {@code snapshotId}, whose predecessor has {@code base}. */
  public TableDefinition applyTo(TableDefinition base, long snapshotId, long baseTimestampMillis) {
    List<DefinitionHistory.Revision> revisions = new ArrayList<>(base.history().revisions());
    if (revisions.size() + changes.size() > MAX_REVISION_COUNT) {
      throw FoldlakeException.limitExceeded(
          "the table would have column_change_count=%d; limit=%d",
          revisions.size() + changes.size(), MAX_REVISION_COUNT);
    }
    TableSchema schema = base.schema();
    int baseFieldId = base.getLastFieldId();
    int lastFieldId = baseFieldId;
    for (ColumnChange change : changes) {
      boolean isAddition = change.operation() == ColumnChange.Operation.ADD_COLUMN;
      int index = isAddition ? schema.columns().size() : schema.getColumnIndex(change.name());
      ColumnDefinition before = isAddition ? null : schema.columns().get(index);
      ColumnDefinition after =
          before == null
              ? new ColumnDefinition(
                  ++lastFieldId,
                  checkUnusedName(schema, change.name()),
                  requireNonNull(change.type()),
                  true)
              : changeColumn(schema, before, change);
      if (!Objects.equals(before, after)) {
        revisions.add(new DefinitionHistory.Revision(snapshotId, index, before, after));
        List<ColumnDefinition> columns = new ArrayList<>(schema.columns());
        revisions.getLast().applyTo(columns);
        TableDefinition.checkColumnCount(columns.size());
        schema = schema.withColumns(columns);
      }
    }
    TableOptions baseOptions = base.options().followColumns(base.schema(), schema);
    RowTtl ttl = base.options().rowTtl();
    if (ttl != null
        && baseOptions.rowTtl() == null
        && !options.containsKey(RowTtl.DURATION_OPTION)) {
      throw FoldlakeException.invalidArgument(
          "column=%s is the row_ttl_column; set row_ttl=none to drop it", ttl.column());
    }
    Map<String, String> mergedOptions = baseOptions.formatOptions();
    mergedOptions.putAll(options);
    TableOptions newOptions = TableOptions.parseOptions(mergedOptions);
    baseOptions
        .merge()
        .checkAlteration(
            newOptions.merge(),
            schema.columns().stream()
                .filter(column -> column.fieldId() > baseFieldId)
                .map(ColumnDefinition::name)
                .collect(Collectors.toSet()));
    boolean isSplit = splitBucketCount != null && splitBucketCount == base.bucketCount();
    List<Long> splitSnapshotIds = new ArrayList<>(base.history().splitSnapshotIds());
    if (isSplit) {
      splitSnapshotIds.add(snapshotId);
    }
    TableDefinition altered =
        new TableDefinition(
            schema,
            isSplit ? 2 * base.bucketCount() : base.bucketCount(),
            newOptions,
            new DefinitionHistory(
                snapshotId,
                base.getWriterCutoffMillis(baseTimestampMillis),
                List.copyOf(revisions),
                List.copyOf(splitSnapshotIds)));
    if (!changes.isEmpty()) {
      DefinitionCodec.checkSize(altered);
    }
    return altered;
  }

  private static @Nullable ColumnDefinition changeColumn(
      TableSchema schema, ColumnDefinition column, ColumnChange change) {
    boolean isKey = schema.getKeyColumns().contains(column);
    return switch (change.operation()) {
      case RENAME_COLUMN ->
          new ColumnDefinition(
              column.fieldId(),
              checkUnusedName(schema, requireNonNull(change.newName())),
              column.type(),
              column.isNullable());
      case WIDEN_COLUMN ->
          new ColumnDefinition(
              column.fieldId(),
              column.name(),
              checkWidening(column, requireNonNull(change.type()), isKey),
              column.isNullable());
      case MAKE_NULLABLE -> {
        if (isKey) {
          throw FoldlakeException.invalidArgument(
              "column=%s is in the primary key and cannot be nullable", column.name());
        }
        yield new ColumnDefinition(column.fieldId(), column.name(), column.type(), true);
      }
      default -> {
        if (isKey) {
          throw FoldlakeException.invalidArgument(
              "column=%s is in the primary key and cannot be dropped", column.name());
        }
        yield null;
      }
    };
  }

  private static String checkUnusedName(TableSchema schema, String name) {
    if (schema.columns().stream().anyMatch(column -> column.name().equals(name))) {
      throw FoldlakeException.invalidArgument("column=%s already exists", name);
    }
    return name;
  }

  private static ColumnType checkWidening(ColumnDefinition column, ColumnType type, boolean isKey) {
    String subject =
        "column=%s cannot change from type=%s to type=%s"
            .formatted(
                column.name(), ArrowTypes.formatType(column.type()), ArrowTypes.formatType(type));
    if (!SchemaConversion.canWidenType(column.type(), type)) {
      throw FoldlakeException.invalidArgument(
          "%s; an integer can get more bits, a float can become a double, and a decimal can get more precision at the same scale",
          subject);
    }
    if (isKey && column.type().isStoredAsLong() != type.isStoredAsLong()) {
      throw FoldlakeException.invalidArgument(
          "%s: it is in the primary key, whose encoding changes above precision=%d",
          subject, ColumnType.MAX_LONG_DECIMAL_PRECISION);
    }
    return type;
  }
}
