package io.foldlake.transfer.commit;

/** Receives the progress of an import or export. */
@FunctionalInterface
public interface ProgressListener {
  /** {@code fraction} is the estimated part of the work that is done, from 0 to 1. */
  void reportProgress(long rowCount, double fraction);
}
