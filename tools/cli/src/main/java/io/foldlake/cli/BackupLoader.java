package io.foldlake.cli;

import com.github.luben.zstd.ZstdInputStream;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Creates a table from a backup. Each part has its own writer id and each batch its own sequence,
 * so a repeated load continues an interrupted one.
 */
final class BackupLoader {
  private interface PartTask {
    void processPart(int partIndex) throws IOException;
  }

  private final FoldlakeClient client;
  private final Path directory;
  private final BackupManifest manifest;
  private final LongConsumer rowCountListener;

  /** Several threads tell {@code rowCountListener} the size of each batch. */
  BackupLoader(
      FoldlakeClient client,
      Path directory,
      BackupManifest manifest,
      LongConsumer rowCountListener) {
    this.client = client;
    this.directory = directory;
    this.manifest = manifest;
    this.rowCountListener = rowCountListener;
  }

  /** Returns the snapshot that has the backup's rows and its tag. */
  long loadBackup(String tableName) throws IOException {
    processParts(this::verifyPart);
    Schema schema;
    try (ArrowStreamReader reader = openPart(0)) {
      schema = new Schema(reader.getVectorSchemaRoot().getSchema().getFields());
    }
    Table table = openTarget(tableName, schema);
    List<String> columns = schema.getFields().stream().map(Field::getName).toList();
    var expected = new RowDigest(columns);
    processParts(partIndex -> loadPart(table, partIndex, expected));
    var actual = new RowDigest(columns);
    try (TableScanner scanner = table.openScanner(ScanRequest.ALL_ROWS)) {
      scanner.readBatchesInParallel(actual::addBatch);
      if (!actual.matchesDigest(expected)) {
        throw new CommandFailure(
            "table=%s has %s, but the backup has %s; another writer has changed the table"
                .formatted(tableName, actual, expected));
      }
      if (table.listTags().stream().noneMatch(tag -> tag.tag().equals(manifest.tag()))) {
        table.createTag(manifest.tag(), scanner.getSnapshotId());
      }
      return scanner.getSnapshotId();
    }
  }

  private void processParts(PartTask task) {
    ConcurrentTasks.runTasks(
        BackupWriter.THREAD_COUNT,
        IntStream.range(0, manifest.parts().size())
            .<Callable<Boolean>>mapToObj(partIndex ->
                () -> {
                  task.processPart(partIndex);
                  return true;
                })
            .toList());
  }

  private void verifyPart(int partIndex) throws IOException {
    Path path = BackupManifest.getPartPath(directory, partIndex);
    String expected = manifest.parts().get(partIndex).sha256();
    if (!Files.exists(path) || !BackupWriter.computeChecksum(path).equals(expected)) {
      throw FoldlakeException.invalidArgument(
          "file=%s is missing or does not have sha256=%s; nothing was restored", path, expected);
    }
  }

  private ArrowStreamReader openPart(int partIndex) throws IOException {
    return new ArrowStreamReader(
        new ZstdInputStream(Files.newInputStream(BackupManifest.getPartPath(directory, partIndex))),
        client.getAllocator());
  }

  private String getWriterId(int partIndex) {
    return "backup-" + manifest.backupId() + "-" + partIndex;
  }

  private Table openTarget(String tableName, Schema schema) {
    try {
      return client.createTable(
          tableName, schema, manifest.primaryKey(), manifest.bucketCount(), manifest.options());
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.TABLE_EXISTS) {
        throw e;
      }
      Table table = client.openTable(tableName);
      if (IntStream.range(0, manifest.parts().size())
          .allMatch(partIndex -> table.describeWriter(getWriterId(partIndex)).sequence() == 0)) {
        throw new FoldlakeException(
            ErrorCode.TABLE_EXISTS,
            "table=%s exists and has no rows of this backup; drop it, or choose another --table"
                .formatted(tableName));
      }
      return table;
    }
  }

  private void loadPart(Table table, int partIndex, RowDigest digest) throws IOException {
    long committedSequence = table.describeWriter(getWriterId(partIndex)).sequence();
    try (ArrowStreamReader reader = openPart(partIndex);
        TableWriter writer = table.openWriter(getWriterId(partIndex), committedSequence + 1)) {
      VectorSchemaRoot rows = reader.getVectorSchemaRoot();
      for (long sequence = 1; reader.loadNextBatch(); sequence++) {
        digest.addBatch(rows);
        if (sequence > committedSequence) {
          var _ = writer.commitRowsAsync(rows);
        }
        rowCountListener.accept(rows.getRowCount());
      }
    }
  }
}
