package io.foldlake.format;

/**
 * Gives each distinct string of a column a number. A scan can then return numbers, and translate a
 * file's dictionary once in place of decoding and hashing every row.
 */
public interface StringNumbering {
  /** Returns the number of each value, and keeps the nulls. */
  LongColumn numberValues(BytesColumn values);
}
