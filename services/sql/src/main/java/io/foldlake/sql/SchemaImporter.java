package io.foldlake.sql;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.c.ArrowSchema;
import org.apache.arrow.c.CDataDictionaryProvider;
import org.apache.arrow.c.Data;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Imports a schema of the Arrow C data interface whose field names have any length. */
final class SchemaImporter {
  /** Arrow's importer reads at most this many bytes of a name, including the terminator. */
  private static final int MAX_IMPORTED_NAME_BYTES = Short.MAX_VALUE;

  /** The name of a field, if it is too long for Arrow's importer, and those of its children. */
  private record LongNames(@Nullable String name, List<LongNames> children) {}

  private SchemaImporter() {}

  /** Releases the content of {@code exported}, which the caller still has to close. */
  static Schema importSchema(BufferAllocator allocator, ArrowSchema exported) {
    LongNames names = extractLongNames(exported.memoryAddress());
    try (var dictionaries = new CDataDictionaryProvider()) {
      Schema schema = Data.importSchema(allocator, exported, dictionaries, false);
      return new Schema(restoreNames(schema.getFields(), names), schema.getCustomMetadata());
    }
  }

  /** Copies the long names, and truncates them in place to the empty string. */
  private static LongNames extractLongNames(long schemaAddress) {
    ArrowSchema.Snapshot field = ArrowSchema.wrap(schemaAddress).snapshot();
    MemorySegment memory = NativeBuffer.MEMORY;
    String longName = null;
    if (field.name != 0 && isLongName(field.name)) {
      longName = memory.getString(field.name);
      memory.set(ValueLayout.JAVA_BYTE, field.name, (byte) 0);
    }
    List<LongNames> children = new ArrayList<>();
    for (long index = 0; index < field.n_children; index++) {
      children.add(
          extractLongNames(memory.get(ValueLayout.JAVA_LONG, field.children + index * Long.BYTES)));
    }
    return new LongNames(longName, children);
  }

  private static boolean isLongName(long nameAddress) {
    for (int offset = 0; offset < MAX_IMPORTED_NAME_BYTES; offset++) {
      if (NativeBuffer.MEMORY.get(ValueLayout.JAVA_BYTE, nameAddress + offset) == 0) {
        return false;
      }
    }
    return true;
  }

  private static List<Field> restoreNames(List<Field> fields, LongNames parent) {
    List<Field> restored = new ArrayList<>();
    for (Field field : fields) {
      LongNames names = parent.children().get(restored.size());
      restored.add(
          new Field(
              names.name() == null ? field.getName() : names.name(),
              field.getFieldType(),
              restoreNames(field.getChildren(), names)));
    }
    return restored;
  }
}
