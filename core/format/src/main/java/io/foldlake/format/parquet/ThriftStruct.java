package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A struct that {@link ThriftWriter} has written, whose fields can be replaced. */
final class ThriftStruct {
  /** {@code content} is the encoded value. */
  private record Field(int type, byte[] content) {}

  private final SortedMap<Integer, Field> fieldsById = new TreeMap<>();

  static ThriftStruct readStruct(ByteReader input) {
    ThriftStruct struct = new ThriftStruct();
    int fieldId = 0;
    for (int header = input.readByte() & 0xFF; header != 0; header = input.readByte() & 0xFF) {
      fieldId += header >>> 4;
      int start = input.getPosition();
      if ((header & 15) > ThriftWriter.FALSE) {
        skipValue(input, header & 15);
      }
      struct.fieldsById.put(
          fieldId,
          new Field(header & 15, Arrays.copyOfRange(input.getData(), start, input.getPosition())));
    }
    return struct;
  }

  private static void skipValue(ByteReader input, int type) {
    switch (type) {
      case ThriftWriter.TRUE, ThriftWriter.INT8 -> input.skipBytes(1);
      case ThriftWriter.INT32, ThriftWriter.INT64 -> input.readVarint();
      case ThriftWriter.BINARY -> input.skipBytes(input.readVarint());
      case ThriftWriter.STRUCT -> readStruct(input);
      case ThriftWriter.LIST -> {
        int header = input.readByte() & 0xFF;
        for (long count = readListSize(input, header); count > 0; count--) {
          skipValue(input, header & 15);
        }
      }
      default -> throw new IllegalArgumentException("thrift_type=" + type + " is not supported");
    }
  }

  private static long readListSize(ByteReader input, int header) {
    return header >>> 4 == 15 ? input.readVarint() : header >>> 4;
  }

  void writeStruct(ByteWriter output) {
    int lastId = 0;
    for (var entry : fieldsById.entrySet()) {
      output.writeByte((entry.getKey() - lastId) << 4 | entry.getValue().type());
      output.writeBytes(entry.getValue().content());
      lastId = entry.getKey();
    }
    output.writeByte(0);
  }

  private ByteReader openField(int fieldId) {
    byte[] content = requireNonNull(fieldsById.get(fieldId)).content();
    return new ByteReader(content, 0, content.length);
  }

  boolean hasField(int fieldId) {
    return fieldsById.containsKey(fieldId);
  }

  long getInteger(int fieldId) {
    return openField(fieldId).readZigzag();
  }

  ThriftStruct getStruct(int fieldId) {
    return readStruct(openField(fieldId));
  }

  List<ThriftStruct> getStructs(int fieldId) {
    ByteReader input = openField(fieldId);
    List<ThriftStruct> structs = new ArrayList<>();
    for (long count = readListSize(input, input.readByte() & 0xFF); count > 0; count--) {
      structs.add(readStruct(input));
    }
    return structs;
  }

  void setStruct(int fieldId, ThriftStruct struct) {
    ByteWriter output = new ByteWriter(256);
    struct.writeStruct(output);
    setContent(fieldId, ThriftWriter.STRUCT, output);
  }

  void setStructs(int fieldId, List<ThriftStruct> structs) {
    ByteWriter output = new ByteWriter(256);
    output.writeByte(15 << 4 | ThriftWriter.STRUCT);
    output.writeVarint(structs.size());
    structs.forEach(struct -> struct.writeStruct(output));
    setContent(fieldId, ThriftWriter.LIST, output);
  }

  private void setContent(int fieldId, int type, ByteWriter content) {
    fieldsById.put(fieldId, new Field(type, Arrays.copyOf(content.getData(), content.getLength())));
  }

  /** Adds or replaces the fields that {@code writeFields} writes. */
  void setFields(Consumer<ThriftWriter> writeFields) {
    ByteWriter output = new ByteWriter(64);
    writeFields.accept(new ThriftWriter(output));
    output.writeByte(0);
    fieldsById.putAll(
        readStruct(new ByteReader(output.getData(), 0, output.getLength())).fieldsById);
  }

  void removeFieldsFrom(int firstFieldId) {
    fieldsById.tailMap(firstFieldId).clear();
  }
}
