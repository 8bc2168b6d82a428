package io.foldlake.flink.lookup;

import static java.util.Objects.requireNonNull;

import io.foldlake.flink.TableReference;
import io.foldlake.flink.rows.TypeMapping;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.AsyncLookupFunction;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/** Serves a lookup join whose equality conditions cover the primary key. */
public final class KeyLookupFunction extends AsyncLookupFunction {
  private static final long serialVersionUID = 1;

  private final TableReference table;
  private final List<String> primaryKey;
  private final RowType rowType;
  private final RowType conditionType;
  private final @Nullable Long snapshotId;
  private final String pinName = "flink-lookup-" + UUID.randomUUID();

  /** The getters of each compared column, in a lookup's values and in a row. */
  private final RowData.FieldGetter[] conditionGetters;

  private final RowData.FieldGetter[] rowGetters;
  private transient @Nullable LookupBatcher batcher;

  /**
   * @param conditionPaths the fields of {@code rowType} that the join compares
   */
  public KeyLookupFunction(
      TableReference table,
      List<String> primaryKey,
      RowType rowType,
      int[][] conditionPaths,
      @Nullable Long snapshotId) {
    this.table = table;
    this.primaryKey = List.copyOf(primaryKey);
    this.rowType = rowType;
    this.snapshotId = snapshotId;
    conditionType =
        new RowType(
            Arrays.stream(conditionPaths).map(path -> rowType.getFields().get(path[0])).toList());
    if (!conditionType.getFieldNames().containsAll(primaryKey)) {
      throw new ValidationException(
          "A lookup join of table=%s must compare all of primary_key=%s, but compares columns=%s"
              .formatted(table.name(), primaryKey, conditionType.getFieldNames()));
    }
    conditionGetters = new RowData.FieldGetter[conditionPaths.length];
    rowGetters = new RowData.FieldGetter[conditionPaths.length];
    for (int index = 0; index < conditionPaths.length; index++) {
      conditionGetters[index] = RowData.createFieldGetter(conditionType.getTypeAt(index), index);
      rowGetters[index] =
          RowData.createFieldGetter(conditionType.getTypeAt(index), conditionPaths[index][0]);
    }
  }

  @Override
  public void open(FunctionContext context) {
    batcher = new LookupBatcher(table, primaryKey, conditionType, rowType, snapshotId, pinName);
  }

  @Override
  public CompletableFuture<Collection<RowData>> asyncLookup(RowData conditionValues) {
    for (int index = 0; index < conditionValues.getArity(); index++) {
      if (conditionValues.isNullAt(index)
          || (TypeMapping.isUuid(conditionType.getTypeAt(index))
              && !TypeMapping.isUuidText(conditionValues.getString(index)))) {
        return CompletableFuture.completedFuture(List.of());
      }
    }
    return requireNonNull(batcher)
        .lookUpRow(conditionValues)
        .thenApply(row -> row.stream().filter(found -> isMatch(conditionValues, found)).toList());
  }

  /** Flink leaves all equality conditions to the lookup, also those on other columns. */
  private boolean isMatch(RowData conditionValues, RowData row) {
    for (int index = 0; index < rowGetters.length; index++) {
      Object expected = conditionGetters[index].getFieldOrNull(conditionValues);
      Object actual = rowGetters[index].getFieldOrNull(row);
      boolean isEqual =
          ((expected instanceof Double || expected instanceof Float) && actual != null)
              ? ((Number) expected).doubleValue() == ((Number) actual).doubleValue()
              : Objects.deepEquals(expected, actual);
      if (!isEqual) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    if (batcher != null) {
      batcher.closeBatcher();
    }
  }
}
