package io.foldlake.iceberg;

import io.foldlake.runtime.Scheduler;
import io.foldlake.table.files.ParallelLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;

/**
 * Writes the manifest list of a snapshot and its two manifests, with the same bytes on every
 * gateway.
 */
final class Manifests {
  /** Compressed sizes could differ between versions of zlib. */
  private static final Map<String, String> AVRO_PROPERTIES =
      Map.of(TableProperties.AVRO_COMPRESSION, "uncompressed");

  private static final int SYNC_MARKER_BYTES = 16;

  /** The offset of the only row group of a data file. */
  private static final List<Long> SPLIT_OFFSETS = List.of(4L);

  /** Iceberg's writer of manifest lists is not public. */
  private static final Schema LIST_SCHEMA =
      new Schema(
          ManifestFile.PATH,
          ManifestFile.LENGTH,
          ManifestFile.SPEC_ID,
          ManifestFile.MANIFEST_CONTENT.asRequired(),
          ManifestFile.SEQUENCE_NUMBER.asRequired(),
          ManifestFile.MIN_SEQUENCE_NUMBER.asRequired(),
          ManifestFile.SNAPSHOT_ID,
          ManifestFile.ADDED_FILES_COUNT.asRequired(),
          ManifestFile.EXISTING_FILES_COUNT.asRequired(),
          ManifestFile.DELETED_FILES_COUNT.asRequired(),
          ManifestFile.ADDED_ROWS_COUNT.asRequired(),
          ManifestFile.EXISTING_ROWS_COUNT.asRequired(),
          ManifestFile.DELETED_ROWS_COUNT.asRequired(),
          ManifestFile.PARTITION_SUMMARIES,
          ManifestFile.KEY_METADATA,
          ManifestFile.FIRST_ROW_ID);

  private final ExportedSnapshot snapshot;
  private final SnapshotLocation location;
  private final PartitionSpec spec;
  private final Map<String, byte[]> contentByName = new TreeMap<>();
  private final List<ManifestFile> manifests = new ArrayList<>();

  private Manifests(ExportedSnapshot snapshot) {
    this.snapshot = snapshot;
    location = snapshot.location();
    spec = PartitionSpec.builderFor(SchemaMapping.convertSchema(snapshot.getSchema())).build();
  }

  /** Returns the content of each object by name. */
  static Map<String, byte[]> writeManifests(
      ExportedSnapshot snapshot,
      ToLongFunction<ExportedFile> fileSizes,
      Function<ExportedFile, PuffinFile> vectors,
      Scheduler scheduler) {
    var writer = new Manifests(snapshot);
    try {
      writer.writeDataManifest(fileSizes);
      writer.writeDeleteManifest(writer.describeVectors(vectors, scheduler));
      writer.writeManifestList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return writer.contentByName;
  }

  private void writeDataManifest(ToLongFunction<ExportedFile> fileSizes) throws IOException {
    List<DataFile> files =
        snapshot.getFiles().stream()
            .map(file ->
                DataFiles.builder(spec)
                    .withPath(location.getUri(file.getDataName()))
                    .withFormat(FileFormat.PARQUET)
                    .withFileSizeInBytes(fileSizes.applyAsLong(file))
                    .withRecordCount(file.rowCount())
                    .withSplitOffsets(SPLIT_OFFSETS)
                    .build())
            .toList();
    writeManifest(
        SnapshotLocation.DATA_MANIFEST,
        files,
        output ->
            ManifestFiles.write(
                MetadataJson.FORMAT_VERSION, spec, output, location.snapshotId(), AVRO_PROPERTIES));
  }

  private void writeDeleteManifest(List<DeleteFile> files) throws IOException {
    writeManifest(
        SnapshotLocation.DELETE_MANIFEST,
        files,
        output ->
            ManifestFiles.writeDeleteManifest(
                MetadataJson.FORMAT_VERSION,
                spec,
                EncryptedFiles.plainAsEncryptedOutput(output),
                location.snapshotId(),
                AVRO_PROPERTIES));
  }

  /** Builds every vector to learn its size, but keeps none, since they can exceed the heap. */
  private List<DeleteFile> describeVectors(
      Function<ExportedFile, PuffinFile> vectors, Scheduler scheduler) {
    List<ExportedFile> files = snapshot.getFiles();
    DeleteFile[] entries = new DeleteFile[files.size()];
    ParallelLoop.runIterations(
        scheduler,
        files.size(),
        index -> {
          ExportedFile file = files.get(index);
          PuffinFile vector = vectors.apply(file);
          entries[index] =
              FileMetadata.deleteFileBuilder(spec)
                  .ofPositionDeletes()
                  .withFormat(FileFormat.PUFFIN)
                  .withPath(location.getUri(file.getVectorName()))
                  .withFileSizeInBytes(vector.content().length)
                  .withReferencedDataFile(location.getUri(file.getDataName()))
                  .withContentOffset(vector.blobOffset())
                  .withContentSizeInBytes(vector.blobBytes())
                  .withMetrics(describeVector(location.getUri(file.getDataName()), vector))
                  .build();
        });
    long maskedRowCount = Arrays.stream(entries).mapToLong(DeleteFile::recordCount).sum();
    if (maskedRowCount != snapshot.countMaskedRows()) {
      throw new IllegalStateException(
          "the vectors of %s have maskedRowCount=%d; its live row counts imply %d"
              .formatted(location, maskedRowCount, snapshot.countMaskedRows()));
    }
    return Arrays.stream(entries).filter(entry -> entry.recordCount() > 0).toList();
  }

  /** Without bounds on the data file's path, PyIceberg pairs every vector with every data file. */
  private static Metrics describeVector(String dataFileUri, PuffinFile vector) {
    Map<Integer, ByteBuffer> bounds =
        Map.of(
            MetadataColumns.DELETE_FILE_PATH.fieldId(),
            ByteBuffer.wrap(dataFileUri.getBytes(StandardCharsets.UTF_8)));
    return new Metrics(vector.maskedRowCount(), null, null, null, null, bounds, bounds);
  }

  private <F extends ContentFile<F>> void writeManifest(
      String name, List<F> files, Function<InMemoryOutputFile, ManifestWriter<F>> writerFactory)
      throws IOException {
    if (files.isEmpty()) {
      return;
    }
    var output = new InMemoryOutputFile(location.getUri(name));
    ManifestWriter<F> writer = writerFactory.apply(output);
    try (writer) {
      writer.addAll(files);
    }
    manifests.add(writer.toManifestFile());
    contentByName.put(name, replaceSyncMarkers(output));
  }

  private void writeManifestList() throws IOException {
    var output = new InMemoryOutputFile(location.getUri(SnapshotLocation.MANIFEST_LIST));
    long snapshotId = location.snapshotId();
    try (FileAppender<GenericRecord> writer =
        InternalData.write(FileFormat.AVRO, output)
            .schema(LIST_SCHEMA)
            .named("manifest_file")
            .meta("format-version", Integer.toString(MetadataJson.FORMAT_VERSION))
            .meta("snapshot-id", Long.toString(snapshotId))
            .meta("sequence-number", Long.toString(snapshotId))
            .meta("first-row-id", "0")
            .set(AVRO_PROPERTIES)
            .build()) {
      for (ManifestFile manifest : manifests) {
        GenericRecord entry = GenericRecord.create(LIST_SCHEMA);
        entry.setField(ManifestFile.PATH.name(), manifest.path());
        entry.setField(ManifestFile.LENGTH.name(), manifest.length());
        entry.setField(ManifestFile.SPEC_ID.name(), spec.specId());
        entry.setField(ManifestFile.MANIFEST_CONTENT.name(), manifest.content().id());
        entry.setField(ManifestFile.SEQUENCE_NUMBER.name(), snapshotId);
        entry.setField(ManifestFile.MIN_SEQUENCE_NUMBER.name(), snapshotId);
        entry.setField(ManifestFile.SNAPSHOT_ID.name(), snapshotId);
        entry.setField(ManifestFile.ADDED_FILES_COUNT.name(), manifest.addedFilesCount());
        entry.setField(ManifestFile.EXISTING_FILES_COUNT.name(), 0);
        entry.setField(ManifestFile.DELETED_FILES_COUNT.name(), 0);
        entry.setField(ManifestFile.ADDED_ROWS_COUNT.name(), manifest.addedRowsCount());
        entry.setField(ManifestFile.EXISTING_ROWS_COUNT.name(), 0L);
        entry.setField(ManifestFile.DELETED_ROWS_COUNT.name(), 0L);
        entry.setField(ManifestFile.PARTITION_SUMMARIES.name(), List.of());
        if (manifest.content() == ManifestContent.DATA) {
          entry.setField(ManifestFile.FIRST_ROW_ID.name(), 0L);
        }
        writer.add(entry);
      }
    }
    contentByName.put(SnapshotLocation.MANIFEST_LIST, replaceSyncMarkers(output));
  }

  /**
   * Avro ends the header and each block with a random marker. Replaces it with a hash of the
   * location.
   */
  private static byte[] replaceSyncMarkers(InMemoryOutputFile output) {
    byte[] content = output.toByteArray();
    byte[] randomMarker =
        Arrays.copyOfRange(content, content.length - SYNC_MARKER_BYTES, content.length);
    UUID marker = UUID.nameUUIDFromBytes(output.location().getBytes(StandardCharsets.UTF_8));
    for (int offset = 0; offset + SYNC_MARKER_BYTES <= content.length; offset++) {
      if (Arrays.equals(
          content, offset, offset + SYNC_MARKER_BYTES, randomMarker, 0, SYNC_MARKER_BYTES)) {
        ByteBuffer.wrap(content, offset, SYNC_MARKER_BYTES)
            .putLong(marker.getMostSignificantBits())
            .putLong(marker.getLeastSignificantBits());
      }
    }
    return content;
  }
}
