package io.foldlake.client;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The field ids that column names have had in the reads of one table handle. A write with such a
 * name can hold a value that was read, so the name must denote the same column in the writer's
 * schema. Each adoption of a schema begins a generation, whose writers ignore earlier reads.
 * Thread-safe.
 */
final class ReadColumns {
  /** By name and field id, the generation of the last read. */
  private final Map<String, Map<Integer, Long>> generations = new HashMap<>();

  /** By name, the generation of the last read that returned doubles. */
  private final Map<String, Long> doubleGenerations = new HashMap<>();

  private long generation;
  private volatile @Nullable Schema lastSchema;

  synchronized long beginGeneration() {
    lastSchema = null;
    return ++generation;
  }

  /** Records the schema of a reply. A gateway up to version 0.2.0 sends no field ids. */
  @SuppressWarnings("ReferenceEquality") // The batches of a call share one instance.
  void recordSchema(Schema schema) {
    if (schema == lastSchema) {
      return;
    }
    String fieldIds = schema.getCustomMetadata().getOrDefault("field_ids", "");
    String[] ids = fieldIds.isEmpty() ? new String[0] : fieldIds.split(",", -1);
    synchronized (this) {
      for (int index = 0; index < ids.length; index++) {
        generations
            .computeIfAbsent(schema.getFields().get(index).getName(), unused -> new HashMap<>())
            .put(Integer.valueOf(ids[index]), generation);
      }
      for (Field field : schema.getFields()) {
        if (hasPrecision(field, FloatingPointPrecision.DOUBLE)) {
          doubleGenerations.put(field.getName(), generation);
        }
      }
      lastSchema = schema;
    }
  }

  private static boolean hasPrecision(Field field, FloatingPointPrecision precision) {
    return field.getType() instanceof ArrowType.FloatingPoint type
        && type.getPrecision() == precision;
  }

  /**
   * Returns SCHEMA_CHANGED if a read since {@code firstGeneration} gave one of the {@code written}
   * names to another column than {@code fieldIds} does, or returned doubles for a float of {@code
   * writerSchema}, and otherwise null.
   */
  synchronized @Nullable FoldlakeException findMismatch(
      List<Field> written,
      Supplier<Schema> writerSchema,
      Map<String, Integer> fieldIds,
      long firstGeneration) {
    for (Field field : written) {
      // A double such as 19.99 is accepted for a float, and would be stored as 19.989999771118164.
      if (hasPrecision(field, FloatingPointPrecision.SINGLE)
          && doubleGenerations.getOrDefault(field.getName(), Long.MIN_VALUE) >= firstGeneration
          && fieldIds.containsKey(field.getName())
          && hasPrecision(
              writerSchema.get().findField(field.getName()), FloatingPointPrecision.SINGLE)) {
        return new FoldlakeException(
            ErrorCode.SCHEMA_CHANGED,
            "column=%s was read as type=double, but is written as type=float; call refreshSchema, open a new writer and read the rows again"
                .formatted(field.getName()));
      }
      for (var read : generations.getOrDefault(field.getName(), Map.of()).entrySet()) {
        if (read.getValue() >= firstGeneration
            && !read.getKey().equals(fieldIds.get(field.getName()))) {
          return new FoldlakeException(
              ErrorCode.SCHEMA_CHANGED,
              "column=%s was read as field_id=%d, which has another name or none in the writer's schema; call refreshSchema, open a new writer and read the rows again"
                  .formatted(field.getName(), read.getKey()));
        }
      }
    }
    return null;
  }
}
