package io.foldlake.security;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked root tokens that a node has learned of, as empty files in its data directory. They
 * stay invalid if the coordinators are lost and an old {@link RootTokenFile} lists them.
 * Thread-safe.
 */
final class RevokedRootTokens {
  private static final Logger LOG = LoggerFactory.getLogger(RevokedRootTokens.class);
  private static final String DIRECTORY = "revoked-root-tokens";

  private final Disk disk;
  private final Set<String> tokenIds = new ConcurrentSkipListSet<>();
  private final Set<String> storedIds = new ConcurrentSkipListSet<>();

  RevokedRootTokens(Disk disk) {
    this.disk = disk;
    try {
      storedIds.addAll(disk.list(DIRECTORY));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read directory=" + DIRECTORY, e);
    }
    tokenIds.addAll(storedIds);
  }

  /** Never blocks. */
  boolean containsId(String tokenId) {
    return tokenIds.contains(tokenId);
  }

  List<String> listIds() {
    return List.copyOf(tokenIds);
  }

  /** Returns whether the id is durable. This process refuses the token in any case. */
  synchronized boolean addId(String tokenId) {
    tokenIds.add(tokenId);
    if (storedIds.contains(tokenId)) {
      return true;
    }
    try {
      disk.createDirectories(DIRECTORY);
      try (Disk.OutputFile file = disk.createFile(DIRECTORY + "/" + tokenId)) {
        file.sync();
      }
      disk.syncDirectory(DIRECTORY);
    } catch (IOException e) {
      LOG.warn("Cannot store the revocation of token_id={}: {}", tokenId, e.toString());
      return false;
    }
    storedIds.add(tokenId);
    return true;
  }
}
