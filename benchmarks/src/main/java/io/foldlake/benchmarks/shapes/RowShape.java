package io.foldlake.benchmarks.shapes;

import io.foldlake.benchmarks.workload.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** A table schema whose rows are a function of a key index and a version. */
enum RowShape {
  INTEGER_KEY(List.of(new IntegerKey("id", 1, Integer.MAX_VALUE)), 13, 0),
  STRING_KEY(
      List.of(new StringKey("path", "tenants/eu-west/customers/orders/", Integer.MAX_VALUE)),
      13,
      0),
  COMPOSITE_KEY(
      List.of(
          new StringKey("tenant", "tenant-", 100),
          new IntegerKey("day", 100, 365),
          new IntegerKey("sequence", 100 * 365, Integer.MAX_VALUE)),
      13,
      0),
  /** 50 columns, of which 30% are null; two hold up to 1,000 bytes of text. */
  WIDE(List.of(new IntegerKey("id", 1, Integer.MAX_VALUE)), 47, 2);

  private static final ArrowType INT64 = new ArrowType.Int(64, true);
  private static final int TEXT_BYTES = 1 << 20;
  private static final byte[] TEXT = generateText();
  private static final byte[] UPSERT = {'U'};
  private static final byte[] DELETE = {'D'};

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<KeyPart> keyParts;

  private final int valueCount;
  private final int longTextCount;

  private sealed interface KeyPart {
    Field getField();

    void setValue(FieldVector vector, int row, int key);
  }

  private record IntegerKey(String name, int divisor, int modulus) implements KeyPart {
    @Override
    public Field getField() {
      return Field.notNullable(name, INT64);
    }

    @Override
    public void setValue(FieldVector vector, int row, int key) {
      ((BigIntVector) vector).set(row, key / divisor % modulus);
    }
  }

  private record StringKey(String name, String prefix, int modulus) implements KeyPart {
    @Override
    public Field getField() {
      return Field.notNullable(name, ArrowType.Utf8.INSTANCE);
    }

    @Override
    public void setValue(FieldVector vector, int row, int key) {
      ((VarCharVector) vector)
          .setSafe(row, (prefix + key % modulus).getBytes(StandardCharsets.US_ASCII));
    }
  }

  RowShape(List<KeyPart> keyParts, int valueCount, int longTextCount) {
    this.keyParts = keyParts;
    this.valueCount = valueCount;
    this.longTextCount = longTextCount;
  }

  List<String> getPrimaryKey() {
    return keyParts.stream().map(part -> part.getField().getName()).toList();
  }

  /** Returns about the size of a row in Arrow. */
  int getRowBytes() {
    return this == WIDE ? 1150 : 136;
  }

  /** Of the value columns, every third is a short string, and the last ones are long text. */
  Schema getSchema() {
    List<Field> fields = new ArrayList<>(keyParts.stream().map(KeyPart::getField).toList());
    for (int index = 0; index < valueCount + longTextCount; index++) {
      boolean isString = index % 3 == 1 || index >= valueCount;
      fields.add(Field.nullable("value_" + index, isString ? ArrowType.Utf8.INSTANCE : INT64));
    }
    return new Schema(fields);
  }

  /** Returns an empty batch with the table's columns and {@code _op}. */
  VectorSchemaRoot createBatch(BufferAllocator allocator, int capacity) {
    List<Field> fields = new ArrayList<>(getSchema().getFields());
    fields.add(Field.notNullable("_op", ArrowType.Utf8.INSTANCE));
    VectorSchemaRoot batch = VectorSchemaRoot.create(new Schema(fields), allocator);
    for (FieldVector vector : batch.getFieldVectors()) {
      vector.setInitialCapacity(capacity);
      vector.allocateNew();
    }
    return batch;
  }

  /**
   * Replaces the rows of {@code batch} with those of {@code keys[from, to)}. A negative element
   * stands for a delete of its complement.
   */
  void fillBatch(VectorSchemaRoot batch, int[] keys, int from, int to, IntToLongFunction versions) {
    batch.getFieldVectors().forEach(FieldVector::reset);
    VarCharVector operations = (VarCharVector) batch.getVector("_op");
    long[] rowSeeds = new long[to - from];
    for (int row = 0; row < rowSeeds.length; row++) {
      int key = keys[from + row] < 0 ? ~keys[from + row] : keys[from + row];
      rowSeeds[row] = Hashing.mixBits(Hashing.mixBits(versions.applyAsLong(key)) + key);
      operations.setSafe(row, keys[from + row] < 0 ? DELETE : UPSERT);
      for (int index = 0; index < keyParts.size(); index++) {
        keyParts.get(index).setValue(batch.getVector(index), row, key);
      }
    }
    for (int index = 0; index < valueCount + longTextCount; index++) {
      fillValues(batch.getVector(keyParts.size() + index), index, rowSeeds);
    }
    batch.setRowCount(rowSeeds.length);
  }

  /** Integers have 8 to 56 random bits. Short strings have 16 or 4,096 distinct values. */
  private void fillValues(FieldVector vector, int index, long[] rowSeeds) {
    for (int row = 0; row < rowSeeds.length; row++) {
      long bits = Hashing.mixBits(rowSeeds[row] + index);
      if (this == WIDE && (bits & 0xFF) < 77) {
        continue;
      }
      int offset = (int) (bits >>> 8) & (TEXT_BYTES / 2 - 1);
      if (vector instanceof BigIntVector integers) {
        integers.set(row, bits >>> (8 + 12 * (index % 5)));
      } else if (index < valueCount) {
        ((VarCharVector) vector).setSafe(row, TEXT, offset & (index % 2 == 0 ? 0xFFF : 0xF), 10);
      } else {
        ((VarCharVector) vector)
            .setSafe(row, TEXT, offset, (int) Hashing.reduceToRange(bits, 1000));
      }
    }
  }

  /** Returns words of 3 to 10 letters from a vocabulary of 4,096. */
  private static byte[] generateText() {
    byte[] text = new byte[TEXT_BYTES + 16];
    for (int position = 0; position < TEXT_BYTES; ) {
      long word = Hashing.mixBits(Hashing.mixBits(position) & 0xFFF);
      for (long length = 3 + (word >>> 61); length > 0; length--, word >>>= 5) {
        text[position++] = (byte) ('a' + (word & 31) % 26);
      }
      text[position++] = ' ';
    }
    return text;
  }
}
