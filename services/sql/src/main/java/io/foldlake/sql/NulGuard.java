package io.foldlake.sql;

import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The collations NOACCENT and NFC compare a non-ASCII string only up to its first NUL, and no macro
 * can replace their functions. This keeps NULs out of a statement that has such a collation.
 */
final class NulGuard {
  private static final Pattern COLLATE = Pattern.compile("(?i)collate\\b");
  private static final Pattern NORMALIZING_COLLATION =
      Pattern.compile("(?i)\\b(?:noaccent|nfc)\\b");

  /** The functions that can compute a NUL from other characters, from numbers or from bytes. */
  private static final Pattern DECODING_FUNCTION =
      Pattern.compile("chr|decode|url_decode|printf|format|\\w*(?:json|variant)\\w*");

  /** The types and operators that unescape JSON, and the literals that have escapes. */
  private static final Pattern DECODING_TOKEN =
      Pattern.compile("(?s)json|variant|u&.*|e'.*\\\\[0-7xu].*");

  private NulGuard() {}

  /** Returns whether {@code sql} can have such a collation, also in the text of a type. */
  static boolean hasNormalizingCollation(String sql) {
    return COLLATE.matcher(sql).find() && NORMALIZING_COLLATION.matcher(sql).find();
  }

  /** Throws INVALID_ARGUMENT if a statement can get a NUL other than from a table. */
  static void checkStatement(List<String> tokens, List<QueryParameter> parameters) {
    List<String> words = tokens.stream().filter(token -> !StatementGuard.isBlank(token)).toList();
    for (int index = 0; index < words.size(); index++) {
      String word = ConstantLists.getWord(words, index).replace("\"", "");
      boolean isCall = ConstantLists.getWord(words, index + 1).equals("(");
      if ((isCall ? DECODING_FUNCTION : DECODING_TOKEN).matcher(word).matches()
          || word.startsWith("->")) {
        throw createError("%.40s, which can return a NUL character,".formatted(word));
      }
    }
    if (parameters.stream()
        .map(QueryParameter::text)
        .anyMatch(text -> text != null && text.contains("\0"))) {
      throw createError("a parameter that has a NUL character");
    }
  }

  /**
   * Throws INVALID_ARGUMENT if a filled vector has strings, and one has a NUL. {@code values} is
   * the address of its data.
   */
  static void checkVector(long vector, long values, int rowCount) {
    try (DuckDb.Handle type =
        DuckDb.createHandle("logical_type", "vector_get_logical_type", vector)) {
      if (!DuckDb.formatType(type.address()).equals("VARCHAR")) {
        return;
      }
    }
    for (int row = 0; row < rowCount; row++) {
      long string = values + (long) row * ChunkEncoder.STRING_BYTES;
      int length = MEMORY.get(JAVA_INT_UNALIGNED, string);
      long content =
          length <= ChunkEncoder.MAX_INLINE_BYTES
              ? string + Integer.BYTES
              : MEMORY.get(JAVA_LONG_UNALIGNED, string + Long.BYTES);
      for (int index = 0; index < length; index++) {
        if (MEMORY.get(JAVA_BYTE, content + index) == 0) {
          throw createError("a stored string that has a NUL character");
        }
      }
    }
  }

  private static FoldlakeException createError(String source) {
    return DefectGuard.createError(
        source + " in a statement with the collation NOACCENT or NFC",
        "compare strip_accents(x) or nfc_normalize(x) instead");
  }
}
