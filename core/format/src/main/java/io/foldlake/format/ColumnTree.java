package io.foldlake.format;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of a nested column, divided into one column for each part of its type. */
public sealed interface ColumnTree {
  int rowCount();

  boolean isNull(int row);

  /** The values of a type that is not nested. */
  record Leaf(Column values) implements ColumnTree {
    @Override
    public int rowCount() {
      return values.rowCount();
    }

    @Override
    public boolean isNull(int row) {
      return values.isNull(row);
    }
  }

  /**
   * Lists, maps or structs.
   *
   * @param offsets the rows of the child at which each list or map starts, and then its row count.
   *     Empty for structs, whose children have one row for each
   */
  record Branch(int rowCount, long @Nullable [] validity, int[] offsets, List<ColumnTree> children)
      implements ColumnTree {
    @Override
    public boolean isNull(int row) {
      return Bitmaps.getBit(validity, row) == 0;
    }
  }
}
