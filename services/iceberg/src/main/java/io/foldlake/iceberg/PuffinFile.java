package io.foldlake.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.roaringbitmap.RoaringBitmap;

/** A Puffin file with the deletion vector of one data file. Equal row sets give equal bytes. */
record PuffinFile(byte[] content, long blobOffset, long blobBytes, long maskedRowCount) {
  private static final int VECTOR_MAGIC = 0xD1D33964;
  private static final long INHERITED = -1;

  /** Takes ownership of {@code maskedRows}. */
  static PuffinFile encodeFile(String dataFileUri, RoaringBitmap maskedRows) {
    var output = new InMemoryOutputFile();
    long rowCount = maskedRows.getLongCardinality();
    BlobMetadata blob;
    try (PuffinWriter writer = Puffin.write(output).createdBy("Foldlake").build()) {
      blob =
          writer.write(
              new Blob(
                  StandardBlobTypes.DV_V1,
                  List.of(MetadataColumns.ROW_POSITION.fieldId()),
                  INHERITED,
                  INHERITED,
                  encodeVector(maskedRows),
                  null,
                  new TreeMap<>(
                      Map.of(
                          "referenced-data-file",
                          dataFileUri,
                          "cardinality",
                          Long.toString(rowCount)))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new PuffinFile(output.toByteArray(), blob.offset(), blob.length(), rowCount);
  }

  /** Frames the bitmap here, because Iceberg's public writer takes one position per call. */
  private static ByteBuffer encodeVector(RoaringBitmap rows) {
    // Where two encodings of a container have the same size, runOptimize keeps the one it finds.
    rows.removeRunCompression();
    rows.runOptimize();
    int checkedBytes = Integer.BYTES + Long.BYTES + Integer.BYTES + rows.serializedSizeInBytes();
    ByteBuffer blob = ByteBuffer.allocate(checkedBytes + 2 * Integer.BYTES);
    blob.putInt(checkedBytes).putInt(VECTOR_MAGIC);
    // One bitmap, for the positions whose upper 32 bits are 0.
    blob.order(ByteOrder.LITTLE_ENDIAN).putLong(1).putInt(0);
    rows.serialize(blob);
    var checksum = new CRC32();
    checksum.update(blob.array(), Integer.BYTES, checkedBytes);
    return blob.order(ByteOrder.BIG_ENDIAN).putInt((int) checksum.getValue()).flip();
  }
}
