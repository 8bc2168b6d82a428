package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable generation version below which a node refuses puts, and under which alone it confirms
 * and trims copies. Only the repair task sets it.
 */
final class PlacementFence {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementFence.class);
  private static final String PATH = "placement-fence";
  private static final int MAGIC = 0x464c4631; // "FLF1"
  private static final int CHECKSUM_OFFSET = Integer.BYTES + Long.BYTES;

  private final Disk disk;
  private volatile long version;

  PlacementFence(Disk disk) {
    this.disk = disk;
    ByteBuffer content = ByteBuffer.allocate(CHECKSUM_OFFSET + Integer.BYTES);
    try (Disk.InputFile file = disk.openFile(PATH)) {
      file.read(content, 0);
      long storedVersion = content.getLong(Integer.BYTES);
      if (!content.flip().equals(encodeFence(storedVersion))) {
        throw new IOException("the magic number or checksum is invalid");
      }
      version = storedVersion;
    } catch (NoSuchFileException e) {
      version = 0;
    } catch (IOException e) {
      // As with an old disk, the first repair pass raises the fence and covers what was accepted.
      LOG.warn("Cannot read {}, continuing with version 0: {}", PATH, e.toString());
    }
  }

  long getVersion() {
    return version;
  }

  void setVersion(long newVersion) throws IOException {
    try (Disk.OutputFile file = disk.createFile(PATH + ".tmp")) {
      file.write(encodeFence(newVersion));
      file.sync();
    }
    disk.rename(PATH + ".tmp", PATH);
    disk.syncDirectory("");
    version = newVersion;
  }

  void setVersionInMemory(long newVersion) {
    version = newVersion;
  }

  private static ByteBuffer encodeFence(long version) {
    ByteBuffer content =
        ByteBuffer.allocate(CHECKSUM_OFFSET + Integer.BYTES).putInt(MAGIC).putLong(version);
    return content.putInt(ObjectFormat.computeChecksum(content.slice(0, CHECKSUM_OFFSET))).flip();
  }
}
