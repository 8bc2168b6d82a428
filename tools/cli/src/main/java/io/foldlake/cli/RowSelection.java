package io.foldlake.cli;

import io.foldlake.common.FoldlakeException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code scan} and {@code changes} share. */
final class RowSelection {
  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN",
      description = "The columns to print. Default: all.")
  @Nullable List<String> columns;

  @Option(
      names = "--buckets",
      split = ",",
      paramLabel = "INDEX",
      description = "The buckets to read. Default: all.")
  @Nullable List<Integer> buckets;

  @Option(names = "--limit", paramLabel = "COUNT", description = "Stop after this many rows.")
  @Nullable Long limit;

  long getMaxRowCount() {
    if (limit != null && limit < 0) {
      throw FoldlakeException.invalidArgument("limit=%d must not be negative", limit);
    }
    return limit == null ? Long.MAX_VALUE : limit;
  }
}
