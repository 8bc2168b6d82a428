package io.foldlake.server.api;

import java.util.List;

/**
 * The objects of a table's retained snapshots, tags and changelog that no reachable node holds
 * intact.
 *
 * @param count a lower bound if a missing manifest hides other objects
 * @param examples the names of a few of them, or the error of reading that manifest
 */
public record MissingObjects(int count, List<String> examples) {
  public static final MissingObjects NONE = new MissingObjects(0, List.of());
}
