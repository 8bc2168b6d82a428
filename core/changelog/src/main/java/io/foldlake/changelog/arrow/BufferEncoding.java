package io.foldlake.changelog.arrow;

/** The forms that the buffers of a record batch can have. */
public enum BufferEncoding {
  /** No body compression. */
  PLAIN,

  /** Arrow's body compression, which every Arrow library reads. */
  ZSTD,

  /** As {@link #ZSTD}, but any buffer can be packed; see docs/formats/packed-buffers.md. */
  PACKED
}
