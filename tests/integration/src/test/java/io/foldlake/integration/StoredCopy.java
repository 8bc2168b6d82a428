package io.foldlake.integration;

import io.foldlake.runtime.LocalDisk;
import io.foldlake.storage.StoredCopies;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** The bytes of one copy of an object, in a file of its own or in a segment. */
record StoredCopy(String name, Path file, int offset, int sizeBytes) {
  /** Returns the copies of a table's data files on a node, which can be running. */
  static List<StoredCopy> listDataFiles(ProcessCluster cluster, int nodeIndex, String tableId) {
    return listCopies(cluster, nodeIndex, tableId, ".parquet");
  }

  static List<StoredCopy> listCopies(
      ProcessCluster cluster, int nodeIndex, String tableId, String extension) {
    Path root = Path.of(cluster.getDataDirectory(), "n" + nodeIndex, "storage");
    while (true) {
      try {
        return StoredCopies.locateCopies(new LocalDisk(root)).entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(tableId + "/"))
            .filter(entry -> entry.getKey().endsWith(extension))
            .map(entry ->
                new StoredCopy(
                    entry.getKey(),
                    root.resolve(entry.getValue().path()),
                    entry.getValue().offset(),
                    entry.getValue().sizeBytes()))
            .toList();
      } catch (NoSuchFileException _) {
        // The node has deleted a file during the inspection.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  byte[] readBytes() throws IOException {
    byte[] bytes = new byte[sizeBytes];
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(offset);
      input.readFully(bytes);
    }
    return bytes;
  }

  void writeBytes(byte[] bytes) throws IOException {
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(offset);
      output.write(bytes);
    }
  }
}
