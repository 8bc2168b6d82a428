package io.foldlake.transfer.debezium;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Stores the position of each key's last event in a side table, and drops earlier events. */
public final class KeyPositions {
  /** {@code offset} is empty for a row of a snapshot. */
  private record Position(long timeMillis, String offset) {
    boolean precedes(Position other) {
      return offset.isEmpty() || other.offset.isEmpty() || timeMillis != other.timeMillis
          ? timeMillis < other.timeMillis
          : offset.compareTo(other.offset) < 0;
    }
  }

  private final Table positions;
  private final List<String> primaryKey;
  private final BufferAllocator allocator;
  private final Map<String, Position> changedPositions = new HashMap<>();

  public KeyPositions(FoldlakeClient client, Table table) {
    String name = table.getName() + "_positions";
    Schema schema = new Schema(List.of(
        Field.nullable("key", ArrowType.Utf8.INSTANCE),
        Field.nullable("time", new ArrowType.Int(64, true)),
        Field.nullable("offset", ArrowType.Utf8.INSTANCE)));
    positions = client.listTables().stream().anyMatch(summary -> summary.table().equals(name))
        ? client.openTable(name)
        : client.createTable(name, schema, List.of("key"));
    primaryKey = table.getPrimaryKey();
    allocator = client.getAllocator();
  }

  private String formatKey(DebeziumEvent event) {
    var image = event.operation() == 'd' ? event.before() : event.after();
    return primaryKey.stream().map(image::path).toList().toString();
  }

  /** Returns the events that no stored or earlier one of their key follows. */
  public List<DebeziumEvent> selectEvents(List<DebeziumEvent> events) {
    Map<String, Position> stored = new HashMap<>();
    List<List<@Nullable Object>> keys = new ArrayList<>();
    events.forEach(event -> keys.add(List.of(formatKey(event))));
    try (VectorSchemaRoot batch = ArrowValues.createBatch(positions.getKeySchema(), keys, allocator);
        LookupSession session = positions.openLookupSession();
        LookupResult result = session.lookUpRows(batch)) {
      for (int index = 0; index < result.rows().getRowCount(); index++) {
        var row = ArrowValues.readRow(result.rows(), index);
        stored.put(String.valueOf(row.get("key")),
            new Position(Long.parseLong(String.valueOf(row.get("time"))), String.valueOf(row.get("offset"))));
      }
    }
    List<DebeziumEvent> selected = new ArrayList<>();
    for (DebeziumEvent event : events) {
      Position position = new Position(event.getTimeMillis(), LogOffsets.encodeOffset(event));
      Position last = stored.get(formatKey(event));
      if (last == null || !position.precedes(last)) {
        selected.add(event);
        stored.put(formatKey(event), position);
        changedPositions.put(formatKey(event), position);
      }
    }
    return selected;
  }

  public void commitPositions() {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    changedPositions.forEach((key, position) -> rows.add(List.of(key, position.timeMillis(), position.offset())));
    changedPositions.clear();
    try (VectorSchemaRoot batch = ArrowValues.createBatch(positions.getSchema(), rows, allocator);
        TableWriter writer = positions.openWriter()) {
      writer.commitRows(batch);
    }
  }
}
