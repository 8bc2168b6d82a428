package io.foldlake.common;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;

/** The text of a UUID. {@link UUID#fromString} also accepts groups of other lengths. */
public final class UuidText {
  private static final int TEXT_LENGTH = 36;

  private UuidText() {}

  /** Returns the 16 bytes. Throws IllegalArgumentException. */
  public static byte[] parseUuid(String text) {
    String digits = text.replace("-", "");
    if (text.length() != TEXT_LENGTH
        || digits.length() != 32
        || text.charAt(8) != '-'
        || text.charAt(13) != '-'
        || text.charAt(18) != '-'
        || text.charAt(23) != '-') {
      throw new IllegalArgumentException("a UUID has groups of 8-4-4-4-12 hexadecimal digits");
    }
    return HexFormat.of().parseHex(digits);
  }

  /** Returns the text in lower case. */
  public static String formatUuid(byte[] bytes) {
    ByteBuffer words = ByteBuffer.wrap(bytes);
    return new UUID(words.getLong(), words.getLong()).toString();
  }
}
