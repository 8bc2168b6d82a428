package io.foldlake.client;

/** A name that keeps one snapshot readable until the tag is deleted. */
public record TagDescription(String tag, long snapshotId) {}
