package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ObjectRef;

/** The manifest and summary of one snapshot after snapshot 0. */
public record IndexEntry(ObjectRef manifest, SnapshotSummary summary) {}
