package io.foldlake.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  private static final long GIB = 1L << 30;

  @Test
  void distinguishesAFailedLookupFromAMissingFile(@TempDir Path directory) throws IOException {
    Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));
    var disk = new LocalDisk(directory);

    assertThat(disk.findFileSizeBytes("missing")).isEqualTo(-1);
    assertThatIOException().isThrownBy(() -> disk.findFileSizeBytes("loop"));
  }

  @Test
  void excludesWithheldBlocksFromTheCapacity() throws IOException {
    FileStore store =
        new FileStore() {
          @Override
          public long getTotalSpace() {
            return 252 * GIB;
          }

          @Override
          public long getUnallocatedSpace() {
            return 249 * GIB;
          }

          @Override
          public long getUsableSpace() {
            return 21 * GIB;
          }

          @Override
          public String name() {
            return "disk";
          }

          @Override
          public String type() {
            return "ext4";
          }

          @Override
          public boolean isReadOnly() {
            return false;
          }

          @Override
          public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
            return false;
          }

          @Override
          public boolean supportsFileAttributeView(String name) {
            return false;
          }

          @Override
          public <V extends FileStoreAttributeView> V getFileStoreAttributeView(Class<V> type) {
            throw new UnsupportedOperationException();
          }

          @Override
          public Object getAttribute(String attribute) {
            throw new UnsupportedOperationException();
          }
        };

    assertThat(LocalDisk.computeCapacityBytes(store)).isEqualTo(24 * GIB);
  }
}
