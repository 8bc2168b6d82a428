package io.foldlake.changelog.zstd;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
import com.github.luben.zstd.Zstd;

/** Decompresses with the reference implementation. */
class ValueCompressorTest {
  private static final int TARGET_START = 5;

  private final Random random = new Random(1);
  private final ValueCompressor compressor = new ValueCompressor();

  @Test
  void compressesNumbersOfEveryDistribution() {
    int compressedCount = 0;
    for (int round = 0; round < 1500; round++) {
      int valueBytes = 4 << random.nextInt(3);
      byte[] content = generateNumbers(valueBytes, 2 + random.nextInt(1 << random.nextInt(16)));
      int from = random.nextInt(9);
      byte[] source = new byte[from + content.length + Bytes.PADDING_BYTES];
      random.nextBytes(source);
      System.arraycopy(content, 0, source, from, content.length);
      byte[] target = allocateTarget(content);
      int end =
          compressor.compressNumbers(
              source, from, from + content.length, valueBytes, target, TARGET_START);
      compressedCount += checkFrame(content, target, end);
    }
    assertThat(compressedCount).isGreaterThan(700);
  }

  @Test
  void compressesStringsOfEveryDistribution() {
    int compressedCount = 0;
    for (int round = 0; round < 1000; round++) {
      BytesColumn column = generateStrings(1 + random.nextInt(1 << random.nextInt(16)));
      byte[] content = Arrays.copyOf(column.data(), column.offsets()[column.rowCount()]);
      byte[] target = allocateTarget(content);
      compressedCount +=
          checkFrame(content, target, compressor.compressStrings(column, target, TARGET_START));
    }
    assertThat(compressedCount).isGreaterThan(200);
  }

  @Test
  void leavesRepeatedWideNumbersToTheGeneralCompressor() {
    long[] distinctValues = random.longs(10).toArray();
    byte[] source = Bytes.allocatePadded(8000);
    for (int offset = 0; offset < 8000; offset += Long.BYTES) {
      Bytes.putLong(source, offset, distinctValues[random.nextInt(distinctValues.length)]);
    }
    assertThat(compressor.compressNumbers(source, 0, 8000, 8, allocateTarget(source), 0))
        .isEqualTo(ValueCompressor.UNSUITABLE);
  }

  private static byte[] allocateTarget(byte[] content) {
    byte[] target = new byte[content.length + ValueCompressor.MAX_OVERHEAD_BYTES];
    Arrays.fill(target, (byte) -1);
    return target;
  }

  /** Returns 1 if there is a frame and it is smaller than its content. */
  private static int checkFrame(byte[] content, byte[] target, int end) {
    if (end == ValueCompressor.UNSUITABLE) {
      return 0;
    }
    byte[] frame = Arrays.copyOfRange(target, TARGET_START, end);
    assertThat(Arrays.mismatch(Zstd.decompress(frame, content.length), content)).isEqualTo(-1);
    return frame.length < content.length ? 1 : 0;
  }

  /** Each value changes some low bytes of its predecessor; rare events give long lengths. */
  private byte[] generateNumbers(int valueBytes, int valueCount) {
    byte[] content = new byte[valueBytes * valueCount];
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    int commonLength = random.nextInt(valueBytes + 1);
    int rareInterval = 1 << random.nextInt(14);
    for (int index = 0; index < valueCount; index++) {
      int length = random.nextInt(rareInterval) == 0 ? random.nextInt(valueBytes + 1) : commonLength;
      for (int offset = 0; offset < length; offset++) {
        value[offset] = (byte) random.nextInt();
      }
      System.arraycopy(value, 0, content, index * valueBytes, valueBytes);
    }
    return content;
  }

  private BytesColumn generateStrings(int rowCount) {
    byte[][] entries = new byte[1 + random.nextInt(1 << random.nextInt(12))][];
    int minLength = random.nextInt(12);
    int lengthCount = 1 + random.nextInt(20);
    int alphabetSize = 1 << random.nextInt(9);
    for (int index = 0; index < entries.length; index++) {
      boolean isLong = random.nextInt(2000) == 0;
      entries[index] = new byte[minLength + random.nextInt(isLong ? 50_000 : lengthCount)];
      for (int offset = 0; offset < entries[index].length; offset++) {
        entries[index][offset] = (byte) random.nextInt(alphabetSize);
      }
    }
    int[] codes = random.ints(rowCount, 0, entries.length).toArray();
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] = offsets[row] + entries[codes[row]].length;
    }
    byte[] data = Bytes.allocatePadded(offsets[rowCount]);
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(entries[codes[row]], 0, data, offsets[row], entries[codes[row]].length);
    }
    return new BytesColumn(rowCount, offsets, data, null);
  }
}
