package io.foldlake.store;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** An {@link ObjectStore} on the heap, for tests. Thread-safe. */
public final class MemoryObjectStore implements ObjectStore {
  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

  @Override
  public void put(String name, List<ByteBuffer> content) {
    ObjectName.parseName(name);
    ByteBuffer copy = ByteBuffer.allocate(ObjectStore.computeSizeBytes(name, content));
    content.forEach(buffer -> copy.put(buffer.duplicate()));
    objects.put(name, copy.array());
  }

  @Override
  public boolean isBatchable(int sizeBytes) {
    return sizeBytes <= MAX_BATCH_BYTES;
  }

  @Override
  public ByteBuffer readRange(String name, long offset, int length) {
    byte[] content = getContent(name);
    if (offset < 0 || length < 0 || offset > content.length - length) {
      throw new FoldlakeException(
          ErrorCode.DATA_UNAVAILABLE,
          "Range offset=%d, length=%d is outside object %s of sizeBytes=%d"
              .formatted(offset, length, name, content.length));
    }
    return ByteBuffer.wrap(Arrays.copyOfRange(content, (int) offset, (int) offset + length));
  }

  @Override
  public ByteBuffer readObject(String name) {
    return ByteBuffer.wrap(getContent(name).clone());
  }

  @Override
  public void delete(Collection<String> names) {
    names.forEach(objects::remove);
  }

  @Override
  public List<String> list(String namespace) {
    // '0' is the character after '/'.
    return List.copyOf(objects.subMap(namespace + "/", namespace + "0").keySet());
  }

  private byte[] getContent(String name) {
    byte[] content = objects.get(name);
    if (content == null) {
      throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "Object " + name + " does not exist");
    }
    return content;
  }
}
