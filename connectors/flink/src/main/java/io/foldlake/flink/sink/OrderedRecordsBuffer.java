package io.foldlake.flink.sink;

import io.foldlake.flink.SerializedFields;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.table.runtime.operators.join.lookup.keyordered.AecRecord;
import org.apache.flink.table.runtime.operators.join.lookup.keyordered.Epoch;
import org.apache.flink.table.runtime.operators.join.lookup.keyordered.RecordsBuffer;

/**
 * Gives the snapshot of a key-ordered lookup each key's pending rows in input order. Flink's buffer
 * puts the active row before the finished rows that wait for a watermark, and modifies their queue.
 */
final class OrderedRecordsBuffer<I, O> extends RecordsBuffer<AecRecord<I, O>, Object> {
  @Override
  public Map<Object, Deque<AecRecord<I, O>>> pendingElements() {
    Map<Object, Deque<AecRecord<I, O>>> finishedRows = getBuffer("finishedBuffer");
    Map<Object, AecRecord<I, O>> activeRows = getBuffer("activeBuffer");
    Map<Object, Deque<AecRecord<I, O>>> blockedRows = getBuffer("blockingBuffer");

    // A restore orders epochs by the first key that has them, so all rows get the initial one.
    Epoch<O> initialEpoch = new Epoch<>(new Watermark(Long.MIN_VALUE));
    Map<Object, Deque<AecRecord<I, O>>> pendingRows = new HashMap<>();
    BiConsumer<Object, AecRecord<I, O>> appendRow =
        (key, row) ->
            pendingRows
                .computeIfAbsent(key, unused -> new ArrayDeque<>())
                .add(new AecRecord<>(row.getRecord(), initialEpoch, row.getInputIndex()));
    finishedRows.forEach((key, rows) -> rows.forEach(row -> appendRow.accept(key, row)));
    activeRows.forEach(appendRow);
    blockedRows.forEach((key, rows) -> rows.forEach(row -> appendRow.accept(key, row)));
    return pendingRows;
  }

  private <V> Map<Object, V> getBuffer(String fieldName) {
    return SerializedFields.getValue(RecordsBuffer.class, this, fieldName);
  }
}
