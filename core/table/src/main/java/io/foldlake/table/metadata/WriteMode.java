package io.foldlake.table.metadata;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.TableSchema;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How the table's merge rule treats all rows of one commit.
 *
 * @param isVerbatim whether the rows replace the stored ones whatever the rule, as in a restore
 * @param fieldIds the ascending field ids of the columns that the commit sets, in whose rows the
 *     others are null; null if it sets all columns
 * @param isRetracting whether the deletes are retractions, which undo only what an upsert of the
 *     commit would write
 * @param hasVersionOnlyDeletes whether repeated deletes of a key in a verbatim commit only set the
 *     version of its tombstone, and so are ignored if the key has a row
 */
public record WriteMode(
    boolean isVerbatim,
    @Nullable List<Integer> fieldIds,
    boolean isRetracting,
    boolean hasVersionOnlyDeletes) {
  public static final WriteMode DEFAULT = new WriteMode(false, null);
  public static final WriteMode VERBATIM = new WriteMode(true, null);
  public static final WriteMode RESTORE = new WriteMode(true, null, false, true);

  public WriteMode(boolean isVerbatim, @Nullable List<Integer> fieldIds, boolean isRetracting) {
    this(isVerbatim, fieldIds, isRetracting, false);
  }

  public WriteMode(boolean isVerbatim, @Nullable List<Integer> fieldIds) {
    this(isVerbatim, fieldIds, false);
  }

  public WriteMode withRetractions() {
    return new WriteMode(isVerbatim, fieldIds, true);
  }

  /**
   * Returns the mode of rows that were converted from {@code received} to {@code converted}. They
   * do not set the columns that were added in between.
   */
  public WriteMode omitAddedColumns(TableSchema received, TableSchema converted) {
    if (isVerbatim || fieldIds != null || received.equals(converted)) {
      return this;
    }
    Set<Integer> receivedIds =
        received.columns().stream().map(ColumnDefinition::fieldId).collect(Collectors.toSet());
    List<Integer> setIds =
        converted.columns().stream()
            .map(ColumnDefinition::fieldId)
            .filter(receivedIds::contains)
            .sorted()
            .toList();
    return setIds.size() == converted.columns().size()
        ? this
        : new WriteMode(false, setIds, isRetracting);
  }

  public boolean omitsColumns() {
    return fieldIds != null;
  }

  public boolean setsColumn(int fieldId) {
    return fieldIds == null || Collections.binarySearch(fieldIds, fieldId) >= 0;
  }
}
