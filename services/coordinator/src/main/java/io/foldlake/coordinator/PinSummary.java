package io.foldlake.coordinator;

/** One pin that covers several, so that a catalog copy does not grow with their number. */
public record PinSummary(long snapshotId, long renewedAtMillis, long leaseMillis) {
  /** Returns the earlier snapshot, with the lease that ends later. */
  public PinSummary mergeSummary(PinSummary other) {
    PinSummary later =
        other.renewedAtMillis + other.leaseMillis > renewedAtMillis + leaseMillis ? other : this;
    return new PinSummary(
        Math.min(snapshotId, other.snapshotId), later.renewedAtMillis, later.leaseMillis);
  }
}
