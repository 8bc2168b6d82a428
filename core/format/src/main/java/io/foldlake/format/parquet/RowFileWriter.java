package io.foldlake.format.parquet;

import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.LongColumn;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies a data file into the blocks of a {@link RowFile}, a stripe of rows at a time. */
final class RowFileWriter {
  private static final int MAX_STRIPE_ROW_COUNT = 8192;
  private static final int STRIPE_BYTES = 1 << 20;
  private static final int WRITE_BYTES = 192 << 10;

  private final BlockStore store;
  private final TableSchema keySchema;
  private final int fileId;
  private final ByteWriter output = new ByteWriter(WRITE_BYTES + (64 << 10));
  private final IntStream.Builder firstRows = IntStream.builder();
  private final IntStream.Builder firstPages = IntStream.builder();
  private final List<byte[]> firstKeys = new ArrayList<>();
  private boolean hasKeyEncodings;
  private int pageCount;

  /**
   * One column of a stripe.
   *
   * @param values numbers, dictionary codes or lengths; a null has {@code base}
   * @param validity 1 for each row that has a value, or null if all have one
   */
  private record StripeColumn(
      long[] values,
      long base,
      int bitWidth,
      long @Nullable [] validity,
      @Nullable BytesColumn bytes) {}

  RowFileWriter(BlockStore store, int fileId) {
    this.store = store;
    keySchema = store.keyIndex.keySchema;
    this.fileId = fileId;
  }

  RowFile.Index writeRows(Disk.OutputFile file) throws IOException {
    int rowCount = store.directory.rowCount();
    RowReader rowReader = createReader(Projection.selectStoredValues(store));
    RowReader keyReader = createReader(new Projection(store, keySchema.columns()));
    long meanRowBytes = Math.max(1, store.directory.decodedSizeBytes() / rowCount);
    int stripeRowCount = Math.clamp(STRIPE_BYTES / meanRowBytes, 1, MAX_STRIPE_ROW_COUNT);
    for (int from = 0; from < rowCount; from += stripeRowCount) {
      int to = Math.min(rowCount, from + stripeRowCount);
      writeStripe(
          from,
          rowReader.readRows(from, to).columns().stream()
              .map(RowFileWriter::prepareColumn)
              .toList(),
          KeyColumn.encodeKeys(keySchema, keyReader.readRows(from, to)),
          meanRowBytes,
          file);
    }
    flushOutput(file);
    KeyColumn keys =
        KeyColumn.wrapEncodings(
            (BytesColumn)
                ColumnValues.buildColumn(ColumnType.of(ColumnType.Kind.BINARY), firstKeys));
    return new RowFile.Index(
        firstRows.add(rowCount).build().toArray(),
        firstPages.add(pageCount).build().toArray(),
        hasKeyEncodings ? keys : new KeyColumn(keys.rowCount(), keys.prefixes(), null));
  }

  private RowReader createReader(Projection projection) {
    return new RowReader(
        store,
        projection,
        false,
        (reader, indexes) -> reader.planReadAhead(store.directory.rowCount(), indexes));
  }

  private static StripeColumn prepareColumn(Column column) {
    int rowCount = column.rowCount();
    BytesColumn bytes = column instanceof BytesColumn source ? source : null;
    long[] values = bytes == null ? ((LongColumn) column).values() : new long[rowCount];
    for (int row = 0; bytes != null && row < rowCount; row++) {
      values[row] = (long) bytes.offsets()[row + 1] - bytes.offsets()[row];
    }
    long[] validity = null;
    if (column.validity() != null) {
      validity = new long[rowCount];
      long someValue = 0;
      for (int row = 0; row < rowCount; row++) {
        validity[row] = Bitmaps.getBit(column.validity(), row);
        someValue = validity[row] == 0 ? someValue : values[row];
      }
      for (int row = 0; bytes == null && row < rowCount; row++) {
        values[row] = validity[row] == 0 ? someValue : values[row];
      }
    }
    ValueRange range = ValueRange.computeRange(values, 0, rowCount);
    int bitWidth = BitPacking.getBitWidth(range.max() - range.min());
    return bitWidth > BitPacking.MAX_BIT_WIDTH
        ? new StripeColumn(values, 0, Long.SIZE, validity, bytes)
        : new StripeColumn(values, range.min(), bitWidth, validity, bytes);
  }

  private void writeStripe(
      int firstRow,
      List<StripeColumn> columns,
      KeyColumn keys,
      long meanRowBytes,
      Disk.OutputFile file)
      throws IOException {
    long[] rowBits = new long[keys.rowCount()];
    long fixedBits = Byte.SIZE;
    // The validity and the values of a column each end with a partial byte.
    long overheadBytes = RowBlock.CHECKSUM_BYTES;
    for (StripeColumn column : columns) {
      fixedBits += column.bitWidth + (column.validity == null ? 0 : 1);
      overheadBytes += RowBlock.COLUMN_HEADER_BYTES + (column.validity == null ? 1 : 2);
      for (int row = 0; column.bytes != null && row < rowBits.length; row++) {
        rowBits[row] += Byte.SIZE * column.values[row];
      }
    }
    // Wide rows get blocks of several pages, in which headers and padding stay a small share.
    long blockBytes =
        RowBlock.PAGE_BYTES
            * Math.ceilDiv(Math.max(8 * overheadBytes, 4 * meanRowBytes), RowBlock.PAGE_BYTES);
    long[] hashes = keys.computeHashes();
    hasKeyEncodings = keys.encodings() != null;
    for (int from = 0, to; from < rowBits.length; from = to) {
      long freeBits = Byte.SIZE * (blockBytes - overheadBytes) - fixedBits - rowBits[from];
      for (to = from + 1; to < rowBits.length && freeBits >= fixedBits + rowBits[to]; to++) {
        freeBits -= fixedBits + rowBits[to];
      }
      firstRows.add(firstRow + from);
      firstPages.add(pageCount);
      firstKeys.add(keys.getKey(from));
      writeBlock(columns, hashes, from, to);
      if (output.getLength() >= WRITE_BYTES) {
        flushOutput(file);
      }
    }
  }

  private void writeBlock(List<StripeColumn> columns, long[] hashes, int from, int to) {
    int start = output.reserveBytes(RowBlock.CHECKSUM_BYTES + to - from);
    byte[] data = output.getData();
    for (int row = from; row < to; row++) {
      data[start + RowBlock.CHECKSUM_BYTES + row - from] = RowBlock.computeTag(hashes[row]);
    }
    for (StripeColumn column : columns) {
      writeColumn(column, from, to);
    }
    int paddingStart =
        output.reserveBytes(-(output.getLength() - start) & (RowBlock.PAGE_BYTES - 1));
    data = output.getData();
    Arrays.fill(data, paddingStart, output.getLength(), (byte) 0);
    int length = output.getLength() - start;
    Bytes.putInt(data, start, RowBlock.computeChecksum(data, start, length, fileId, pageCount));
    pageCount += length / RowBlock.PAGE_BYTES;
  }

  private void writeColumn(StripeColumn column, int from, int to) {
    BytesColumn bytes = column.bytes;
    int contentBytes = bytes == null ? 0 : bytes.offsets()[to] - bytes.offsets()[from];
    output.writeByte(column.bitWidth | (column.validity == null ? 0 : RowBlock.HAS_NULLS));
    output.writeFixed(column.base, Long.BYTES);
    output.writeInt(contentBytes);
    if (column.validity != null) {
      BitPacking.packValues(column.validity, from, to, 0, 1, to - from, output);
    }
    if (column.bitWidth == Long.SIZE) {
      int offset = output.reserveBytes((to - from) * Long.BYTES);
      byte[] data = output.getData();
      for (int row = from; row < to; row++) {
        Bytes.putLong(data, offset + (row - from) * Long.BYTES, column.values[row]);
      }
    } else {
      BitPacking.packValues(
          column.values, from, to, column.base, column.bitWidth, to - from, output);
    }
    if (bytes != null) {
      output.writeBytes(bytes.data(), bytes.offsets()[from], contentBytes);
    }
  }

  private void flushOutput(Disk.OutputFile file) throws IOException {
    file.write(ByteBuffer.wrap(output.getData(), 0, output.getLength()));
    output.clearContent();
  }
}
