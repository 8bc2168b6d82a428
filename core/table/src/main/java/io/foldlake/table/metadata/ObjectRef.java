package io.foldlake.table.metadata;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An object of a table.
 *
 * @param epoch the table's collection epoch when the writing of the object began
 * @param id random and unique
 */
public record ObjectRef(Kind kind, int placementKey, long epoch, long id, int sizeBytes) {
  private static final Pattern NAME =
      Pattern.compile("[^/]+/(\\d{1,10})/(\\d{1,18})-([0-9a-f]{16})\\.([a-z]+)");

  /** The format of an object. Manifests store the index of the constant, so new ones go last. */
  public enum Kind {
    DATA("parquet"),
    POSITIONS("positions"),
    CHANGELOG("changelog"),
    MANIFEST("manifest"),
    CHECKPOINT("checkpoint"),
    INDEX("index"),
    WRITERS("writers");

    private final String extension;

    Kind(String extension) {
      this.extension = extension;
    }
  }

  /** Returns the name in the object store. */
  public String getName(String tableId) {
    return tableId
        + "/"
        + placementKey
        + "/"
        + epoch
        + "-"
        + HexFormat.of().toHexDigits(id)
        + "."
        + kind.extension;
  }

  /**
   * Returns the object of that name with a size of 0, or nothing if {@link #getName} cannot produce
   * the name.
   */
  public static Optional<ObjectRef> parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Arrays.stream(Kind.values())
        .filter(kind -> kind.extension.equals(matcher.group(4)))
        .findFirst()
        .map(kind ->
            new ObjectRef(
                kind,
                Integer.parseInt(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                HexFormat.fromHexDigitsToLong(matcher.group(3)),
                0));
  }

  /** The id is random, and hashing the other components would only cost time. */
  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  public boolean isChangelog() {
    return kind == Kind.CHANGELOG;
  }

  public ObjectRef withSizeBytes(int newSizeBytes) {
    return new ObjectRef(kind, placementKey, epoch, id, newSizeBytes);
  }
}
