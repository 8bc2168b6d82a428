package io.foldlake.storage.segment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Index entries in ascending order of their names. */
interface EntryCursor {
  /** Returns null after the last entry. */
  Map.@Nullable Entry<String, Location> readEntry() throws IOException;

  static EntryCursor fromEntries(List<Map.Entry<String, Location>> entries) {
    var iterator = entries.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }

  /** Returns each name once, with the location from the first of {@code cursors} that has it. */
  static EntryCursor mergeCursors(List<EntryCursor> cursors) throws IOException {
    List<Map.@Nullable Entry<String, Location>> heads = new ArrayList<>();
    for (EntryCursor cursor : cursors) {
      heads.add(cursor.readEntry());
    }
    return () -> {
      Map.Entry<String, Location> least = null;
      for (var head : heads) {
        if (head != null && (least == null || head.getKey().compareTo(least.getKey()) < 0)) {
          least = head;
        }
      }
      for (int index = 0; index < heads.size(); index++) {
        var head = heads.get(index);
        if (head != null && head.getKey().equals(requireNonNull(least).getKey())) {
          heads.set(index, cursors.get(index).readEntry());
        }
      }
      return least;
    };
  }
}
