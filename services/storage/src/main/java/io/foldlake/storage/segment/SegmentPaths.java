package io.foldlake.storage.segment;

import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The names of the files in the segment directory. */
public final class SegmentPaths {
  public static final String DIRECTORY = "segments";
  static final String CHECKPOINT_PATH = DIRECTORY + "/checkpoint";
  static final String SEGMENT_EXTENSION = ".segment";
  static final String RUN_EXTENSION = ".run";
  private static final int ID_LENGTH = 16;

  private SegmentPaths() {}

  static String getSegmentPath(long segmentId) {
    return DIRECTORY + "/" + HexFormat.of().toHexDigits(segmentId) + SEGMENT_EXTENSION;
  }

  static String getRunPath(long runId) {
    return DIRECTORY + "/" + HexFormat.of().toHexDigits(runId) + RUN_EXTENSION;
  }

  /** Returns the ids of the directory entries with {@code extension}, and ignores other entries. */
  static NavigableSet<Long> parseIds(List<String> entries, String extension) {
    NavigableSet<Long> ids = new TreeSet<>();
    for (String entry : entries) {
      if (entry.length() == ID_LENGTH + extension.length()
          && entry.endsWith(extension)
          && entry.chars().limit(ID_LENGTH).allMatch(HexFormat::isHexDigit)) {
        ids.add(HexFormat.fromHexDigitsToLong(entry, 0, ID_LENGTH));
      }
    }
    return ids;
  }
}
