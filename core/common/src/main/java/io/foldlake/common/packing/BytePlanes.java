package io.foldlake.common.packing;

/** Selects, for ascending byte indexes, the strings that are long enough to have that byte. */
final class BytePlanes {
  private final int[] starts;
  private final int[] lengths;
  private int count;
  private int minLength = Integer.MAX_VALUE;

  BytePlanes(int capacity) {
    starts = new int[capacity];
    lengths = new int[capacity];
  }

  void addString(int from, int to) {
    starts[count] = from;
    lengths[count++] = to - from;
    minLength = Math.min(minLength, to - from);
  }

  /** Returns the array whose first elements {@link #selectPlane} sets to the strings' offsets. */
  int[] getStarts() {
    return starts;
  }

  /** Keeps the strings that are longer than {@code byteIndex}, and returns their number. */
  int selectPlane(int byteIndex) {
    if (byteIndex >= minLength) {
      int keptCount = 0;
      for (int index = 0; index < count; index++) {
        starts[keptCount] = starts[index];
        lengths[keptCount] = lengths[index];
        keptCount += (byteIndex - lengths[index]) >>> 31;
      }
      count = keptCount;
    }
    return count;
  }
}
