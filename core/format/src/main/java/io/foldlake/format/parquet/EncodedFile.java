package io.foldlake.format.parquet;

import java.nio.ByteBuffer;
import java.util.List;

/** The bytes of a data file, which must not be modified: an open file can share them. */
public record EncodedFile(List<ByteBuffer> content, int sizeBytes, int rowCount) {}
