package io.foldlake.table.manifest;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.store.MemoryObjectStore;
import io.foldlake.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/** An object store that counts its operations and fails a chosen one. */
final class FaultyStore implements ObjectStore {
  final MemoryObjectStore delegate = new MemoryObjectStore();
  int operationCount;
  int failingOperationIndex = -1;
  long writtenBytes;
  long rangeReadBytes;

  private void countOperation() {
    if (operationCount++ == failingOperationIndex) {
      throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "injected failure");
    }
  }

  @Override
  public void put(String name, List<ByteBuffer> content) {
    delegate.put(name, content);
    writtenBytes += content.stream().mapToInt(ByteBuffer::remaining).sum();
    countOperation();
  }

  @Override
  public ByteBuffer readRange(String name, long offset, int length) {
    countOperation();
    rangeReadBytes += length;
    return delegate.readRange(name, offset, length);
  }

  @Override
  public ByteBuffer readObject(String name) {
    countOperation();
    return delegate.readObject(name);
  }

  @Override
  public void delete(Collection<String> names) {
    for (String name : names) {
      countOperation();
      delegate.delete(List.of(name));
    }
  }

  @Override
  public List<String> list(String namespace) {
    countOperation();
    return delegate.list(namespace);
  }
}
