package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tests whether a node's volumes can be written and read. Thread-safe. */
final class DiskProbe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final String PATH = "probe";

  /** A stall is counted in ticks, not in elapsed time, so a process pause is not a stall. */
  private static final int STALL_TICK_COUNT = 25;

  private final DiskSpace space;
  private final AtomicInteger ticksSinceResult = new AtomicInteger();
  private volatile boolean hasFailed;

  DiskProbe(DiskSpace space) {
    this.space = space;
  }

  static void writeProbeFile(Disk volume) throws IOException {
    try (Disk.OutputFile file = volume.createFile(PATH)) {
      file.write(ByteBuffer.allocate(ObjectFormat.BLOCK_BYTES));
      file.sync();
    }
  }

  /** Called once per {@link #INTERVAL}. A full volume has not failed. */
  void probeVolumes() {
    try {
      for (Disk volume : space.listVolumesAboveFloor()) {
        writeProbeFile(volume);
        try (Disk.InputFile file = volume.openFile(PATH)) {
          file.read(ByteBuffer.allocate(ObjectFormat.BLOCK_BYTES), 0);
        }
      }
      hasFailed = false;
    } catch (IOException e) {
      LOG.warn("A probe of the storage disk failed: {}", e.toString());
      hasFailed = true;
    }
    ticksSinceResult.set(0);
  }

  /** Called once a second. */
  void advanceTick() {
    ticksSinceResult.incrementAndGet();
  }

  boolean hasFailed() {
    return hasFailed || ticksSinceResult.get() >= STALL_TICK_COUNT;
  }
}
