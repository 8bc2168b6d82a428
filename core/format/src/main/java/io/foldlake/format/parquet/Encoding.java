package io.foldlake.format.parquet;

/** The Parquet value encodings in use, each in a restricted form that is readable by position. */
enum Encoding {
  PLAIN(0),
  /** DELTA_BINARY_PACKED, with one block and one bit width per page. */
  DELTA(5),
  /** DELTA_LENGTH_BYTE_ARRAY, with lengths encoded as in {@link #DELTA}. */
  DELTA_LENGTH(6),
  /** RLE_DICTIONARY, with one run per page. A dictionary of numbers holds consecutive integers. */
  DICTIONARY(8);

  /** The Parquet id of the encoding of definition levels. */
  static final int RLE_ID = 3;

  final int parquetId;

  Encoding(int parquetId) {
    this.parquetId = parquetId;
  }

  static Encoding findEncoding(int parquetId) {
    for (Encoding encoding : values()) {
      if (encoding.parquetId == parquetId) {
        return encoding;
      }
    }
    throw new IllegalArgumentException("unknown encoding=" + parquetId);
  }
}
