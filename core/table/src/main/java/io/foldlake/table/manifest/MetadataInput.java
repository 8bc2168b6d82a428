package io.foldlake.table.manifest;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link MetadataOutput} encodes. */
final class MetadataInput {
  private static final int MIN_BLOCK_BYTES = 18;

  private final List<Long> ids = new ArrayList<>();
  private final List<ObjectRef> objects = new ArrayList<>();
  private final ByteBuffer buffer;

  private MetadataInput(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  /** Verifies that {@code bytes} are an intact block of {@code object}. Throws DATA_UNAVAILABLE. */
  static MetadataInput openBlock(String tableId, ObjectRef object, ByteBuffer bytes) {
    ByteBuffer block = bytes.slice();
    String defect = findDefect(object, block);
    if (defect != null) {
      throw new FoldlakeException(
          ErrorCode.DATA_UNAVAILABLE,
          "cannot decode object=%s: %s".formatted(object.getName(tableId), defect));
    }
    return new MetadataInput(block.limit(block.limit() - Integer.BYTES));
  }

  private static @Nullable String findDefect(ObjectRef object, ByteBuffer block) {
    if (block.remaining() < MIN_BLOCK_BYTES || block.getInt() != MetadataOutput.MAGIC) {
      return "the magic number is missing";
    }
    byte version = block.get();
    if (version < 1 || version > MetadataOutput.VERSION) {
      return "format version=%d; supported up to version=%d"
          .formatted(version, MetadataOutput.VERSION);
    }
    int checksumOffset = block.limit() - Integer.BYTES;
    var checksum = new CRC32C();
    checksum.update(block.slice(0, checksumOffset));
    if ((int) checksum.getValue() != block.getInt(checksumOffset)) {
      return "checksum mismatch";
    }
    boolean isExpectedObject =
        block.get() == MetadataOutput.KINDS.indexOf(object.kind())
            && block.getLong() == object.id();
    return isExpectedObject ? null : "it holds the content of another object";
  }

  int getVersion() {
    return buffer.get(Integer.BYTES);
  }

  /** Returns an independent input at {@code position}, for values that use no dictionary. */
  MetadataInput forkAt(int position) {
    return new MetadataInput(buffer.duplicate().position(position));
  }

  int getPosition() {
    return buffer.position();
  }

  /** Returns the size of the whole block. */
  int getSizeBytes() {
    return buffer.capacity();
  }

  boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  int readInt() {
    return Math.toIntExact(readVarint());
  }

  long readLong() {
    return buffer.getLong();
  }

  Long readId() {
    int index = readInt();
    if (index == 0) {
      ids.add(readLong());
      return ids.getLast();
    }
    return ids.get(index - 1);
  }

  ObjectRef readObject() {
    int index = readInt();
    if (index == 0) {
      objects.add(
          new ObjectRef(
              MetadataOutput.KINDS.get(readInt()), readInt(), readVarint(), readLong(), readInt()));
      return objects.getLast();
    }
    return objects.get(index - 1);
  }

  byte[] readBytes() {
    return readBytes(readInt());
  }

  private byte[] readBytes(int length) {
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  /** As {@link #readBytes()}, without a copy. */
  ByteBuffer readSlice() {
    int length = readInt();
    ByteBuffer slice = buffer.slice(buffer.position(), length);
    buffer.position(buffer.position() + length);
    return slice;
  }

  String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  @Nullable String readOptionalString() {
    String text = readString();
    return text.isEmpty() ? null : text;
  }

  String readKey() {
    int prefix = readInt();
    byte[] bytes = readBytes(prefix >> 1);
    return (prefix & 1) == 1
        ? HexFormat.of().formatHex(bytes)
        : new String(bytes, StandardCharsets.UTF_8);
  }

  <T> List<T> readList(Function<MetadataInput, T> elementReader) {
    int count = readInt();
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(elementReader.apply(this));
    }
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(elementReader.apply(this));
    }
    return List.copyOf(elements);
  }
}
