package io.foldlake.format.parquet;

import io.foldlake.format.ColumnDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the footer and the page index record about a written column.
 *
 * @param compressionSavedBytes the uncompressed size minus the stored size
 */
record ColumnChunk(
    ColumnDefinition definition,
    ColumnLayout layout,
    List<PageStatistics> pages,
    long compressionSavedBytes) {
  /** {@code bounds} is null for a page of nulls, and for values that have no bounds. */
  record PageStatistics(int rowCount, int nullCount, @Nullable Bounds bounds) {
    boolean hasOnlyNulls() {
      return nullCount == rowCount;
    }
  }

  /** Returns whether every page with a value has bounds. */
  boolean hasPageBounds() {
    for (PageStatistics page : pages) {
      if (page.bounds == null && !page.hasOnlyNulls()) {
        return false;
      }
    }
    return true;
  }

  @Nullable Bounds computeBounds() {
    Bounds merged = null;
    for (PageStatistics page : pages) {
      if (page.bounds != null) {
        merged =
            merged == null ? page.bounds : merged.mergeBounds(layout.physicalType(), page.bounds);
      }
    }
    return hasPageBounds() ? merged : null;
  }

  int countNulls() {
    int nullCount = 0;
    for (PageStatistics page : pages) {
      nullCount += page.nullCount;
    }
    return nullCount;
  }
}
