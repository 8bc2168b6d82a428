package io.foldlake.cli;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The content of {@code backup.json}, which {@code docs/formats/backup.md} specifies. It is written
 * last, so a directory that has it is complete.
 */
record BackupManifest(
    int formatVersion,
    String backupId,
    String table,
    String tag,
    long snapshotId,
    List<String> primaryKey,
    int bucketCount,
    Map<String, String> options,
    List<AddedColumn> addedColumns,
    List<Part> parts,
    List<Part> deletedKeyParts,
    Part writers) {
  static final int FORMAT_VERSION = 3;
  private static final String FILE_NAME = "backup.json";
  private static final String CHECKSUM_FIELD = "sha256";

  /** A column that the table was not created with, so that upserts can omit it. */
  record AddedColumn(String name, String type) {}

  /** One file of rows, deleted keys or writers. */
  record Part(long rowCount, String sha256) {}

  /** The two series of Arrow files. */
  enum PartKind {
    ROWS("part-", ""),
    DELETED_KEYS("deleted-", "deleted-");

    private final String filePrefix;
    private final String writerPrefix;

    PartKind(String filePrefix, String writerPrefix) {
      this.filePrefix = filePrefix;
      this.writerPrefix = writerPrefix;
    }

    Path getPath(Path directory, int partIndex) {
      return directory.resolve(filePrefix + partIndex + ".arrows.zst");
    }
  }

  static Path getWritersPath(Path directory) {
    return directory.resolve("writers.jsonl");
  }

  List<Part> getParts(PartKind kind) {
    return kind == PartKind.ROWS ? parts : deletedKeyParts;
  }

  /** Returns the writer id under which a restore commits a part. */
  String getWriterId(PartKind kind, int partIndex) {
    return "backup-" + backupId + "-" + kind.writerPrefix + partIndex;
  }

  long countRows() {
    return parts.stream().mapToLong(Part::rowCount).sum();
  }

  static BackupManifest readManifest(Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!Files.exists(path)) {
      throw FoldlakeException.invalidArgument(
          "directory=%s has no %s: it is not a backup, or its backup did not finish",
          directory, FILE_NAME);
    }
    try {
      if (!(Printer.MAPPER.readTree(path.toFile()) instanceof ObjectNode content)) {
        throw FoldlakeException.invalidArgument("%s is damaged: it is not a JSON object", path);
      }
      int version = content.path("format_version").asInt();
      if (version < 1 || version > FORMAT_VERSION) {
        throw FoldlakeException.invalidArgument(
            "%s has format_version=%s; this release reads up to format_version=%d",
            path, content.path("format_version"), FORMAT_VERSION);
      }
      String checksum = content.path(CHECKSUM_FIELD).asText();
      content.remove(CHECKSUM_FIELD);
      // Damage can also lower the version.
      if ((version >= 3 || !checksum.isEmpty()) && !checksum.equals(computeChecksum(content))) {
        throw FoldlakeException.invalidArgument(
            "%s is damaged: its content does not have sha256=%s; nothing was restored",
            path, checksum);
      }
      if (version < 2) {
        content.putArray("deleted_key_parts");
        content.putObject("writers").put("row_count", 0).put("sha256", "");
      }
      if (version < 3) {
        content.putArray("added_columns");
      }
      return Printer.MAPPER
          .readerFor(BackupManifest.class)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(content);
    } catch (JacksonException e) {
      throw FoldlakeException.invalidArgument("%s is damaged: %s", path, e.getOriginalMessage());
    }
  }

  private static String computeChecksum(JsonNode content) {
    return DigestUtils.sha256Hex(content.toString());
  }

  void writeManifest(Path directory) throws IOException {
    ObjectNode content = Printer.MAPPER.valueToTree(this);
    content.put(CHECKSUM_FIELD, computeChecksum(content));
    Path temporaryPath = directory.resolve(FILE_NAME + ".tmp");
    Files.writeString(
        temporaryPath,
        Printer.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n");
    syncFile(temporaryPath);
    syncFile(directory);
    Files.move(temporaryPath, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    syncFile(directory);
  }

  static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
