package io.foldlake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class PuffinFileTest {
  private static final String DATA_URI = "s3://foldlake/data.parquet";

  @Test
  void icebergReadsEveryKindOfContainer() {
    RoaringBitmap rows = RoaringBitmap.bitmapOfRange(1 << 20, 1_200_000);
    var random = new Random(1);
    random.ints(30_000, 0, 1 << 16).forEach(rows::add);
    random.ints(500, 0, 1 << 27).forEach(rows::add);

    PuffinFile file = PuffinFile.encodeFile(DATA_URI, rows.clone());

    DeleteFile entry =
        FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
            .ofPositionDeletes()
            .withFormat(FileFormat.PUFFIN)
            .withPath("s3://foldlake/data.puffin")
            .withFileSizeInBytes(file.content().length)
            .withReferencedDataFile(DATA_URI)
            .withContentOffset(file.blobOffset())
            .withContentSizeInBytes(file.blobBytes())
            .withRecordCount(file.maskedRowCount())
            .build();
    byte[] blob =
        Arrays.copyOfRange(
            file.content(), (int) file.blobOffset(), (int) (file.blobOffset() + file.blobBytes()));
    var decodedRows = new RoaringBitmap();
    PositionDeleteIndex.deserialize(blob, entry).forEach(row -> decodedRows.add((int) row));
    assertThat(decodedRows.toArray()).isEqualTo(rows.toArray());
  }

  @Test
  void contentDependsOnlyOnTheRows() {
    for (int rowCount = 1; rowCount < 20; rowCount++) {
      RoaringBitmap fromRange = RoaringBitmap.bitmapOfRange(0, 100);
      fromRange.remove(rowCount, 100L);
      RoaringBitmap fromValues = RoaringBitmap.bitmapOf(IntStream.range(0, rowCount).toArray());

      assertThat(PuffinFile.encodeFile(DATA_URI, fromRange).content())
          .isEqualTo(PuffinFile.encodeFile(DATA_URI, fromValues).content());
    }
  }
}
