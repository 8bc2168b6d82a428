package io.foldlake.flink.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FlinkRowConversionTest {
  private static final List<DataType> TYPES =
      List.of(
          DataTypes.BOOLEAN(),
          DataTypes.TINYINT(),
          DataTypes.SMALLINT(),
          DataTypes.INT(),
          DataTypes.BIGINT(),
          DataTypes.FLOAT(),
          DataTypes.DOUBLE(),
          DataTypes.DECIMAL(18, 3),
          DataTypes.DECIMAL(19, 0),
          DataTypes.DECIMAL(38, 9),
          DataTypes.STRING(),
          DataTypes.BYTES(),
          DataTypes.DATE(),
          DataTypes.TIMESTAMP(0),
          DataTypes.TIMESTAMP_LTZ(3),
          DataTypes.TIMESTAMP(6),
          DataTypes.TIMESTAMP_LTZ(9));

  @AutoClose private final BufferAllocator allocator = new RootAllocator();
  private final Random random = new Random(11);

  private BatchBuilder createBuilder(RowType rowType) {
    int[] fieldIndexes = IntStream.range(0, rowType.getFieldCount()).toArray();
    return new BatchBuilder(rowType, fieldIndexes, List.of("f0"), null, allocator);
  }

  /** Flink compares and hashes rows by their bytes, so equal values are not enough. */
  @Test
  void roundTripEqualsBytesOfFlinksOwnWriter() {
    for (int fieldCount : List.of(1, 2, 17, 56, 57, 130)) {
      RowType rowType =
          RowType.of(
              random
                  .ints(fieldCount, 0, TYPES.size())
                  .mapToObj(index -> TYPES.get(index).getLogicalType())
                  .toArray(LogicalType[]::new));
      try (BatchBuilder builder = createBuilder(rowType)) {
        for (int rowCount : List.of(700, 1, 256, 0, 257)) {
          builder.clearRows();
          int nullPercent = random.nextBoolean() ? 0 : 30;
          List<RowData> expected = new ArrayList<>();
          for (int index = 0; index < rowCount; index++) {
            RowData row =
                GenericRowData.of(
                    rowType.getChildren().stream()
                        .map(type -> random.nextInt(100) < nullPercent ? null : createValue(type))
                        .toArray());
            builder.appendRow(row);
            expected.add(new RowDataSerializer(rowType).toBinaryRow(row));
          }
          BinaryRows rows = new RowReader(rowType).readRows(builder.getBatch());
          assertThat(IntStream.range(0, rows.getRowCount()).mapToObj(rows::getRow))
              .containsExactlyElementsOf(expected);
        }
      }
    }
  }

  private Object createValue(LogicalType type) {
    return switch (type.getTypeRoot()) {
      case BOOLEAN -> random.nextBoolean();
      case TINYINT -> (byte) random.nextInt();
      case SMALLINT -> (short) random.nextInt();
      case INTEGER, DATE -> random.nextInt();
      case BIGINT -> random.nextLong();
      case FLOAT -> (float) random.nextGaussian();
      case DOUBLE -> random.nextGaussian();
      case VARCHAR ->
          StringData.fromString("é".repeat(random.nextInt(3)) + "x".repeat(random.nextInt(20)));
      case VARBINARY -> BigInteger.valueOf(random.nextLong()).pow(random.nextInt(4)).toByteArray();
      case DECIMAL -> {
        int precision = LogicalTypeChecks.getPrecision(type);
        int scale = LogicalTypeChecks.getScale(type);
        BigDecimal value = new BigDecimal(new BigInteger(3 * precision, random), scale);
        yield DecimalData.fromBigDecimal(
            random.nextBoolean() ? value : value.negate(), precision, scale);
      }
      default -> {
        int unitNanos = (int) Math.pow(10, 9 - LogicalTypeChecks.getPrecision(type));
        long nanos = random.nextLong() / unitNanos * unitNanos;
        yield TimestampData.fromEpochMillis(
            Math.floorDiv(nanos, 1_000_000), Math.floorMod(nanos, 1_000_000));
      }
    };
  }

  @Test
  void refusesValuesThatCouldNotBeCommittedLater() {
    RowType rowType =
        RowType.of(DataTypes.STRING().getLogicalType(), DataTypes.TIMESTAMP(9).getLogicalType());
    try (BatchBuilder builder = createBuilder(rowType)) {
      assertThatThrownBy(() ->
              builder.appendRow(GenericRowData.of(StringData.fromBytes(new byte[] {-1}), null)))
          .hasMessageContaining("column=f0 has a string that is not valid UTF-8");
      assertThatThrownBy(() ->
              builder.appendRow(GenericRowData.of(StringData.fromString("x".repeat(65_537)), null)))
          .hasMessageContaining("key_bytes=65537");
      assertThatThrownBy(() ->
              builder.appendRow(GenericRowData.of(null, TimestampData.fromEpochMillis(1L << 45))))
          .hasMessageContaining("column=f1 cannot store");
    }
  }
}
