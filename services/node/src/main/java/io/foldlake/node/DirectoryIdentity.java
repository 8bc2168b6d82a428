package io.foldlake.node;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.LocalDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * The identity file of a data directory. See docs/formats/data-directory.md.
 *
 * @param setId shared by a node's directories; null, in version 1, for its only directory
 * @param index the directory's position in {@code --data-dir}, from 0
 */
record DirectoryIdentity(String nodeId, @Nullable String setId, int index, int directoryCount) {
  static final String FILE_NAME = "identity.properties";

  /**
   * Becomes the next identity, so that a full disk can get one. The rest of its blocks then take
   * the records that the file service keeps of an added directory.
   */
  static final String RESERVE_FILE_NAME = "identity.reserve";

  private static final int RESERVE_BYTES = 256 << 10;
  private static final String SET_ID_PATTERN = "[0-9a-f-]{36}";

  /**
   * Returns null if {@code directory} has no identity. Throws INVALID_ARGUMENT if it has an invalid
   * one, or that of another node.
   */
  static @Nullable DirectoryIdentity readIdentity(Path directory, String nodeId)
      throws IOException {
    Path file = directory.resolve(FILE_NAME);
    // An empty file names no other node. A power loss leaves one after an unsynced copy.
    if (Files.notExists(file) || Files.size(file) == 0) {
      return null;
    }
    Properties fields = readFields(file);
    String version = fields.getProperty("version");
    boolean isInSet = "2".equals(version);
    if (!(isInSet || "1".equals(version)) || !nodeId.equals(fields.getProperty("id"))) {
      throw FoldlakeException.invalidArgument(
          "%s has version=%s id=%s; expected version=%d id=%s",
          file, version, fields.getProperty("id"), isInSet ? 2 : 1, nodeId);
    }
    if (!isInSet) {
      return new DirectoryIdentity(nodeId, null, 0, 1);
    }
    return new DirectoryIdentity(
        nodeId,
        getField(file, fields, "set", SET_ID_PATTERN),
        Integer.parseInt(getField(file, fields, "index", "\\d{1,9}")),
        Integer.parseInt(getField(file, fields, "count", "\\d{1,9}")));
  }

  /**
   * Throws if {@code directory} holds the identity of another set. A missing, unreadable or damaged
   * file names no other set.
   */
  void checkSetId(Path directory) throws IOException {
    Properties fields;
    try {
      fields = readFields(directory.resolve(FILE_NAME));
    } catch (IOException | IllegalArgumentException _) {
      return;
    }
    String storedSetId = fields.getProperty("set", "none");
    if (!storedSetId.equals(setId)
        && (storedSetId.matches(SET_ID_PATTERN) || "1".equals(fields.getProperty("version")))) {
      throw new IOException(
          "data-dir=%s has set=%s, but this process claimed it with set=%s"
              .formatted(directory, storedSetId, setId));
    }
  }

  private static Properties readFields(Path file) throws IOException {
    var fields = new Properties();
    try (InputStream stream = Files.newInputStream(file)) {
      fields.load(stream);
    }
    return fields;
  }

  private static String getField(Path file, Properties fields, String name, String pattern) {
    String value = fields.getProperty(name, "");
    if (!value.matches(pattern)) {
      throw FoldlakeException.invalidArgument("%s has an invalid %s=%s", file, name, value);
    }
    return value;
  }

  /** Replaces the identity of {@code directory} atomically and durably. */
  void writeIdentity(Path directory) throws IOException {
    String content =
        "version=2\nid="
            + nodeId
            + "\nset="
            + setId
            + "\nindex="
            + index
            + "\ncount="
            + directoryCount
            + "\n";
    var disk = new LocalDisk(directory);
    ByteBuffer bytes = StandardCharsets.ISO_8859_1.encode(content);
    try (Disk.OutputFile file = disk.overwriteFile(RESERVE_FILE_NAME, bytes.remaining())) {
      file.write(bytes);
      file.sync();
    }
    disk.rename(RESERVE_FILE_NAME, FILE_NAME);
    disk.syncDirectory("");
  }

  /** Restores the reserve file, unless this start may need the space itself. */
  static void writeReserve(Path directory) throws IOException {
    var disk = new LocalDisk(directory);
    if (disk.findFileSizeBytes(RESERVE_FILE_NAME) < RESERVE_BYTES
        && disk.getFreeBytes() > 4L * RESERVE_BYTES) {
      try (Disk.OutputFile file = disk.createFile(RESERVE_FILE_NAME)) {
        file.write(ByteBuffer.allocate(RESERVE_BYTES));
      }
    }
  }
}
