package io.foldlake.sql;

import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** Fetches the rows of one cursor from the node, and copies them into DuckDB's data chunks. */
final class ChunkReader implements AutoCloseable {
  private final Execution execution;
  private final ProcessMessage.ReadRows request;
  private final int columnCount;
  private final NativeBuffer chunks = new NativeBuffer();
  private long offset;
  private boolean isLast;

  ChunkReader(Execution execution, ProcessMessage.ReadRows request, int columnCount) {
    this.execution = execution;
    this.request = request;
    this.columnCount = columnCount;
    isLast = execution.isSchemaOnly();
  }

  Execution getExecution() {
    return execution;
  }

  /** Fills a data chunk, or leaves it empty at the end of the scan. */
  void writeChunk(long chunk) {
    while (offset == chunks.getSizeBytes()) {
      if (isLast) {
        return;
      }
      offset = 0;
      isLast = execution.callNode(request, ProcessMessage.Rows.class, chunks).isLast();
    }
    int rowCount = (int) readLong();
    if (rowCount > DuckDb.getLong("data_chunk_get_capacity", chunk)) {
      throw new IllegalStateException("row_count=" + rowCount + " exceeds the capacity of a chunk");
    }
    for (int index = 0; index < columnCount; index++) {
      writeVector(DuckDb.getLong("data_chunk_get_vector", chunk, index), rowCount);
    }
  }

  private void writeVector(long vector, int rowCount) {
    long valuesBytes = readLong();
    long validityBytes = readLong();
    long contentBytes = readLong();
    DuckDb.callFunction("vector_set_size", vector, rowCount);
    // A vector of structs has no values of its own.
    long values = valuesBytes == 0 ? 0 : DuckDb.getLong("vector_get_data_mutable", vector);
    copyBytes(values, valuesBytes);
    if (validityBytes > 0) {
      copyBytes(DuckDb.getLong("vector_flat_get_validity_mutable", vector), validityBytes);
    }
    if (contentBytes > 0) {
      long content =
          DuckDb.getLong(
              "arena_allocate", DuckDb.getLong("vector_get_arena", vector), contentBytes);
      copyBytes(content, contentBytes);
      relocateStrings(values, rowCount, content);
    }
    if (execution.refusesNul()) {
      NulGuard.checkVector(vector, values, rowCount);
    }
    for (int index = 0; index < -contentBytes; index++) {
      writeVector(DuckDb.getLong("vector_get_child", vector, index), (int) readLong());
    }
  }

  private static void relocateStrings(long values, int rowCount, long content) {
    for (int row = 0; row < rowCount; row++) {
      long address = values + (long) row * ChunkEncoder.STRING_BYTES;
      long pointerMask =
          ((long) ChunkEncoder.MAX_INLINE_BYTES - MEMORY.get(JAVA_INT_UNALIGNED, address)) >> 63;
      long pointer = address + Long.BYTES;
      MEMORY.set(
          JAVA_LONG_UNALIGNED,
          pointer,
          MEMORY.get(JAVA_LONG_UNALIGNED, pointer) + (content & pointerMask));
    }
  }

  private long readLong() {
    offset += Long.BYTES;
    return MEMORY.get(JAVA_LONG_UNALIGNED, chunks.getAddress() + offset - Long.BYTES);
  }

  private void copyBytes(long target, long byteCount) {
    MemorySegment.copy(MEMORY, chunks.getAddress() + offset, MEMORY, target, byteCount);
    offset += byteCount;
  }

  @Override
  public void close() {
    chunks.close();
    if (!isLast) {
      execution.closeCursor(request.scanId(), request.cursorIndex());
    }
  }
}
