package io.foldlake.coordinator.state;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The version of each consumer, tag and pin name of a table after its last deletion. A conditional
 * request that was made before a deletion expects another version, so it is not applied after it.
 */
final class DeletionVersions {
  static final int MAX_NAME_COUNT = 256;

  /** The stored form. A name without an entry has {@code baseVersion}. */
  record Image(long baseVersion, SortedMap<String, Long> versions) {}

  private final SortedMap<String, Long> versions;
  private long baseVersion;
  private long latestVersion;

  /** Without an {@code image}, every name counts as deleted at {@code latestVersion}. */
  DeletionVersions(@Nullable Image image, long latestVersion) {
    this.latestVersion = latestVersion;
    baseVersion = image == null ? latestVersion : image.baseVersion();
    versions = image == null ? new TreeMap<>() : new TreeMap<>(image.versions());
  }

  long getVersion(String name) {
    return versions.getOrDefault(name, baseVersion);
  }

  long getLatestVersion() {
    return latestVersion;
  }

  void recordDeletion(String name, long version) {
    latestVersion = version;
    versions.put(name, version);
    if (versions.size() > MAX_NAME_COUNT) {
      versions.clear();
      baseVersion = version;
    }
  }

  Image createImage() {
    return new Image(baseVersion, new TreeMap<>(versions));
  }
}
