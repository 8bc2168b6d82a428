package io.foldlake.client;

import java.util.List;

/**
 * The outcome of the server's check of one snapshot; {@code violations} is empty for an intact
 * table.
 */
public record VerificationResult(long snapshotId, long rowCount, List<String> violations) {}
