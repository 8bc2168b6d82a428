package io.foldlake.table.manifest;

import io.foldlake.runtime.LoadingCache;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The decoded blocks of one kind and table, in a slot of the {@link MetadataCache}. */
final class BlockCache<K, V> {
  private final MetadataCache.Slot<LoadingCache<K, V>> slot;

  BlockCache(MetadataCache cache, long maxBytes, ToLongFunction<V> measureBytes) {
    long limitBytes = Math.min(maxBytes, cache.getMaxSlotBytes());
    slot = cache.createSlot(() -> new LoadingCache<>(limitBytes, measureBytes));
  }

  V getBlock(K key, Supplier<V> loader) {
    LoadingCache<K, V> blocks = slot.getValue();
    V block = blocks.findValue(key);
    if (block == null) {
      block = blocks.getValue(key, loader);
      slot.recordSize(blocks, blocks.getWeight());
    }
    return block;
  }
}
