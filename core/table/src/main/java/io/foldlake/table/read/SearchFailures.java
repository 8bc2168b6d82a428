package io.foldlake.table.read;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.FoldlakeException;
import io.foldlake.table.metadata.ObjectRef;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The files that a search could not read, and the keys that need them. Buckets share files, so the
 * search continues after the first such file, to find all of its keys. It ends at a second one,
 * because each read can last until its timeout. Thread-safe.
 */
final class SearchFailures {
  private final Map<ObjectRef, FoldlakeException> errorsByFile = new ConcurrentHashMap<>();
  private final BitSet keyIndexes = new BitSet();
  private @Nullable ObjectRef firstNeededFile;

  void recordError(ObjectRef file, FoldlakeException error) {
    errorsByFile.putIfAbsent(file, error);
  }

  boolean hasError(ObjectRef file) {
    return !errorsByFile.isEmpty() && errorsByFile.containsKey(file);
  }

  /**
   * Adds keys that need {@code file}, which has an error. Throws if an earlier call had another
   * file.
   */
  synchronized void addKeys(ObjectRef file, int[] indexes) {
    Arrays.stream(indexes).forEach(keyIndexes::set);
    if (firstNeededFile == null) {
      firstNeededFile = file;
    } else if (!firstNeededFile.equals(file)) {
      throwFailure();
    }
  }

  /** Throws {@link KeyFailureException} if any key was added. */
  synchronized void throwFailure() {
    if (firstNeededFile != null) {
      throw new KeyFailureException(
          requireNonNull(errorsByFile.get(firstNeededFile)), (BitSet) keyIndexes.clone());
    }
  }
}
