package io.foldlake.common.packing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ByteBufferBackingArray") // allocateBuffer returns whole heap buffers.
class BufferPackerTest {
  private static final long[] EXTREME_VALUES = {
    0,
    1,
    -1,
    Long.MIN_VALUE,
    Long.MAX_VALUE,
    Double.doubleToRawLongBits(Double.NaN),
    Double.doubleToRawLongBits(Double.NEGATIVE_INFINITY),
    Double.doubleToRawLongBits(0.1 + 0.2),
    Double.doubleToRawLongBits(1e300)
  };

  private final Random random = new Random(1);
  private final BufferPacker packer = new BufferPacker();
  private final BufferUnpacker unpacker = new BufferUnpacker();

  @Test
  void restoresValuesOfEveryWidthAndDistribution() {
    for (int trial = 0; trial < 6000; trial++) {
      int valueBytes = 1 << random.nextInt(5);
      int count = generateCount();
      List<IntToLongFunction> sources = List.of(createSource(), createSource(), createSource());
      int mixedPercent = List.of(0, 0, 1, 50).get(random.nextInt(4));
      int repeatPercent = List.of(0, 50, 99).get(random.nextInt(3));
      ByteBuffer plain = allocateBuffer(count * valueBytes + 2 * Long.BYTES);
      long value = sources.get(0).applyAsLong(0);
      for (int index = 0; index < count; index++) {
        if (random.nextInt(100) >= repeatPercent) {
          int source = random.nextInt(100) < mixedPercent ? 1 + random.nextInt(2) : 0;
          value = sources.get(source).applyAsLong(index);
        }
        plain.putLong(index * valueBytes, value);
        plain.putLong(index * valueBytes + Long.BYTES, value >> (trial % Long.SIZE));
      }
      checkValues(Arrays.copyOf(plain.array(), count * valueBytes), valueBytes);
    }
  }

  @Test
  void restoresStringsOfEveryLengthAndCardinality() {
    for (int trial = 0; trial < 2000; trial++) {
      int maxLength = random.nextInt(PackedFormat.MAX_STRING_BYTES + 1);
      int minLength = random.nextBoolean() ? maxLength : random.nextInt(maxLength + 1);
      int alphabetSize = 1 << random.nextInt(9);
      byte[][] entries = new byte[1 << random.nextInt(11)][];
      for (int entry = 0; entry < entries.length; entry++) {
        entries[entry] = new byte[random.nextInt(minLength, maxLength + 1)];
        for (int index = 0; index < entries[entry].length; index++) {
          entries[entry][index] = (byte) -random.nextInt(alphabetSize);
        }
      }
      int rowCount = generateCount();
      ByteBuffer offsets = allocateBuffer((rowCount + 1) * Integer.BYTES).putInt(0);
      ByteArrayOutputStream data = new ByteArrayOutputStream();
      for (int row = 0, entry = 0; row < rowCount; row++) {
        entry = random.nextBoolean() ? entry : random.nextInt(entries.length);
        data.writeBytes(entries[entry]);
        offsets.putInt(data.size());
      }
      byte[] packed = requireNonNull(packer.packStrings(offsets.array(), data::toByteArray));
      ByteBuffer actualOffsets = allocateBuffer(offsets.capacity());
      ByteBuffer actualData = allocateBuffer(data.size());
      unpacker.unpackBuffer(packed, 0, packed.length, actualOffsets, () -> actualData);
      assertThat(actualOffsets.array()).isEqualTo(offsets.array());
      assertThat(actualData.array()).isEqualTo(data.toByteArray());
    }
  }

  @Test
  void leavesLongStringsUnpacked() {
    byte[] offsets = allocateBuffer(8).putInt(4, PackedFormat.MAX_STRING_BYTES + 1).array();
    assertThat(packer.packStrings(offsets, () -> new byte[0])).isNull();
  }

  @Test
  void approachesTheEntropyOfCommonDistributions() {
    assertThat(measureBits(index -> Long.MIN_VALUE + random.nextInt(1024))).isLessThan(10.1);
    assertThat(measureBits(index -> index * 1000L + random.nextInt(8))).isLessThan(4.1);
    assertThat(measureBits(index -> (index / 2 * 0x9E3779B97F4A7C15L) ^ index / 2)).isLessThan(34);
    assertThat(measureBits(index -> ((index & 1L) << 50) + random.nextInt(256))).isLessThan(9.1);
    assertThat(measureBits(index -> index == 77 ? -1L << 60 : random.nextInt(4))).isLessThan(3.1);
    assertThat(measureBits(index -> Double.doubleToRawLongBits(random.nextInt(4096) / 100.0)))
        .isLessThan(12.1);
  }

  @Test
  void refusesTruncatedBuffer() {
    byte[] plain = new byte[800];
    random.nextBytes(plain);
    byte[] packed = packer.packValues(plain, Long.BYTES);
    ByteBuffer target = allocateBuffer(plain.length);
    assertThatThrownBy(
            () -> unpacker.unpackBuffer(packed, 0, packed.length - 1, target, () -> target))
        .hasMessageContaining("expected length=" + packed.length);
  }

  /** Returns the packed bits of each value. */
  private double measureBits(IntToLongFunction source) {
    int count = 4000;
    ByteBuffer plain = allocateBuffer(count * Long.BYTES);
    for (int index = 0; index < count; index++) {
      plain.putLong(source.applyAsLong(index));
    }
    return (double) checkValues(plain.array(), Long.BYTES) * Byte.SIZE / count;
  }

  /** Checks the round trip, and returns the packed size. */
  private int checkValues(byte[] plain, int valueBytes) {
    byte[] packed = packer.packValues(plain, valueBytes);
    ByteBuffer actual = allocateBuffer(plain.length);
    unpacker.unpackBuffer(packed, 0, packed.length, actual, () -> allocateBuffer(0));
    assertThat(actual.array()).isEqualTo(plain);
    return packed.length;
  }

  private int generateCount() {
    return random.nextInt(1 << random.nextInt(12));
  }

  private IntToLongFunction createSource() {
    long base = random.nextBoolean() ? random.nextLong() : selectExtremeValue();
    int shift = random.nextInt(Long.SIZE);
    long step = random.nextLong() >> random.nextInt(Long.SIZE);
    double power = Math.pow(10, random.nextInt(12));
    return switch (random.nextInt(5)) {
      case 0 -> index -> base + (random.nextLong() >>> shift);
      case 1 -> index -> base + index * step + (random.nextLong() >> shift);
      case 2 -> index -> Double.doubleToRawLongBits((double) (random.nextLong() >> shift) / power);
      case 3 -> index -> random.nextLong() >> random.nextInt(Long.SIZE);
      default -> index -> selectExtremeValue();
    };
  }

  private long selectExtremeValue() {
    return EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)];
  }

  private static ByteBuffer allocateBuffer(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
