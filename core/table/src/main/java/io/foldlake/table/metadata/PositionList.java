package io.foldlake.table.metadata;

/** A byte range of an object that holds deleted positions. */
public record PositionList(ObjectRef file, int offset, int length) {}
