package io.foldlake.storage.segment;

/** The range of a segment file that holds the body of one record. */
public record Location(long segmentId, int offset, int sizeBytes) {
  /** The index value of a deleted name. No segment has the id 0. */
  static final Location TOMBSTONE = new Location(0, 0, 0);

  public String getPath() {
    return SegmentPaths.getSegmentPath(segmentId);
  }

  int getEndOffset() {
    return offset + sizeBytes;
  }
}
