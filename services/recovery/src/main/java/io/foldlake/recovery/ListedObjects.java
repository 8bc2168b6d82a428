package io.foldlake.recovery;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A read-only view of the objects in one listing of a table. It tells an object that was deleted
 * from one that cannot be read, which must fail a recovery rather than shorten a table's history.
 */
final class ListedObjects implements ObjectStore {
  private static final class UnlistedObjectException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final ObjectStore store;
  private final Set<String> names;

  ListedObjects(ObjectStore store, List<String> listedNames) {
    this.store = store;
    names = new LinkedHashSet<>(listedNames);
  }

  /** Returns false if {@code action} reads or checks an object that is not listed. */
  boolean hasAllObjects(Runnable action) {
    try {
      action.run();
      return true;
    } catch (RuntimeException e) {
      if (Futures.unwrapFailure(e) instanceof UnlistedObjectException) {
        return false;
      }
      throw e;
    }
  }

  void checkListed(String name) {
    if (!names.contains(name)) {
      throw new UnlistedObjectException();
    }
  }

  long findMaxEpoch(long minEpoch) {
    return names.stream()
        .flatMap(name -> ObjectRef.parseName(name).stream())
        .mapToLong(ObjectRef::epoch)
        .reduce(minEpoch, Math::max);
  }

  @Override
  public ByteBuffer readRange(String name, long offset, int length) {
    return readListed(name, () -> store.readRange(name, offset, length));
  }

  @Override
  public ByteBuffer readObject(String name) {
    return readListed(name, () -> store.readObject(name));
  }

  private ByteBuffer readListed(String name, Supplier<ByteBuffer> read) {
    checkListed(name);
    try {
      return read.get();
    } catch (FoldlakeException e) {
      checkFailureIsPermanent(store, name, e);
      throw new UnreadableObjectException(e.getCode(), e.getDetail(), name);
    }
  }

  /** Throws TEMPORARILY_REFUSED if a later read can succeed, so that nothing is given up for it. */
  static void checkFailureIsPermanent(ObjectStore store, String name, FoldlakeException failure) {
    if (failure.getCode().isRetryable()
        || (failure.getCode() == ErrorCode.DATA_UNAVAILABLE && !store.isLost(name))) {
      throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, failure.getDetail(), failure);
    }
  }

  @Override
  public List<String> list(String namespace) {
    return List.copyOf(names);
  }

  @Override
  public void put(String name, List<ByteBuffer> content) {
    throw new UnsupportedOperationException("a recovery writes no object of a table");
  }

  @Override
  public void delete(Collection<String> deletedNames) {
    throw new UnsupportedOperationException("a recovery deletes no object of a table");
  }
}
