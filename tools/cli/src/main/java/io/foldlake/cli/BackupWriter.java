package io.foldlake.cli;

import com.github.luben.zstd.ZstdOutputStream;
import io.foldlake.cli.BackupManifest.PartKind;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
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
    TableDescription description = table.describeTableAt(snapshotId);
    var manifest =
        new BackupManifest(
            BackupManifest.FORMAT_VERSION,
            UUID.randomUUID().toString(),
            table.getName(),
            tag,
            snapshotId,
            description.primaryKey(),
            description.currentBucketCount(),
            description.options(),
            listAddedColumns(description),
            writeParts(PartKind.ROWS, snapshotId, description),
            description.options().containsKey("version_column")
                ? writeParts(PartKind.DELETED_KEYS, snapshotId, description)
                : List.of(),
            writeWriters(snapshotId));
    manifest.writeManifest(directory);
    return manifest;
  }

  private List<BackupManifest.AddedColumn> listAddedColumns(TableDescription description) {
    Set<Integer> initialFieldIds =
        table.describeTable(0).columns().stream()
            .map(TableDescription.ColumnDescription::fieldId)
            .collect(Collectors.toSet());
    return description.columns().stream()
        .filter(column -> !initialFieldIds.contains(column.fieldId()))
        .map(column -> new BackupManifest.AddedColumn(column.name(), column.type()))
        .toList();
  }

  private List<BackupManifest.Part> writeParts(
      PartKind kind, long snapshotId, TableDescription description) {
    int partCount = Math.min(description.bucketCount(), MAX_PART_COUNT);
    List<Callable<BackupManifest.Part>> tasks =
        IntStream.range(0, partCount)
            .<Callable<BackupManifest.Part>>mapToObj(partIndex ->
                () ->
                    writePart(
                        kind,
                        partIndex,
                        ScanRequest.ALL_ROWS
                            .withSnapshot(table.createPosition(snapshotId))
                            .withParallelism(1)
                            .withBuckets(
                                IntStream.iterate(
                                        partIndex,
                                        bucket -> bucket < description.bucketCount(),
                                        bucket -> bucket + partCount)
                                    .boxed()
                                    .toList())))
            .toList();
    return ConcurrentTasks.runRepeatableTasks(THREAD_COUNT, tasks);
  }

  /** Writes each page of writers as one line. */
  private BackupManifest.Part writeWriters(long snapshotId) throws IOException {
    Path path = BackupManifest.getWritersPath(directory);
    var writerCount = new AtomicLong();
    try (Writer output = Files.newBufferedWriter(path)) {
      table.visitWriters(
          table.createPosition(snapshotId),
          page -> {
            try {
              output.write(Printer.MAPPER.writeValueAsString(page) + "\n");
              writerCount.addAndGet(page.size());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
    BackupManifest.syncFile(path);
    return new BackupManifest.Part(writerCount.get(), computeChecksum(path));
  }

  private BackupManifest.Part writePart(PartKind kind, int partIndex, ScanRequest request)
      throws IOException {
    Path path = kind.getPath(directory, partIndex);
    long rowCount = 0;
    try (TableScanner scanner =
            kind == PartKind.ROWS
                ? table.openScanner(request)
                : table.openDeletedKeyScanner(request);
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
        rowCountListener.accept(kind == PartKind.ROWS ? batch.getRowCount() : 0);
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
