package io.foldlake.table.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the table's merge rule treats all rows of one commit.
 *
 * @param isVerbatim whether the rows replace the stored ones whatever the rule, as in a restore
 * @param fieldIds for a partial update, the ascending field ids of the columns that the commit
 *     sets, in which the others are null; null if it sets all columns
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

  public boolean setsColumn(int fieldId) {
    return fieldIds == null || fieldIds.contains(fieldId);
  }
}
