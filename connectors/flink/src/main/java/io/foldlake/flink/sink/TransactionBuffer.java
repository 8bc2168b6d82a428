package io.foldlake.flink.sink;

import io.foldlake.flink.rows.BatchBuilder;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.jspecify.annotations.Nullable;

/** Writes the rows of the open transaction to a file, and holds at most one batch in memory. */
final class TransactionBuffer implements AutoCloseable {
  /** Below the size at which the client would split a batch by copying it. */
  private static final int BATCH_BYTES = 3 << 20;

  private record OpenFile(Path path, FileChannel channel, ArrowStreamWriter writer) {}

  private final BatchBuilder builder;
  private final Path directory;
  private @Nullable OpenFile file;
  private boolean endsWithRetraction;

  TransactionBuffer(BatchBuilder builder, Path directory) {
    this.builder = builder;
    this.directory = directory;
  }

  void appendRow(RowData row) throws IOException {
    // An upsert that directly follows its retraction shares its commit, so readers see an update.
    boolean isRetraction = RowDataUtil.isRetractMsg(row);
    if (builder.getByteCount() >= BATCH_BYTES && (isRetraction || !endsWithRetraction)) {
      flushBatch();
    }
    builder.appendRow(row);
    endsWithRetraction = isRetraction;
  }

  /** Returns the file of the rows since the last call, or null if there were none. */
  @Nullable Path finishFile() throws IOException {
    flushBatch();
    OpenFile finished = file;
    if (finished == null) {
      return null;
    }
    file = null;
    finished.writer().close();
    return finished.path();
  }

  private void flushBatch() throws IOException {
    if (builder.getRowCount() == 0) {
      return;
    }
    var batch = builder.getBatch();
    if (file == null) {
      Path path = Files.createTempFile(directory, "rows", ".arrows");
      FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE);
      file = new OpenFile(path, channel, new ArrowStreamWriter(batch, null, channel));
    }
    file.writer().writeBatch();
    builder.clearRows();
  }

  @Override
  public void close() throws IOException {
    try (builder) {
      if (file != null) {
        file.channel().close();
      }
    }
  }
}
