package io.foldlake.table.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the table's merge rule treats all rows of one commit.
 *
 * @param isVerbatim whether the rows replace the stored ones whatever the rule, as in a restore
 * @param fieldIds for a partial update, the ascending field ids of the columns that the commit
 *     sets, in which the others are null; null if it sets all columns
 */
public record WriteMode(boolean isVerbatim, @Nullable List<Integer> fieldIds) {
  public static final WriteMode DEFAULT = new WriteMode(false, null);
  public static final WriteMode VERBATIM = new WriteMode(true, null);

  public boolean setsColumn(int fieldId) {
    return fieldIds == null || fieldIds.contains(fieldId);
  }
}
