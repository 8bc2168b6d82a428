package io.foldlake.table;

import io.foldlake.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** An in-memory store that lets a test act on, or fail, each write and read. */
final class ObservedStore implements ObjectStore {
  private final ObjectStore objects = TestStores.createStore();
  final AtomicLong readBytes = new AtomicLong();
  volatile Consumer<String> putListener = name -> {};
  volatile Consumer<String> readListener = name -> {};

  @Override
  public void put(String name, List<ByteBuffer> content) {
    putListener.accept(name);
    objects.put(name, content);
  }

  @Override
  public ByteBuffer readRange(String name, long offset, int length) {
    readListener.accept(name);
    readBytes.addAndGet(length);
    // A nonzero array offset, as the network gives it.
    return ByteBuffer.allocate(length + 3)
        .position(3)
        .slice()
        .put(objects.readRange(name, offset, length))
        .flip();
  }

  @Override
  public ByteBuffer readObject(String name) {
    return objects.readObject(name);
  }

  @Override
  public void delete(Collection<String> names) {
    objects.delete(names);
  }

  @Override
  public List<String> list(String namespace) {
    return objects.list(namespace);
  }
}
