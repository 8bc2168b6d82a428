package io.foldlake.coordinator.raft;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes a write that a power loss interrupted from the end of Ratis's open log segment.
 *
 * <p>Ratis writes into preallocated zeros and refuses a segment with a partial entry. One power
 * loss can tear a write on every member, so they must not all treat that as corruption. A write
 * counts as torn if its part of some disk sector is still zero and little data follows it. If that
 * guess drops an acknowledged entry, the member has an old disk, which the recovery rule tolerates.
 */
final class TornWriteRepair {
  private static final Logger LOG = LoggerFactory.getLogger(TornWriteRepair.class);
  static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";
  private static final int HEADER_BYTES = 8;
  private static final int SECTOR_BYTES = 512;
  private static final int MAX_FOLLOWING_BYTES = 16 << 10;

  private TornWriteRepair() {}

  static List<Path> listOpenSegments(MemberDirectory directory) throws IOException {
    return directory.listRaftPaths().stream()
        .filter(path -> path.getFileName().toString().startsWith(OPEN_SEGMENT_PREFIX))
        .toList();
  }

  static void repairLog(MemberDirectory directory) throws IOException {
    for (Path segment : listOpenSegments(directory)) {
      byte[] bytes = Files.readAllBytes(segment);
      OptionalInt offset = findTornWrite(bytes);
      if (offset.isPresent()) {
        Path copy =
            Files.write(directory.createDamagedDirectory().resolve(segment.getFileName()), bytes);
        LOG.warn(
            "Dropping an interrupted write at offset={} of segment={}; the original is at {}",
            offset.getAsInt(),
            segment,
            copy);
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
          channel.truncate(offset.getAsInt()).force(true);
        }
      }
    }
  }

  /** Returns the term of the last entry before the segment's end or damage, or 0. */
  static long findLastTerm(byte[] bytes) throws IOException {
    long term = 0;
    int start = HEADER_BYTES;
    while (start < bytes.length && bytes[start] != 0) {
      int end = findEntryEnd(bytes, start);
      if (end < 0 || !hasValidChecksum(bytes, start, end)) {
        break;
      }
      term =
          LogEntryProto.parseDelimitedFrom(new ByteArrayInputStream(bytes, start, end - start))
              .getTerm();
      start = end;
    }
    return term;
  }

  /** Returns the offset of the torn entry; empty if the segment is intact or corrupt. */
  private static OptionalInt findTornWrite(byte[] bytes) {
    int dataEnd = bytes.length;
    while (dataEnd > 0 && bytes[dataEnd - 1] == 0) {
      dataEnd--;
    }
    int start = HEADER_BYTES;
    while (start < dataEnd) {
      int end = findEntryEnd(bytes, start);
      if (end < 0) {
        return OptionalInt.empty();
      }
      if (!hasValidChecksum(bytes, start, end)) {
        return dataEnd - end <= MAX_FOLLOWING_BYTES && hasZeroSector(bytes, start, end)
            ? OptionalInt.of(start)
            : OptionalInt.empty();
      }
      start = end;
    }
    return OptionalInt.empty();
  }

  /**
   * An entry is a varint length, that many bytes, and a CRC-32C of both. Returns -1 past the file's
   * end.
   */
  private static int findEntryEnd(byte[] bytes, int start) {
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes, start, bytes.length - start);
      long length = Integer.toUnsignedLong(input.readRawVarint32());
      long end = start + length + input.getTotalBytesRead() + Integer.BYTES;
      return end > bytes.length ? -1 : (int) end;
    } catch (IOException e) {
      return -1;
    }
  }

  private static boolean hasValidChecksum(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - Integer.BYTES - start);
    return ByteBuffer.wrap(bytes).getInt(end - Integer.BYTES) == (int) checksum.getValue();
  }

  /** Returns whether a sector that the entry touches is zero from the entry's first byte in it. */
  private static boolean hasZeroSector(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; ) {
      int sectorEnd = Math.min(bytes.length, (offset / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (IntStream.range(offset, sectorEnd).allMatch(index -> bytes[index] == 0)) {
        return true;
      }
      offset = sectorEnd;
    }
    return false;
  }
}
