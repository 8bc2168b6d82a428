package io.foldlake.transfer.debezium;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An upsert or a delete of one key.
 *
 * @param values text by the table's column index; only the key of a delete
 * @param unavailableColumns the columns that have a placeholder in the event, and null here
 * @param absentFields the fields that can stand for a value that PostgreSQL did not send; see
 *     {@link AmbiguousNulls}
 */
record DebeziumChange(
    DebeziumEvent event,
    Kind kind,
    List<@Nullable String> key,
    @Nullable String[] values,
    BitSet unavailableColumns,
    List<String> absentFields) {
  /** A key change is a DELETE and an INSERT. */
  enum Kind {
    READ,
    INSERT,
    UPDATE,
    DELETE
  }

  boolean isDelete() {
    return kind == Kind.DELETE;
  }

  DebeziumChange withValues(@Nullable String[] newValues) {
    return new DebeziumChange(event, kind, key, newValues, unavailableColumns, absentFields);
  }
}
