package io.foldlake.security;

import io.foldlake.common.FoldlakeException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The rights of one token, by table pattern: a table name, or a prefix followed by {@code *}. The
 * highest right of the matching patterns applies.
 */
record Grants(Map<String, Right> rightsByPattern) {
  static final String WILDCARD = "*";
  static final Grants NONE = new Grants(Map.of());
  static final Grants ALL = new Grants(Map.of(WILDCARD, Right.ADMIN));

  private static final int MAX_PATTERN_COUNT = 100;
  private static final int MAX_PATTERN_LENGTH = 256;

  /** Throws INVALID_ARGUMENT. */
  static Grants parseRights(Map<String, String> rightNamesByPattern) {
    if (rightNamesByPattern.isEmpty() || rightNamesByPattern.size() > MAX_PATTERN_COUNT) {
      throw FoldlakeException.invalidArgument(
          "rights has pattern_count=%d; expected 1 to %d",
          rightNamesByPattern.size(), MAX_PATTERN_COUNT);
    }
    Map<String, Right> rights = new TreeMap<>();
    rightNamesByPattern.forEach((pattern, rightName) -> {
      if (pattern.isEmpty()
          || pattern.length() > MAX_PATTERN_LENGTH
          || pattern.substring(0, pattern.length() - 1).contains(WILDCARD)
          || pattern.chars().anyMatch(Character::isISOControl)) {
        throw FoldlakeException.invalidArgument(
            "pattern=%.300s is neither a table name nor a prefix followed by one *", pattern);
      }
      rights.put(pattern, Right.parseName(rightName));
    });
    return new Grants(rights);
  }

  boolean hasRight(Right right, String tableName) {
    return rightsByPattern.entrySet().stream()
        .anyMatch(grant ->
            grant.getValue().includesRight(right) && matchesPattern(grant.getKey(), tableName));
  }

  boolean hasClusterRight(Right right) {
    Right granted = rightsByPattern.get(WILDCARD);
    return granted != null && granted.includesRight(right);
  }

  private static boolean matchesPattern(String pattern, String tableName) {
    return pattern.endsWith(WILDCARD)
        ? tableName.regionMatches(0, pattern, 0, pattern.length() - 1)
        : pattern.equals(tableName);
  }
}
