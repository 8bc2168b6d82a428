package io.foldlake.client;

import org.jspecify.annotations.Nullable;

/** The last sequence and source position of a writer, without the table's snapshot ids. */
public record WriterState(String writerId, long sequence, @Nullable String sourcePosition) {}
