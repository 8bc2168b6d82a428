package io.foldlake.transfer.commit;

import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Matches the column names of a file to those of a table, ignoring case, spaces, hyphens and
 * underscores.
 */
public final class ColumnNames {
  public static final String OPERATION_COLUMN = "_op";

  private static final Pattern SEPARATORS = Pattern.compile("[\\h\\s_-]+");

  private ColumnNames() {}

  /**
   * Returns the element of {@code candidates} that equals {@code name}, or else the only similar
   * one.
   */
  public static Optional<String> findName(String name, Collection<String> candidates) {
    if (candidates.contains(name)) {
      return Optional.of(name);
    }
    List<String> similar =
        candidates.stream()
            .filter(candidate -> normalizeName(candidate).equals(normalizeName(name)))
            .toList();
    return similar.size() == 1 ? Optional.of(similar.getFirst()) : Optional.empty();
  }

  /** Returns the table's name for each column of a file. */
  public static List<String> matchNames(List<String> fileNames, List<String> tableNames) {
    List<String> matches = new ArrayList<>();
    for (String name : fileNames) {
      String match =
          name.equals(OPERATION_COLUMN)
              ? name
              : findName(name, tableNames)
                  .orElseThrow(() ->
                      FoldlakeException.invalidArgument(
                          "column=%s of the file is not among the table's columns=%s",
                          name, tableNames));
      if (matches.contains(match)) {
        throw FoldlakeException.invalidArgument("the file has column=%s twice", match);
      }
      matches.add(match);
    }
    return matches;
  }

  private static String normalizeName(String name) {
    return SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
