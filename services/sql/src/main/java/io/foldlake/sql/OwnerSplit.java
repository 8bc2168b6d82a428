package io.foldlake.sql;

import io.foldlake.format.RowBatch;
import io.foldlake.server.api.PlanResults;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The results of a plan that the owners run. Any number of threads can open the split and share its
 * rows, and the first starts the plan.
 */
final class OwnerSplit implements RowSource.Split {
  private final Supplier<PlanResults> starter;
  private @Nullable PlanResults results;
  private boolean isClosed;

  OwnerSplit(Supplier<PlanResults> starter) {
    this.starter = starter;
  }

  @Override
  public synchronized Iterator<RowBatch> openSplit() {
    if (isClosed) {
      throw new CancellationException("the scan is closed");
    }
    if (results == null) {
      results = starter.get();
    }
    return Stream.generate(results::takeRows).takeWhile(Objects::nonNull).iterator();
  }

  @Override
  public synchronized void stopReadAhead() {
    if (results != null) {
      results.stopReadAhead();
    }
  }

  @Override
  public synchronized void closeSplit() {
    isClosed = true;
    if (results != null) {
      results.close();
    }
  }
}
