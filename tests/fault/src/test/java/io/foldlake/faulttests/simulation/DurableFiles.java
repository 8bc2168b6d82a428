package io.foldlake.faulttests.simulation;

import io.foldlake.runtime.Disk;
import io.foldlake.storage.StoredCopies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A read-only view of what a power loss would leave on some disks. It takes no virtual time. */
final class DurableFiles implements Disk {
  private final NavigableMap<String, ByteBuffer> files = new TreeMap<>();

  /** An earlier disk's file hides a later one. */
  DurableFiles(List<SimulatedDisk> disks) {
    disks.reversed().forEach(disk -> files.putAll(disk.getDurableFiles()));
  }

  NavigableMap<String, StoredCopies.CopyRange> locateCopies() {
    try {
      return StoredCopies.locateCopies(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ByteBuffer sliceRange(StoredCopies.CopyRange range) {
    return sliceFile(files.get(range.path()), range.offset(), range.sizeBytes());
  }

  private static ByteBuffer sliceFile(ByteBuffer file, long offset, int maxLength) {
    int start = (int) Math.min(offset, file.limit());
    return file.slice(start, Math.min(maxLength, file.limit() - start));
  }

  private ByteBuffer getFile(String path) throws IOException {
    ByteBuffer file = files.get(path);
    if (file == null) {
      throw new NoSuchFileException(path);
    }
    return file;
  }

  @Override
  public InputFile openFile(String path) throws IOException {
    ByteBuffer file = getFile(path);
    return new InputFile() {
      @Override
      public int read(ByteBuffer target, long offset) {
        ByteBuffer range = sliceFile(file, offset, target.remaining());
        target.put(range);
        return range.limit();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public List<String> list(String directory) {
    return files.subMap(directory + "/", directory + "0").keySet().stream()
        .map(path -> path.substring(directory.length() + 1).split("/")[0])
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public long getFileSizeBytes(String path) throws IOException {
    return getFile(path).limit();
  }

  @Override
  public long getFreeBytes() {
    return 0;
  }

  @Override
  public long getCapacityBytes() {
    return 0;
  }

  @Override
  public void createDirectories(String directory) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OutputFile createFile(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void rename(String sourcePath, String targetPath) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void syncFile(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void syncDirectory(String directory) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean delete(String path) {
    throw new UnsupportedOperationException();
  }
}
