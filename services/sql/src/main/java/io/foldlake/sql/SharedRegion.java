package io.foldlake.sql;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Memory that both ends of one connection map, for the bodies of answers. Through the socket, a
 * body is copied by the kernel and wakes its receiver several times.
 */
final class SharedRegion implements AutoCloseable {
  static final int SIZE_BYTES = 1 << 20;

  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory;

  /** Maps a file that {@link #createFile} has made. */
  SharedRegion(Path file) {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES, arena);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the whole file, so that a full disk is an error now and not a fault later. */
  static Path createFile(Path directory) {
    try {
      return Files.write(Files.createTempFile(directory, "region", null), new byte[SIZE_BYTES]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ByteBuffer viewBytes(int sizeBytes) {
    return memory.asSlice(0, sizeBytes).asByteBuffer();
  }

  @Override
  public void close() {
    arena.close();
  }
}
