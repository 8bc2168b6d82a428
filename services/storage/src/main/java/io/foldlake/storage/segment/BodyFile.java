package io.foldlake.storage.segment;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

/** One range of an open segment file, as a file. */
record BodyFile(Disk.InputFile segmentFile, Location location) implements Disk.InputFile {
  @Override
  public int read(ByteBuffer target, long offset) throws IOException {
    int limit = target.limit();
    target.limit(
        target.position() + Math.clamp(location.sizeBytes() - offset, 0, target.remaining()));
    try {
      return segmentFile.read(target, location.offset() + offset);
    } finally {
      target.limit(limit);
    }
  }

  @Override
  public boolean readCached(ByteBuffer target, long offset) {
    return offset + target.remaining() <= location.sizeBytes()
        && segmentFile.readCached(target, location.offset() + offset);
  }

  @Override
  public void close() throws IOException {
    segmentFile.close();
  }
}
