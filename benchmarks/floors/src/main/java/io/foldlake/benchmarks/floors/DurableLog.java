package io.foldlake.benchmarks.floors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * A file that takes one checksummed and synced write after another, and starts again when it is
 * full.
 */
final class DurableLog {
  private static final int MAX_FILE_BYTES = 32 << 20;

  /** An overwritten file was filled and synced before, so its writes change no size or extent. */
  enum Mode {
    APPEND_FSYNC,
    APPEND_FDATASYNC,
    OVERWRITE_FDATASYNC,
    OVERWRITE_DIRECT_FDATASYNC
  }

  private final FileChannel file;
  private final boolean syncsMetadata;
  private final boolean overwrites;
  private final CRC32C checksum = new CRC32C();
  private long offset;

  DurableLog(Resources resources, Path parentDirectory, Mode mode)
      throws IOException, ReflectiveOperationException {
    syncsMetadata = mode == Mode.APPEND_FSYNC;
    overwrites = mode == Mode.OVERWRITE_FDATASYNC || mode == Mode.OVERWRITE_DIRECT_FDATASYNC;
    Set<OpenOption> options =
        new HashSet<>(Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    if (mode == Mode.OVERWRITE_DIRECT_FDATASYNC) {
      // A direct reference causes a compiler warning that cannot be suppressed.
      options.add(
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null));
    }
    file =
        resources.addResource(
            FileChannel.open(resources.createDirectory(parentDirectory).resolve("log"), options));
    // Large buffered writes would leave large page-cache folios, which make small overwrites slow.
    ByteBuffer zeros =
        SocketPeer.allocateAligned(mode == Mode.OVERWRITE_FDATASYNC ? 16 << 10 : 1 << 20);
    while (overwrites && file.position() < MAX_FILE_BYTES) {
      file.write(zeros.clear());
    }
    file.force(true);
  }

  void writeRecord(ByteBuffer content) throws IOException {
    checksum.reset();
    checksum.update(content.position(Integer.BYTES));
    content.putInt(0, (int) checksum.getValue()).rewind();
    if (offset + content.remaining() > MAX_FILE_BYTES) {
      offset = 0;
      file.truncate(overwrites ? MAX_FILE_BYTES : 0);
    }
    while (content.hasRemaining()) {
      offset += file.write(content, offset);
    }
    file.force(syncsMetadata);
  }
}
