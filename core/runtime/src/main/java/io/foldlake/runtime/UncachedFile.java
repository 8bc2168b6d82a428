package io.foldlake.runtime;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file that is read with {@code O_DIRECT}, at any offset and length. */
final class UncachedFile implements Disk.InputFile {
  private final FileChannel channel;
  private final int blockBytes;

  /** {@code blockBytes} is the block size of the file system. */
  UncachedFile(Path path, int blockBytes) throws IOException {
    channel = FileChannel.open(path, ExtendedOpenOption.DIRECT);
    this.blockBytes = blockBytes;
  }

  @Override
  public int read(ByteBuffer target, long offset) throws IOException {
    int skippedBytes = (int) (offset % blockBytes);
    long blockCount = Math.ceilDiv(skippedBytes + target.remaining(), blockBytes);
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer blocks = arena.allocate(blockCount * blockBytes, blockBytes).asByteBuffer();
      int readBytes;
      do {
        readBytes = channel.read(blocks, offset - skippedBytes + blocks.position());
      } while (readBytes > 0 && readBytes % blockBytes == 0 && blocks.hasRemaining());
      int length = Math.clamp((long) blocks.position() - skippedBytes, 0, target.remaining());
      target.put(blocks.slice(skippedBytes, length));
      return length;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
