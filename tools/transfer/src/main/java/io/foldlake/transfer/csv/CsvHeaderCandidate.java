package io.foldlake.transfer.csv;

import io.foldlake.common.FoldlakeException;
import java.util.List;

/**
 * The first row that names the key under one delimiter. Of two such rows, either the earlier is a
 * title or the later is data. See journal/bugs/csv-title-as-header.md.
 *
 * @param hasSpaces whether a space follows each delimiter, as in prose
 * @param isValid whether every row below has the fields of this header
 */
record CsvHeaderCandidate(
    char delimiter,
    long lineNumber,
    String line,
    int fieldCount,
    boolean hasSpaces,
    boolean isValid,
    long validRowCount) {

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

  /** An invalid reading is no evidence of a title, since the file can be malformed. */
  private boolean isTitleOf(CsvHeaderCandidate header) {
    return isPaddedTo(header)
        || (fieldCount == 1 && header.fieldCount > 1 && header.isValid && header.validRowCount > 0);
  }

  /** Every line fits a header of one field, so that is no evidence. */
  private boolean isDataOf(CsvHeaderCandidate header) {
    if (!header.isValid || header.isPaddedTo(this) || header.fieldCount == 1) {
      return false;
    }
    if (fieldCount < header.fieldCount || (fieldCount == header.fieldCount && validRowCount == 0)) {
      return true;
    }
    return !header.hasSpaces && (!isValid || (validRowCount == 0 && header.validRowCount > 1));
  }

  /** A spreadsheet appends empty fields to a title, up to the field count of {@code header}. */
  private boolean isPaddedTo(CsvHeaderCandidate header) {
    return header.fieldCount > 1
        && line.lines().toList().getLast().endsWith(String.valueOf(header.delimiter))
        && line.chars().filter(character -> character == header.delimiter).count()
            >= header.fieldCount - 1;
  }
}
