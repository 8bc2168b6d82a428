package io.foldlake.storage;

import static io.foldlake.storage.ObjectFormat.BLOCK_BYTES;
import static io.foldlake.storage.ObjectFormat.CHECKSUM_BYTES;

import io.foldlake.storage.segment.BodyState;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * Distinguishes a torn object file in a segment from a damaged one. After a power loss, the sectors
 * that an append did not reach read as zeros.
 */
final class BodyClassifier {
  private static final int SECTOR_BYTES = 512;

  private BodyClassifier() {}

  /** The remaining bytes of {@code body} have the length with which it was written. */
  static BodyState classifyBody(String name, ByteBuffer body) {
    if (ObjectFormat.isIntactFile(name, body)) {
      return BodyState.INTACT;
    }
    ByteBuffer blocks = body.slice();
    BitSet zeroedOffsets = findZeroedOffsets(blocks);
    var format = new ObjectFormat(name);
    for (int offset = 0; offset + CHECKSUM_BYTES < blocks.limit(); offset += BLOCK_BYTES) {
      int checksumOffset = Math.min(offset + BLOCK_BYTES, blocks.limit()) - CHECKSUM_BYTES;
      if (!zeroedOffsets.get(offset, checksumOffset).isEmpty()) {
        continue;
      }
      ByteBuffer checksum =
          format.computeBlockChecksums(
              List.of(blocks.slice(offset, checksumOffset - offset)), offset / BLOCK_BYTES);
      for (int index = 0; index < CHECKSUM_BYTES; index++) {
        if (!zeroedOffsets.get(checksumOffset + index)
            && checksum.get(index) != blocks.get(checksumOffset + index)) {
          return BodyState.DAMAGED;
        }
      }
    }
    return zeroedOffsets.isEmpty() ? BodyState.DAMAGED : BodyState.TORN;
  }

  /** Returns the runs of zeros that can cover a sector. One at either end can continue outside. */
  private static BitSet findZeroedOffsets(ByteBuffer bytes) {
    var offsets = new BitSet();
    int runStart = 0;
    for (int offset = 0; offset < bytes.limit(); offset++) {
      if (bytes.get(offset) != 0) {
        if (runStart == 0 || offset - runStart >= SECTOR_BYTES) {
          offsets.set(runStart, offset);
        }
        runStart = offset + 1;
      }
    }
    offsets.set(runStart, bytes.limit());
    return offsets;
  }
}
