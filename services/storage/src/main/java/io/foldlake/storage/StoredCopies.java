package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import io.foldlake.storage.segment.PackedStore;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Inspects a storage directory without changing it. */
public final class StoredCopies {
  /** The range of a file that holds a copy, in the layout of an object file. */
  public record CopyRange(String path, int offset, int sizeBytes) {}

  private StoredCopies() {}

  /**
   * Returns the copies, by name, that a node would hold if it started on {@code disk}. While a node
   * runs there, the call can fail, and its result can be out of date.
   */
  public static NavigableMap<String, CopyRange> locateCopies(Disk disk) throws IOException {
    NavigableMap<String, CopyRange> ranges = new TreeMap<>();
    for (String namespace : disk.list(ObjectFiles.ROOT)) {
      for (String name : ObjectFiles.listNames(disk, namespace)) {
        String path = ObjectFiles.getPath(name);
        ranges.put(name, new CopyRange(path, 0, (int) disk.getFileSizeBytes(path)));
      }
    }
    for (var entry : PackedStore.readLocations(disk, BodyClassifier::classifyBody)) {
      var location = entry.getValue();
      ranges.put(
          entry.getKey(),
          new CopyRange(location.getPath(), location.offset(), location.sizeBytes()));
    }
    return ranges;
  }
}
