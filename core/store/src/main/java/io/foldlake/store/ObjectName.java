package io.foldlake.store;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A validated object name, {@code namespace/placementKey/suffix}. */
public record ObjectName(String namespace, int placementKey, String suffix) {
  private static final String SEGMENT = "[\\w-](?:[\\w.-]{0,98}[\\w-])?";
  private static final Pattern NAMESPACE = Pattern.compile(SEGMENT);
  private static final Pattern NAME =
      Pattern.compile("(" + SEGMENT + ")/(0|[1-9][0-9]{0,9})/(" + SEGMENT + ")");

  public static boolean isValidName(String name) {
    return matchesName(NAME.matcher(name));
  }

  /** Throws INVALID_ARGUMENT for a malformed name. */
  public static ObjectName parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    if (!matchesName(matcher)) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          ("Object name '%s' is not namespace/placementKey/suffix with a non-negative 32-bit"
                  + " placementKey and other parts of 1 to 100 letters, digits, '-', '_' and inner '.'")
              .formatted(name));
    }
    return new ObjectName(matcher.group(1), Integer.parseInt(matcher.group(2)), matcher.group(3));
  }

  /** Throws INVALID_ARGUMENT for a malformed namespace. */
  public static void checkNamespace(String namespace) {
    if (!NAMESPACE.matcher(namespace).matches()) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "namespace='%s' is not 1 to 100 letters, digits, '-', '_' and inner '.'"
              .formatted(namespace));
    }
  }

  private static boolean matchesName(Matcher matcher) {
    return matcher.matches() && Long.parseLong(matcher.group(2)) <= Integer.MAX_VALUE;
  }
}
