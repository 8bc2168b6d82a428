package io.foldlake.table.read;

import io.foldlake.table.files.ResidentFile;
import io.foldlake.table.metadata.Slice;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose current row is in one slice.
 *
 * @param resident its file in memory, if it is there
 * @param keyIndexes ascending
 * @param rows for each key, its row within the slice
 */
public record SliceMatches(
    Slice slice, @Nullable ResidentFile resident, int[] keyIndexes, int[] rows) {}
