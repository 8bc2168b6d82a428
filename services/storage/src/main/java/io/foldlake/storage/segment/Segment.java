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
  boolean hasDeletedBytes() {
    return lengthBytes > liveBytes + paddingBytes;
  }

  /**
   * The padding of one batch alone is not dead, since a copy of the segment would have it again.
   */
  int getDeadBytes() {
    return hasDeletedBytes()
        ? lengthBytes - liveBytes
        : Math.max(0, paddingBytes - SegmentRecord.MAX_PADDING_BYTES);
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
