package io.foldlake.storage.segment;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names of the records that a start has ignored as torn writes. Damage to an acknowledged
 * record can look the same, so a recovery reports the ones that can have held a commit.
 */
public final class TornRecords {
  private static final Logger LOG = LoggerFactory.getLogger(TornRecords.class);
  private static final String DIRECTORY = "torn";
  private static final int MAX_NAME_COUNT = 4096;

  private TornRecords() {}

  public static List<String> listNames(Disk disk) throws IOException {
    return disk.list(DIRECTORY).stream().map(entry -> entry.replace('+', '/')).toList();
  }

  /** A node also starts on a full disk, so a failure is only logged. */
  static void addName(Disk disk, String name) {
    try {
      List<String> entries = disk.list(DIRECTORY);
      if (entries.size() >= MAX_NAME_COUNT) {
        disk.delete(DIRECTORY + "/" + entries.getFirst());
      }
      disk.createDirectories(DIRECTORY);
      disk.createFile(DIRECTORY + "/" + name.replace('/', '+')).close();
      disk.syncDirectory(DIRECTORY);
    } catch (IOException e) {
      LOG.warn("Cannot record that the write of object {} was torn: {}", name, e.toString());
    }
  }
}
