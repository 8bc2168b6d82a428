package io.foldlake.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery found for one table.
 *
 * @param error why the table was not recovered
 * @param catalogTimeMs when its tags and consumer positions were copied
 * @param notes what was left out or has changed
 */
public record TableRecoveryResult(
    String table,
    @Nullable String error,
    long catalogTimeMs,
    long snapshotId,
    long snapshotTimeMs,
    long earliestSnapshotId,
    long earliestAfterSnapshotId,
    List<String> notes) {}
