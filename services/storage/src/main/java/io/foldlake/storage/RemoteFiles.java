package io.foldlake.storage;

import java.io.IOException;
import java.util.List;

/**
 * Durable files in an external service, such as an S3 bucket. Methods block, are thread-safe, and
 * retry what is transient.
 */
public interface RemoteFiles {
  /** The bytes of a file, which are produced on demand. */
  interface Content {
    int getSizeBytes();

    /**
     * {@code offset} is a multiple of 1 MiB, as is {@code length} unless the range ends the file.
     */
    byte[] encodeRange(int offset, int length);
  }

  /** Stores a whole file or none of it. */
  void writeFile(String name, Content content) throws IOException;

  /** Returns fewer than {@code maxLength} bytes only at the file's end. */
  byte[] readRange(String name, long offset, int maxLength) throws IOException;

  /** Ignores files that do not exist. */
  void deleteFiles(List<String> names) throws IOException;

  List<String> listFiles(String namePrefix) throws IOException;
}
