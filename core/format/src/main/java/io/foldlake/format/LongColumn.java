package io.foldlake.format;

import org.jspecify.annotations.Nullable;

/**
 * Values of at most 64 bits: integers, dates, timestamps and unscaled decimals sign-extended,
 * booleans as 0 or 1, floats as their sign-extended raw bits and doubles as their raw bits. A null
 * has the value 0.
 */
public record LongColumn(int rowCount, long[] values, long @Nullable [] validity)
    implements Column {
  @Override
  public long getSizeBytes() {
    return (long) rowCount * Long.BYTES;
  }
}
