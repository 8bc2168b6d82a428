package io.foldlake.transfer.options;

import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a file is read.
 *
 * @param primaryKey the key of the table to create if it does not exist; else empty or the table's
 *     key
 * @param dateOrder how to read {@code 01/02/2027}; null to take it from other values of the column
 * @param decimalMark how to read {@code 1,234}; null to take it from other values of the column
 * @param leadingApostrophe how to read {@code '=1} in CSV; null to take it from an export's header
 * @param delimiter of CSV; null to take it from the header
 * @param quote of CSV; null for double quotes, unless the file also has a reading without quoting
 * @param tableOptions of the table to create; else a subset of the table's
 * @param bucketCount of the table to create; else the table's. Null for the default, or for any
 * @param debezium set if the lines of a JSON Lines file or pipe are change events
 */
public record ImportOptions(
    Path file,
    FileFormat format,
    Charset charset,
    List<String> primaryKey,
    @Nullable DateOrder dateOrder,
    @Nullable DecimalMark decimalMark,
    @Nullable LeadingApostrophe leadingApostrophe,
    @Nullable Delimiter delimiter,
    @Nullable Quote quote,
    Map<String, String> tableOptions,
    @Nullable Integer bucketCount,
    @Nullable DebeziumOptions debezium) {
  public static final Path STANDARD_INPUT = Path.of("-");

  /** The order of the fields of a date whose year comes last. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** The character before a fraction. The other one can group digits. */
  public enum DecimalMark {
    DOT,
    COMMA
  }

  /** The character between the fields of a CSV row. */
  public enum Delimiter {
    COMMA(','),
    SEMICOLON(';'),
    TAB('\t'),
    PIPE('|');

    public final char character;

    Delimiter(char character) {
      this.character = character;
    }
  }

  /** The character that can enclose a CSV field. */
  public enum Quote {
    DOUBLE('"'),
    /** No field of decoded text starts with a low surrogate. */
    NONE(Character.MIN_LOW_SURROGATE);

    public final char character;

    Quote(char character) {
      this.character = character;
    }
  }

  /** Whether an apostrophe before the start of a formula is part of the value or an escape. */
  public enum LeadingApostrophe {
    KEEP,
    REMOVE
  }
}
