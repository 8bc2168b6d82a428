package io.foldlake.storage.segment;

/**
 * The state of one segment file.
 *
 * @param lengthBytes the synced prefix whose records the index reflects
 * @param liveCount the records to which the index points
 * @param liveBytes their size, with headers
 * @param isOpen whether more records can follow
 */
record Segment(long segmentId, int lengthBytes, int liveCount, int liveBytes, boolean isOpen) {
  int getDeadBytes() {
    return lengthBytes - liveBytes;
  }

  Segment withLength(int newLengthBytes) {
    return new Segment(segmentId, newLengthBytes, liveCount, liveBytes, isOpen);
  }

  Segment withOpenState(boolean isNowOpen) {
    return new Segment(segmentId, lengthBytes, liveCount, liveBytes, isNowOpen);
  }

  /** Adds the record of {@code name} to the live ones if {@code sign} is 1, or removes it at -1. */
  Segment countRecord(String name, Location location, int sign) {
    int recordBytes = SegmentRecord.computeHeaderBytes(name) + location.sizeBytes();
    return new Segment(
        segmentId, lengthBytes, liveCount + sign, liveBytes + sign * recordBytes, isOpen);
  }
}
