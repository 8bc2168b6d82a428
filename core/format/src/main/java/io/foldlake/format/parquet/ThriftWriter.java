package io.foldlake.format.parquet;

import java.nio.charset.StandardCharsets;

/** Writes structs in the Thrift compact protocol. Field ids ascend in steps of at most 15. */
final class ThriftWriter {
  static final int TRUE = 1;
  static final int FALSE = 2;
  static final int INT32 = 5;
  static final int INT64 = 6;
  static final int BINARY = 8;
  static final int STRUCT = 12;
  static final int INT8 = 3;
  static final int LIST = 9;

  private final ByteWriter output;

  /** The last field id of each open struct, one byte each, with the innermost lowest. */
  private long lastFieldIds;

  ThriftWriter(ByteWriter output) {
    this.output = output;
  }

  /** Begins a top-level struct or a list element. */
  void beginStruct() {
    lastFieldIds <<= 8;
  }

  void beginStruct(int fieldId) {
    writeFieldHeader(fieldId, STRUCT);
    beginStruct();
  }

  void endStruct() {
    output.writeByte(0);
    lastFieldIds >>>= 8;
  }

  /** Writes a union field whose member is an empty struct. */
  void writeEmptyUnion(int fieldId, int memberId) {
    beginStruct(fieldId);
    beginStruct(memberId);
    endStruct();
    endStruct();
  }

  void writeBoolean(int fieldId, boolean value) {
    writeFieldHeader(fieldId, value ? TRUE : FALSE);
  }

  void writeInt8(int fieldId, int value) {
    writeFieldHeader(fieldId, INT8);
    output.writeByte(value);
  }

  void writeInt32(int fieldId, int value) {
    writeFieldHeader(fieldId, INT32);
    output.writeZigzag(value);
  }

  void writeInt64(int fieldId, long value) {
    writeFieldHeader(fieldId, INT64);
    output.writeZigzag(value);
  }

  void writeBinary(int fieldId, byte[] value) {
    writeFieldHeader(fieldId, BINARY);
    writeBinaryElement(value);
  }

  void writeString(int fieldId, String value) {
    writeBinary(fieldId, value.getBytes(StandardCharsets.UTF_8));
  }

  void beginList(int fieldId, int elementType, int size) {
    writeFieldHeader(fieldId, LIST);
    output.writeByte(Math.min(size, 15) << 4 | elementType);
    if (size >= 15) {
      output.writeVarint(size);
    }
  }

  void writeBooleanElement(boolean value) {
    output.writeByte(value ? TRUE : FALSE);
  }

  void writeIntegerElement(long value) {
    output.writeZigzag(value);
  }

  void writeBinaryElement(byte[] value) {
    output.writeVarint(value.length);
    output.writeBytes(value);
  }

  private void writeFieldHeader(int fieldId, int type) {
    int increment = fieldId - (int) (lastFieldIds & 0xFF);
    output.writeByte(increment << 4 | type);
    lastFieldIds += increment;
  }
}
