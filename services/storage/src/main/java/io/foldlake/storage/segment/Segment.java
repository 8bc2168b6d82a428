package io.foldlake.storage.segment;

/**
 * The state of one segment file.
 *
 * @param lengthBytes the synced prefix whose records the index reflects
 * @param liveCount the records to which the index points
 * @param liveBytes their size, with headers
 * @param paddingBytes the size of the padding records
 * @param isOpen whether more records can follow
 */
record Segment(
    long segmentId,
    int lengthBytes,
    int liveCount,
    int liveBytes,
    int paddingBytes,
    boolean isOpen) {
  /** Padding alone is not dead, since a copy of the segment would have padding again. */
  int getDeadBytes() {
    return lengthBytes == liveBytes + paddingBytes ? 0 : lengthBytes - liveBytes;
  }

  Segment withLength(int newLengthBytes) {
    return new Segment(segmentId, newLengthBytes, liveCount, liveBytes, paddingBytes, isOpen);
  }

  Segment countPadding(int addedBytes) {
    return new Segment(
        segmentId,
        lengthBytes + addedBytes,
        liveCount,
        liveBytes,
        paddingBytes + addedBytes,
        isOpen);
  }

  Segment withOpenState(boolean isNowOpen) {
    return new Segment(segmentId, lengthBytes, liveCount, liveBytes, paddingBytes, isNowOpen);
  }

  /** Adds the record of {@code name} to the live ones if {@code sign} is 1, or removes it at -1. */
  Segment countRecord(String name, Location location, int sign) {
    int recordBytes = SegmentRecord.computeHeaderBytes(name) + location.sizeBytes();
    return new Segment(
        segmentId,
        lengthBytes,
        liveCount + sign,
        liveBytes + sign * recordBytes,
        paddingBytes,
        isOpen);
  }
}
