package io.foldlake.client;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The position of a published commit.
 *
 * @param commitIndex the order of the commit within its snapshot
 * @param isDuplicate whether an earlier attempt had published the commit
 */
public record CommitResult(
    long sequence,
    long snapshotId,
    int commitIndex,
    @JsonProperty("duplicate") boolean isDuplicate) {}
