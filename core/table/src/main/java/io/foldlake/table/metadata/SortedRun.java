package io.foldlake.table.metadata;

import java.util.List;

/**
 * Slices with ascending, disjoint key ranges, and the rows that they supersede.
 *
 * @param runId unique within the bucket; a run whose content changes gets a new id
 */
public record SortedRun(long runId, List<Slice> slices, List<PositionList> positionLists) {}
