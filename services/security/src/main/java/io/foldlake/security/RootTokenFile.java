package io.foldlake.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The ids of the root tokens that a node accepts, one on each line. They are part of its
 * credentials, so no loss of the cluster's state makes a former root token valid again.
 */
record RootTokenFile(Path nodeDirectory) {
  static final String NAME = "root-token-ids";

  /** Throws if the file is unreadable, or has a line that is neither blank nor a root token id. */
  Set<String> readIds() throws IOException {
    Path file = nodeDirectory.resolve(NAME);
    List<String> lines = Files.readString(file).replace("\uFEFF", "").lines().toList();
    Set<String> tokenIds = new HashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (TokenKey.isRootId(line) && TokenKey.TOKEN_ID.matcher(line).matches()) {
        tokenIds.add(line);
      } else if (!line.isEmpty()) {
        // The line is not quoted, since it can be a whole token.
        throw new IOException(
            "line=%d of file=%s is not the ID of a root token flk_ID_SIGNATURE"
                .formatted(index + 1, file));
      }
    }
    return tokenIds;
  }

  /** Makes {@code tokenId} the only id, unless the file lists it. */
  void replaceUnlessListed(String tokenId) throws IOException {
    Path file = nodeDirectory.resolve(NAME);
    if (Files.notExists(file) || !readIds().contains(tokenId)) {
      Path staging = nodeDirectory.resolve("." + NAME);
      Files.deleteIfExists(staging);
      PrivateFiles.createFile(staging, tokenId + "\n");
      Files.move(staging, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
