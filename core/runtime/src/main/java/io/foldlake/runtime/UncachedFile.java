package io.foldlake.runtime;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** A file that is read with {@code O_DIRECT}, at any offset and length. */
final class UncachedFile implements Disk.InputFile {
  private static final OpenOption DIRECT = findDirectOption();

  private final FileChannel channel;
  private final int blockBytes;

  /** {@code blockBytes} is the block size of the file system. */
  UncachedFile(Path path, int blockBytes) throws IOException {
    channel = FileChannel.open(path, DIRECT);
    this.blockBytes = blockBytes;
  }

  /** The JDK exports the class, but javac has a warning for it that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks ExtendedOpenOption.DIRECT", e);
    }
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
