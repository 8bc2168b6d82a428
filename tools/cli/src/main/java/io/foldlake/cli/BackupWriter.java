package io.foldlake.cli;

import com.github.luben.zstd.ZstdOutputStream;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Copies a tagged snapshot into a directory. The tag keeps it readable for as long as that takes.
 */
final class BackupWriter {
  static final int THREAD_COUNT = 8;
  private static final int MAX_PART_COUNT = 32;
  private static final int ZSTD_LEVEL = 1;

  private final Table table;
  private final BufferAllocator allocator;
  private final Path directory;
  private final LongConsumer rowCountListener;

  /** Several threads tell {@code rowCountListener} the size of each batch. */
  BackupWriter(
      Table table, BufferAllocator allocator, Path directory, LongConsumer rowCountListener) {
    this.table = table;
    this.allocator = allocator;
    this.directory = directory;
    this.rowCountListener = rowCountListener;
  }

  BackupManifest writeBackup(String tag, long snapshotId) throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      if (entries.findAny().isPresent()) {
        throw FoldlakeException.invalidArgument("directory=%s is not empty", directory);
      }
    }
    TableDescription description = table.describeTable(snapshotId);
    int partCount = Math.min(description.bucketCount(), MAX_PART_COUNT);
    List<Callable<BackupManifest.Part>> tasks =
        IntStream.range(0, partCount)
            .<Callable<BackupManifest.Part>>mapToObj(partIndex ->
                () ->
                    writePart(
                        partIndex,
                        ScanRequest.ALL_ROWS
                            .withSnapshotId(snapshotId)
                            .withParallelism(1)
                            .withBuckets(
                                IntStream.iterate(
                                        partIndex,
                                        bucket -> bucket < description.bucketCount(),
                                        bucket -> bucket + partCount)
                                    .boxed()
                                    .toList())))
            .toList();
    var manifest =
        new BackupManifest(
            BackupManifest.FORMAT_VERSION,
            UUID.randomUUID().toString(),
            table.getName(),
            tag,
            snapshotId,
            description.primaryKey(),
            description.bucketCount(),
            description.options(),
            ConcurrentTasks.runTasks(THREAD_COUNT, tasks));
    manifest.writeManifest(directory);
    return manifest;
  }

  private BackupManifest.Part writePart(int partIndex, ScanRequest request) throws IOException {
    Path path = BackupManifest.getPartPath(directory, partIndex);
    long rowCount = 0;
    try (TableScanner scanner = table.openScanner(request);
        VectorSchemaRoot rows = VectorSchemaRoot.create(scanner.getSchema(), allocator);
        var writer =
            new ArrowStreamWriter(
                rows, null, new ZstdOutputStream(Files.newOutputStream(path), ZSTD_LEVEL))) {
      for (VectorSchemaRoot batch = scanner.readBatch();
          batch != null;
          batch = scanner.readBatch()) {
        try (ArrowRecordBatch buffers = new VectorUnloader(batch).getRecordBatch()) {
          new VectorLoader(rows).load(buffers);
        }
        writer.writeBatch();
        rowCount += batch.getRowCount();
        rowCountListener.accept(batch.getRowCount());
      }
      writer.end();
    }
    BackupManifest.syncFile(path);
    return new BackupManifest.Part(rowCount, computeChecksum(path));
  }

  static String computeChecksum(Path path) throws IOException {
    return new DigestUtils("SHA-256").digestAsHex(path);
  }
}
