package io.foldlake.table.manifest;

import io.foldlake.runtime.Scheduler;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Names, writes and reads the metadata objects of one table. */
record MetadataStore(String tableId, ObjectStore store, Scheduler scheduler, MetadataCache cache) {
  /** Returns a new name, with a size of 0. */
  ObjectRef createObject(ObjectRef.Kind kind, long epoch) {
    return new ObjectRef(
        kind, store.chooseLocalPlacementKey(tableId), epoch, scheduler.generateRandomLong(), 0);
  }

  /** Stores an object of one block. */
  ObjectRef writeObject(ObjectRef.Kind kind, long epoch, Consumer<MetadataOutput> contentWriter) {
    ObjectRef object = createObject(kind, epoch);
    var output = new MetadataOutput(object);
    contentWriter.accept(output);
    return writeBlocks(object, List.of(output.finishBlock()));
  }

  /** Returns {@code object} with its size. */
  ObjectRef writeBlocks(ObjectRef object, List<ByteBuffer> blocks) {
    int sizeBytes = blocks.stream().mapToInt(ByteBuffer::remaining).sum();
    store.put(object.getName(tableId), blocks);
    return object.withSizeBytes(sizeBytes);
  }

  MetadataInput readObject(ObjectRef object) {
    return MetadataInput.openBlock(tableId, object, store.readObject(object.getName(tableId)));
  }

  MetadataInput readBlock(ObjectRef object, int offset, int length) {
    return MetadataInput.openBlock(
        tableId, object, store.readRange(object.getName(tableId), offset, length));
  }
}
