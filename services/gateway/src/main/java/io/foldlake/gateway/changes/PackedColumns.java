package io.foldlake.gateway.changes;

import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.gateway.call.GatewayContext;
import io.foldlake.gateway.call.MessageSource;
import io.foldlake.runtime.WorkClass;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The packed copies of the columns of one cached segment. A column is packed at most once, and only
 * while enough streams wait to send it. See journal/packed-delivery.md. Thread-safe.
 */
final class PackedColumns {
  /** Packing a column costs about as much CPU as it saves in two transfers between machines. */
  private static final int MIN_READER_COUNT = 3;

  /** A batch to send, and for each of its columns the memory that it is a view of. */
  record BatchView(EncodedBatch batch, List<ByteBuf> memories) {}

  private record PackedColumn(EncodedColumn column, ByteBuf memory) {}

  private static final class BatchState {
    final Set<Integer> attemptedFieldIds = new HashSet<>();
    final Map<Integer, PackedColumn> columnsByFieldId = new HashMap<>();
    CompletableFuture<?> packing = MessageSource.READY;
  }

  private final LongConsumer sizeListener;
  private final Map<Integer, Integer> readerCountsByFieldId = new LinkedHashMap<>();
  private final Map<ChangelogBatch, BatchState> batches = HashMap.newHashMap(1);
  private final List<ByteBuf> memories = new ArrayList<>();
  private boolean isReleased;

  /** {@code sizeListener} receives the size of each allocation. */
  PackedColumns(LongConsumer sizeListener) {
    this.sizeListener = sizeListener;
  }

  /** Adds {@code count}, 1 or -1, to the streams that have yet to send {@code columns}. */
  synchronized void addReaders(List<ColumnDefinition> columns, int count) {
    columns.forEach(column -> readerCountsByFieldId.merge(column.fieldId(), count, Integer::sum));
  }

  /**
   * Starts one task for the columns of {@code batch} that are worth packing. Returns the task to
   * wait for, or null if there is none.
   */
  synchronized @Nullable CompletableFuture<?> requestPacking(
      GatewayContext context, WorkClass workClass, ByteBuf content, ChangelogBatch batch) {
    BatchState state = batches.computeIfAbsent(batch, _ -> new BatchState());
    if (state.packing.isDone()) {
      List<Integer> fieldIds = new ArrayList<>();
      readerCountsByFieldId.forEach((fieldId, readerCount) -> {
        if (readerCount >= MIN_READER_COUNT
            && state.attemptedFieldIds.add(fieldId)
            && batch.isPackable(fieldId)) {
          fieldIds.add(fieldId);
        }
      });
      if (fieldIds.isEmpty()) {
        return null;
      }
      // The streams can close during the task. If it fails, they send the stored columns.
      content.retain();
      state.packing =
          context.scheduler().submit(workClass, () -> packColumns(context, batch, fieldIds, state));
      var _ = state.packing.whenComplete((_, _) -> content.release());
    }
    return state.packing;
  }

  /**
   * Returns {@code stored}, the {@code columns} of a batch in {@code content}, as packed so far.
   */
  synchronized BatchView replaceColumns(
      ChangelogBatch batch, List<ColumnDefinition> columns, EncodedBatch stored, ByteBuf content) {
    BatchState state = batches.get(batch);
    List<EncodedColumn> encoded = new ArrayList<>(columns.size());
    List<ByteBuf> columnMemories = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      PackedColumn packed =
          state == null ? null : state.columnsByFieldId.get(columns.get(index).fieldId());
      encoded.add(packed == null ? stored.columns().get(index) : packed.column());
      columnMemories.add(packed == null ? content : packed.memory());
    }
    return new BatchView(
        new EncodedBatch(stored.rowCount(), encoded, stored.isCompressed()), columnMemories);
  }

  synchronized void releaseMemory() {
    isReleased = true;
    memories.forEach(ByteBuf::release);
    memories.clear();
  }

  /** Returns the size of the packed columns. */
  private int packColumns(
      GatewayContext context, ChangelogBatch batch, List<Integer> fieldIds, BatchState state) {
    Map<Integer, EncodedColumn> columns = batch.packColumns(fieldIds);
    if (columns.isEmpty()) {
      return 0;
    }
    int sizeBytes = columns.values().stream().mapToInt(column -> column.bytes().remaining()).sum();
    ByteBuf memory = context.memory().allocateBuffer(sizeBytes);
    synchronized (this) {
      if (isReleased) {
        memory.release();
        return 0;
      }
      memories.add(memory);
      columns.forEach((fieldId, column) -> {
        int start = memory.writerIndex();
        memory.writeBytes(column.bytes().duplicate());
        ByteBuffer bytes = memory.nioBuffer(start, column.bytes().remaining());
        EncodedColumn copy =
            new EncodedColumn(
                column.nullCount(), bytes, column.bufferLengths(), column.childNodes());
        state.columnsByFieldId.put(fieldId, new PackedColumn(copy, memory));
      });
    }
    // Outside this monitor, since the cache holds its own when it calls releaseMemory.
    sizeListener.accept(sizeBytes);
    context.counters().packedChangelogBytes.add(sizeBytes);
    return sizeBytes;
  }
}
