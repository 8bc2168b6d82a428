package io.foldlake.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files that only their owner can access, from the moment they exist. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates the directory and its missing parents. An existing directory keeps its mode. */
  public static Path createDirectories(Path directory) throws IOException {
    return Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Throws FileAlreadyExistsException instead of replacing a file. */
  public static void createFile(Path file, String content) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      for (ByteBuffer bytes = UTF_8.encode(content); bytes.hasRemaining(); ) {
        channel.write(bytes);
      }
      channel.force(true);
    }
  }

  /**
   * Throws INVALID_ARGUMENT if all users have access to {@code file}. Its group can have access, as
   * with a mounted secret.
   */
  static void checkPrivate(Path file) throws IOException {
    String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    if (!mode.endsWith("---")) {
      throw FoldlakeException.invalidArgument(
          "file=%s has mode=%s, which exposes a secret to all users; run chmod 600 on it",
          file, mode);
    }
  }
}
