package io.foldlake.transfer.value;

import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether two texts of a key column are one value, such as {@code 1 000} and {@code 1000}, by
 * counting the distinct hashes of both. Beyond a limit of distinct texts, it requires one format.
 */
final class KeySpellings {
  /** Bounds the memory of each set, at 8 bytes a hash. */
  private static final int MAX_HASH_COUNT = 1 << 21;

  /** The fraction of a second, and its trailing zeros. */
  private static final Pattern FRACTION = Pattern.compile("\\.(?<=:\\d\\d\\.)\\d*?(0*+)(?!\\d)");

  private static final class HashCounter {
    private long[] hashes = new long[64];
    private int count;
    boolean hasOverflowed;

    void addText(String text) {
      if (count == hashes.length
          && !hasOverflowed
          && (count < MAX_HASH_COUNT || countDistinct() > MAX_HASH_COUNT / 2)) {
        hasOverflowed = hashes.length == MAX_HASH_COUNT;
        hashes = hasOverflowed ? hashes : Arrays.copyOf(hashes, 2 * hashes.length);
      }
      if (!hasOverflowed) {
        // FNV-1a.
        long hash = 0xcbf29ce484222325L;
        for (int index = 0; index < text.length(); index++) {
          hash = (hash ^ text.charAt(index)) * 0x100000001b3L;
        }
        hashes[count++] = hash;
      }
    }

    int countDistinct() {
      Arrays.sort(hashes, 0, count);
      int distinctCount = 0;
      for (int index = 0; index < count; index++) {
        if (distinctCount == 0 || hashes[index] != hashes[distinctCount - 1]) {
          hashes[distinctCount++] = hashes[index];
        }
      }
      count = distinctCount;
      return count;
    }
  }

  private final HashCounter texts = new HashCounter();

  /** By the index of the decimal mark or the date order. */
  private final HashCounter[] readings = {new HashCounter(), new HashCounter()};

  private @Nullable String format;
  private @Nullable List<String> padding;
  private boolean hasOneFormat = true;
  private int fractionLengthDivisor;
  private int maxTrailingZeroCount;

  /** {@code text} includes the whitespace around the value, which a conversion removes. */
  void addText(String text) {
    texts.addText(text);
    if (hasOneFormat) {
      List<String> next =
          List.of(
              text.substring(0, text.length() - text.stripLeading().length()),
              text.substring(text.stripTrailing().length()));
      hasOneFormat = padding == null || padding.equals(next);
      padding = next;
    }
  }

  /** {@code number} is the reading of {@code text} in Java's syntax. */
  void addNumber(int markIndex, String text, String number) {
    int dotIndex = number.indexOf('.');
    String integer = dotIndex < 0 ? number : number.substring(0, dotIndex);
    readings[markIndex].addText(integer.equals("-0") ? "0" : integer);
    hasOneFormat &= text.startsWith(integer) && !integer.equals("-0");
    if (hasOneFormat) {
      addFormat(text.substring(integer.length()));
    }
  }

  void addTime(int orderIndex, String text, TemporalText time) {
    ZoneOffset offset = Objects.requireNonNullElse(time.offset(), ZoneOffset.UTC);
    readings[orderIndex].addText(
        time.getDateTime().toEpochSecond(offset) + "." + time.getNanoOfSecond());
    if (!hasOneFormat) {
      return;
    }
    Matcher fraction = FRACTION.matcher(text);
    char[] pattern = (fraction.find() ? removeFraction(text, fraction) : text).toCharArray();
    for (int index = 0; index < pattern.length; index++) {
      pattern[index] = Character.isDigit(pattern[index]) ? '0' : pattern[index];
    }
    addFormat(new String(pattern) + offset);
  }

  /** Two fractions of one value differ by as many trailing zeros as their lengths do. */
  private String removeFraction(String text, Matcher fraction) {
    int length = fraction.group().length() - 1;
    fractionLengthDivisor =
        BigInteger.valueOf(fractionLengthDivisor).gcd(BigInteger.valueOf(length)).intValue();
    maxTrailingZeroCount = Math.max(maxTrailingZeroCount, fraction.group(1).length());
    return text.substring(0, fraction.start()) + text.substring(fraction.end());
  }

  private void addFormat(String next) {
    hasOneFormat = format == null || format.equals(next);
    format = next;
  }

  /**
   * Returns whether distinct texts can be one value under the decimal mark or date order of that
   * index.
   */
  boolean canMergeTexts(int index) {
    return (texts.hasOverflowed || readings[index].hasOverflowed)
        ? !hasOneFormat || maxTrailingZeroCount >= Math.max(1, fractionLengthDivisor)
        : readings[index].countDistinct() < texts.countDistinct();
  }
}
