package io.foldlake.storage.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** One block of an index run: at least one name, in ascending order, each with its location. */
record IndexBlock(int blockIndex, List<String> names, List<Location> locations) {
  static final int BLOCK_BYTES = 4096;
  private static final int CHECKSUM_OFFSET = BLOCK_BYTES - Integer.BYTES;
  private static final int FIXED_ENTRY_BYTES = 18;

  /** Fills consecutive blocks of one run. */
  static final class Encoder {
    private final ByteBuffer block = ByteBuffer.allocate(CHECKSUM_OFFSET).putShort((short) 0);
    private byte[] previousName = {};
    private short entryCount;

    /** Returns false, and adds nothing, if the block is full. */
    boolean addEntry(String name, Location location) {
      byte[] nameBytes = name.getBytes(US_ASCII);
      int sharedLength = Arrays.mismatch(previousName, nameBytes);
      int suffixLength = nameBytes.length - sharedLength;
      if (block.remaining() < FIXED_ENTRY_BYTES + suffixLength) {
        return false;
      }
      block
          .put((byte) sharedLength)
          .put((byte) suffixLength)
          .put(nameBytes, sharedLength, suffixLength)
          .putLong(location.segmentId())
          .putInt(location.offset())
          .putInt(location.sizeBytes());
      previousName = nameBytes;
      entryCount++;
      return true;
    }

    /** Appends the block to {@code target} and starts the next one. */
    void finishBlock(long runId, int blockIndex, ByteBuffer target) {
      Arrays.fill(block.array(), block.position(), CHECKSUM_OFFSET, (byte) 0);
      block.putShort(0, entryCount).clear();
      int checksum = Checksums.computeChecksum(runId, (long) blockIndex * BLOCK_BYTES, block);
      target.put(block).putInt(checksum);
      block.position(Short.BYTES);
      previousName = new byte[0];
      entryCount = 0;
    }
  }

  /**
   * Verifies the {@link #BLOCK_BYTES} of {@code block}, and decodes up to {@code maxCount} names.
   */
  static IndexBlock decodeBlock(long runId, int blockIndex, ByteBuffer block, int maxCount)
      throws IOException {
    if (block.getInt(CHECKSUM_OFFSET)
        != Checksums.computeChecksum(
            runId, (long) blockIndex * BLOCK_BYTES, block.slice(0, CHECKSUM_OFFSET))) {
      throw new IOException(
          "blockIndex=%d of %s has an invalid checksum"
              .formatted(blockIndex, SegmentPaths.getRunPath(runId)));
    }
    int count = Math.min(block.getShort(), maxCount);
    List<String> names = new ArrayList<>(count);
    List<Location> locations = new ArrayList<>(count);
    byte[] name = new byte[255];
    while (names.size() < count) {
      int sharedLength = Byte.toUnsignedInt(block.get());
      int suffixLength = Byte.toUnsignedInt(block.get());
      block.get(name, sharedLength, suffixLength);
      names.add(new String(name, 0, sharedLength + suffixLength, US_ASCII));
      locations.add(new Location(block.getLong(), block.getInt(), block.getInt()));
    }
    return new IndexBlock(blockIndex, names, locations);
  }

  boolean coversName(String name) {
    return names.getFirst().compareTo(name) <= 0 && name.compareTo(names.getLast()) <= 0;
  }

  /** Returns the result of {@link Collections#binarySearch}. */
  int searchName(String name) {
    return Collections.binarySearch(names, name);
  }
}
