package io.foldlake.cli;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;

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
    List<Part> parts) {
  static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "backup.json";

  /** One file of rows. */
  record Part(long rowCount, String sha256) {}

  static Path getPartPath(Path directory, int partIndex) {
    return directory.resolve("part-" + partIndex + ".arrows.zst");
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
      JsonNode content = Printer.MAPPER.readTree(path.toFile());
      if (content.path("format_version").asInt() != FORMAT_VERSION) {
        throw FoldlakeException.invalidArgument(
            "%s has format_version=%s; this release reads format_version=%d",
            path, content.path("format_version"), FORMAT_VERSION);
      }
      return Printer.MAPPER
          .readerFor(BackupManifest.class)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(content);
    } catch (JacksonException e) {
      throw FoldlakeException.invalidArgument("%s is damaged: %s", path, e.getOriginalMessage());
    }
  }

  void writeManifest(Path directory) throws IOException {
    Path temporaryPath = directory.resolve(FILE_NAME + ".tmp");
    Files.writeString(
        temporaryPath,
        Printer.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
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
