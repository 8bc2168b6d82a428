package io.foldlake.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names and deletes row files, and keeps those of the previous process until they are claimed.
 * Thread-safe.
 */
final class RowFileDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(RowFileDirectory.class);
  private static final Pattern PATH = Pattern.compile("([0-9a-f-]{36})\\.([0-9]{1,9})\\.rows");

  /** {@code nameHash} identifies the data file. */
  record Location(String nameHash, int fileId) {
    String getPath() {
      return nameHash + "." + fileId + ".rows";
    }
  }

  private final Disk disk;
  private final SortedMap<String, Location> unclaimedFiles = new TreeMap<>();
  private int lastFileId;

  RowFileDirectory(Disk disk) {
    this.disk = disk;
    try {
      for (String path : disk.list("")) {
        Matcher matcher = PATH.matcher(path);
        if (matcher.matches() && !unclaimedFiles.containsKey(matcher.group(1))) {
          Location location = new Location(matcher.group(1), Integer.parseInt(matcher.group(2)));
          unclaimedFiles.put(location.nameHash, location);
          lastFileId = Math.max(lastFileId, location.fileId);
        } else {
          disk.delete(path);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot list the row files of the previous process: {}", e.toString());
    }
  }

  synchronized Location allocateLocation(String dataFileName) {
    return new Location(hashName(dataFileName), ++lastFileId);
  }

  /** Returns the previous process's copy of a data file, at most once. */
  synchronized @Nullable Location claimFile(String dataFileName) {
    return unclaimedFiles.isEmpty() ? null : unclaimedFiles.remove(hashName(dataFileName));
  }

  synchronized boolean hasUnclaimedFiles() {
    return !unclaimedFiles.isEmpty();
  }

  void deleteUnclaimedFiles() {
    List<Location> locations;
    synchronized (this) {
      locations = new ArrayList<>(unclaimedFiles.values());
      unclaimedFiles.clear();
    }
    locations.forEach(location -> deleteFile(location, null));
  }

  void deleteFile(Location location, Disk.@Nullable InputFile input) {
    try (input) {
      disk.delete(location.getPath());
    } catch (IOException e) {
      LOG.warn("Cannot delete row file={}: {}", location.getPath(), e.toString());
    }
  }

  private static String hashName(String dataFileName) {
    return UUID.nameUUIDFromBytes(dataFileName.getBytes(UTF_8)).toString();
  }
}
