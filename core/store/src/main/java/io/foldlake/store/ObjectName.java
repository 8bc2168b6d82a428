package io.foldlake.store;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;

/** A validated object name, {@code namespace/placementKey/suffix}. */
public record ObjectName(String namespace, int placementKey, String suffix) {
  private static final int MAX_PART_LENGTH = 100;

  public static boolean isValidName(String name) {
    return findPlacementKey(name) >= 0;
  }

  /** Throws INVALID_ARGUMENT for a malformed name. */
  public static ObjectName parseName(String name) {
    int placementKey = findPlacementKey(name);
    if (placementKey < 0) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          ("Object name '%s' is not namespace/placementKey/suffix with a non-negative 32-bit"
                  + " placementKey and other parts of 1 to 100 letters, digits, '-', '_' and inner '.'")
              .formatted(name));
    }
    return new ObjectName(
        name.substring(0, name.indexOf('/')),
        placementKey,
        name.substring(name.lastIndexOf('/') + 1));
  }

  /** Throws INVALID_ARGUMENT for a malformed namespace. */
  public static void checkNamespace(String namespace) {
    if (!isValidPart(namespace, 0, namespace.length())) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "namespace='%s' is not 1 to 100 letters, digits, '-', '_' and inner '.'"
              .formatted(namespace));
    }
  }

  /** Returns -1 for a malformed name. */
  private static int findPlacementKey(String name) {
    int keyStart = name.indexOf('/') + 1;
    int keyEnd = name.indexOf('/', keyStart);
    if (keyEnd <= keyStart
        || (name.charAt(keyStart) == '0' && keyEnd > keyStart + 1)
        || !isValidPart(name, 0, keyStart - 1)
        || !isValidPart(name, keyEnd + 1, name.length())) {
      return -1;
    }
    long placementKey = 0;
    for (int index = keyStart; index < keyEnd; index++) {
      int digit = name.charAt(index) - '0';
      placementKey = 10 * placementKey + digit;
      if (digit < 0 || digit > 9 || placementKey > Integer.MAX_VALUE) {
        return -1;
      }
    }
    return (int) placementKey;
  }

  private static boolean isValidPart(String text, int startIndex, int endIndex) {
    if (endIndex <= startIndex || endIndex - startIndex > MAX_PART_LENGTH) {
      return false;
    }
    for (int index = startIndex; index < endIndex; index++) {
      char character = text.charAt(index);
      boolean isAllowed =
          (character >= '0' && character <= '9')
              || (character >= 'a' && character <= 'z')
              || (character >= 'A' && character <= 'Z')
              || character == '-'
              || character == '_'
              || (character == '.' && index > startIndex && index < endIndex - 1);
      if (!isAllowed) {
        return false;
      }
    }
    return true;
  }
}
