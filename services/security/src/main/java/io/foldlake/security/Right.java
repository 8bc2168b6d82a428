package io.foldlake.security;

import io.foldlake.common.FoldlakeException;
import java.util.Arrays;
import java.util.Locale;

/** What a token may do with a table. Each right includes the earlier ones. */
public enum Right {
  /** Names, schemas, counters and lag, but no rows. */
  MONITOR,
  READ,
  WRITE,
  ADMIN;

  /** Throws INVALID_ARGUMENT. */
  public static Right parseName(String name) {
    return Arrays.stream(values())
        .filter(right -> right.getName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            FoldlakeException.invalidArgument(
                "right=%.40s is not monitor, read, write or admin", name));
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean includesRight(Right other) {
    return compareTo(other) >= 0;
  }
}
