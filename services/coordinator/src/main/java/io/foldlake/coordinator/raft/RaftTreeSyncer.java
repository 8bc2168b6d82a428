package io.foldlake.coordinator.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Syncs what Ratis changes in its storage without syncing it: every directory entry, truncated
 * segments and received snapshots. Ratis reports none of these changes, and an fsync for each
 * append would double the cost of a write, so they are found by comparing the files' attributes.
 * Thread-safe.
 */
final class RaftTreeSyncer {
  /** Closing any descriptor of this file would release the lock that Ratis holds on it. */
  static final String LOCK_FILE = "in_use.lock";

  static final String VOTE_FILE = "raft-meta";

  /** {@code content} changes whenever the file or directory needs another sync. */
  private record Version(String name, @Nullable Object fileKey, Object content) {}

  private final Path root;
  private final PathSyncer syncer;
  private Map<Path, Version> syncedVersions = Map.of();

  RaftTreeSyncer(Path root, PathSyncer syncer) {
    this.root = root;
    this.syncer = syncer;
  }

  /** Returns when the changes that were made before the call are durable. */
  synchronized void syncChanges() throws IOException {
    while (true) {
      Map<Path, Version> versions = new HashMap<>();
      try {
        syncTree(root, versions);
        syncedVersions = versions;
        return;
      } catch (NoSuchFileException e) {
        // A file that was renamed meanwhile must be synced under its new name.
        if (!Files.isDirectory(root)) {
          throw e;
        }
      }
    }
  }

  /** Throws unless the last sync found an open segment. Writes to a deleted one succeed. */
  synchronized void requireOpenSegment() throws IOException {
    if (syncedVersions.values().stream()
        .noneMatch(version -> version.name().startsWith(TornWriteRepair.OPEN_SEGMENT_PREFIX))) {
      throw new NoSuchFileException(root.toString(), null, "the open log segment was deleted");
    }
  }

  /** Returns the version of the path's entry in its parent directory. */
  private Version syncTree(Path path, Map<Path, Version> versions) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    String name = path.getFileName().toString();
    Object content;
    if (attributes.isDirectory()) {
      List<Version> entries = new ArrayList<>();
      for (Path entry : listEntries(path)) {
        entries.add(syncTree(entry, versions));
      }
      content = entries;
    } else if (name.startsWith(TornWriteRepair.OPEN_SEGMENT_PREFIX)) {
      // Ratis syncs its appends.
      content = name;
    } else if (name.equals(VOTE_FILE)) {
      // Ratis syncs it before it renames it. Two votes can have the same attributes.
      content = Files.readAllLines(path, StandardCharsets.ISO_8859_1);
    } else {
      content = List.of(attributes.size(), attributes.lastModifiedTime());
    }
    var version = new Version(name, attributes.fileKey(), content);
    if (!name.equals(VOTE_FILE) && !version.equals(syncedVersions.get(path))) {
      syncer.syncPath(path);
    }
    versions.put(path, version);
    return attributes.isDirectory() ? new Version(name, attributes.fileKey(), name) : version;
  }

  /** Puts {@code sm} before {@code current}, so a snapshot is durable before the log is purged. */
  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> !entry.endsWith(LOCK_FILE) && !entry.toString().endsWith(".tmp"))
          .sorted(Comparator.reverseOrder())
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
