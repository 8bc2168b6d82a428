package io.foldlake.flink.sink;

import com.google.common.io.ByteStreams;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/**
 * The rows that one subtask received between two checkpoints, in a local file.
 *
 * @param checkpointId the checkpoint whose completion allows the commits
 * @param schemaSnapshotId the snapshot whose column names the rows have
 * @param file an Arrow IPC stream, each batch of which becomes one commit
 */
record Transaction(String runId, long checkpointId, long schemaSnapshotId, Path file) {
  CommitPosition getPosition(int batchIndex) {
    return new CommitPosition(runId, checkpointId, batchIndex);
  }

  boolean containsPosition(CommitPosition position) {
    return position.runId().equals(runId) && position.checkpointId() == checkpointId;
  }

  /** Returns the number of batches. */
  int readBatches(BufferAllocator allocator, ObjIntConsumer<VectorSchemaRoot> handler)
      throws IOException {
    int batchCount = 0;
    try (ArrowStreamReader reader = new ArrowStreamReader(FileChannel.open(file), allocator)) {
      while (reader.loadNextBatch()) {
        handler.accept(reader.getVectorSchemaRoot(), batchCount++);
      }
    }
    return batchCount;
  }

  void writeTransaction(DataOutputStream output) throws IOException {
    output.writeUTF(runId);
    output.writeLong(checkpointId);
    output.writeLong(schemaSnapshotId);
    output.writeLong(Files.size(file));
    Files.copy(file, output);
  }

  static Transaction readTransaction(DataInputStream input, Path directory) throws IOException {
    Transaction transaction =
        new Transaction(
            input.readUTF(),
            input.readLong(),
            input.readLong(),
            Files.createTempFile(directory, "restored", ".arrows"));
    long expectedBytes = input.readLong();
    try (OutputStream file = Files.newOutputStream(transaction.file)) {
      long copiedBytes = ByteStreams.limit(input, expectedBytes).transferTo(file);
      if (copiedBytes != expectedBytes) {
        throw new IOException(
            "The sink's state ends after byte_count=%d of byte_count=%d"
                .formatted(copiedBytes, expectedBytes));
      }
    }
    return transaction;
  }
}
