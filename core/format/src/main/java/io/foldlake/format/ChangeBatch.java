package io.foldlake.format;

import java.util.BitSet;

/**
 * Upserts and deletes, in the order in which they apply.
 *
 * @param rows the table's columns in schema order; the other columns of a deleted key are 0, empty
 *     or null
 * @param deletes the indexes of the rows that are deletes
 */
public record ChangeBatch(RowBatch rows, BitSet deletes) {}
