package io.foldlake.transfer.csv;

import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.Set;

/**
 * The first row that names the key under one delimiter. Of two such rows, either the earlier is a
 * title or the later is data. See journal/bugs/csv-title-as-header.md.
 *
 * @param hasSpaces whether a space follows each delimiter, as in prose
 * @param isValid whether every row below has the fields of this header
 * @param validHeaderLineNumbers the lines of other candidates that can be data below this header
 */
record CsvHeaderCandidate(
    char delimiter,
    long lineNumber,
    String line,
    int fieldCount,
    boolean hasSpaces,
    boolean isValid,
    long validRowCount,
    Set<Long> validHeaderLineNumbers) {

  /** Returns the delimiter of the candidate that excludes all others, or refuses the file. */
  static char selectDelimiter(List<CsvHeaderCandidate> candidates) {
    for (CsvHeaderCandidate candidate : candidates) {
      if (candidates.stream()
          .filter(other -> other.lineNumber != candidate.lineNumber)
          .allMatch(other ->
              other.lineNumber < candidate.lineNumber
                  ? other.isTitleOf(candidate)
                  : other.isDataOf(candidate))) {
        return candidate.delimiter;
      }
    }
    throw FoldlakeException.invalidArgument(
        "each of lines=%s can be the header, with another delimiter; give --delimiter comma, semicolon, tab or pipe",
        candidates.stream().map(CsvHeaderCandidate::lineNumber).toList());
  }

  private boolean isTitleOf(CsvHeaderCandidate header) {
    if (isPaddedTo(header)) {
      return true;
    }
    if (isValid || !header.isValid || (fieldCount > header.fieldCount && validRowCount > 0)) {
      return false;
    }
    // The last row of a malformed file is always a valid header of no rows.
    return header.validRowCount > 0 || !validHeaderLineNumbers.contains(header.lineNumber);
  }

  private boolean isDataOf(CsvHeaderCandidate header) {
    if (!header.isValid || header.isPaddedTo(this)) {
      return false;
    }
    return !isValid
        || fieldCount < header.fieldCount
        || (validRowCount == 0
            && ((header.validRowCount > 1 && !header.hasSpaces)
                || fieldCount == header.fieldCount));
  }

  /** A spreadsheet appends empty fields to a title, up to the field count of {@code header}. */
  private boolean isPaddedTo(CsvHeaderCandidate header) {
    return header.fieldCount > 1
        && line.lines().toList().getLast().endsWith(String.valueOf(header.delimiter))
        && line.chars().filter(character -> character == header.delimiter).count()
            >= header.fieldCount - 1;
  }
}
