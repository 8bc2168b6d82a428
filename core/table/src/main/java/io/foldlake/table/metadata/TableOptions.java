package io.foldlake.table.metadata;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The validated options of a table. */
public record TableOptions(
    long snapshotRetentionMillis,
    long changelogRetentionMillis,
    long consumerMaxLagMillis,
    long writerRetentionMillis,
    int maxSortedRuns,
    MergeOptions merge,
    @Nullable RowTtl rowTtl) {
  public static final int MIN_SORTED_RUNS_LIMIT = 4;
  public static final int MAX_SORTED_RUNS_LIMIT = 256;

  private static final Pattern DURATION = Pattern.compile("(\\d{1,13})(ms|s|m|h|d)");
  private static final long MAX_DURATION_DAYS = 36_500;

  /** The duration units and their milliseconds, largest first. */
  private static final List<Map.Entry<String, Long>> UNITS =
      List.of(
          Map.entry("d", 86_400_000L),
          Map.entry("h", 3_600_000L),
          Map.entry("m", 60_000L),
          Map.entry("s", 1000L),
          Map.entry("ms", 1L));

  private static final SortedMap<String, String> DEFAULTS =
      new TreeMap<>(
          Map.of(
              "snapshot_retention", "1h",
              "changelog_retention", "24h",
              "consumer_max_lag", "7d",
              "writer_retention", "30d",
              "max_sorted_runs", "32"));

  /** Parses the public option names, applying defaults. Throws INVALID_ARGUMENT. */
  public static TableOptions parseOptions(Map<String, String> options) {
    Map<String, String> values = new TreeMap<>(DEFAULTS);
    options.forEach((name, value) -> {
      if (!MergeOptions.isMergeOption(name)
          && !RowTtl.OPTION_NAMES.contains(name)
          && values.put(name, value) == null) {
        throw new FoldlakeException(
            ErrorCode.INVALID_ARGUMENT,
            "unknown option=%s; options=%s"
                .formatted(
                    name,
                    Stream.of(DEFAULTS.keySet(), MergeOptions.OPTION_NAMES, RowTtl.OPTION_NAMES)
                        .flatMap(Collection::stream)
                        .toList()));
      }
    });
    return new TableOptions(
        parseMillis(values, "snapshot_retention"),
        parseMillis(values, "changelog_retention"),
        parseMillis(values, "consumer_max_lag"),
        parseMillis(values, "writer_retention"),
        parseMaxSortedRuns(String.valueOf(values.get("max_sorted_runs"))),
        MergeOptions.parseOptions(options),
        RowTtl.parseOptions(options));
  }

  static long parseMillis(Map<String, String> values, String name) {
    Matcher matcher = DURATION.matcher(String.valueOf(values.get(name)));
    if (matcher.matches()) {
      long count = Long.parseLong(matcher.group(1));
      for (Map.Entry<String, Long> unit : UNITS) {
        if (unit.getKey().equals(matcher.group(2))
            && count <= TimeUnit.DAYS.toMillis(MAX_DURATION_DAYS) / unit.getValue()) {
          return count * unit.getValue();
        }
      }
    }
    throw new FoldlakeException(
        ErrorCode.INVALID_ARGUMENT,
        "option %s=%s is not an integer followed by ms, s, m, h or d, of at most %dd"
            .formatted(name, values.get(name), MAX_DURATION_DAYS));
  }

  private static int parseMaxSortedRuns(String value) {
    int count = value.matches("\\d{1,9}") ? Integer.parseInt(value) : -1;
    if (count < MIN_SORTED_RUNS_LIMIT || count > MAX_SORTED_RUNS_LIMIT) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "option max_sorted_runs=%s is not an integer from %d to %d"
              .formatted(value, MIN_SORTED_RUNS_LIMIT, MAX_SORTED_RUNS_LIMIT));
    }
    return count;
  }

  /** See {@link MergeOptions#followColumns}. */
  TableOptions followColumns(TableSchema source, TableSchema target) {
    return new TableOptions(
        snapshotRetentionMillis,
        changelogRetentionMillis,
        consumerMaxLagMillis,
        writerRetentionMillis,
        maxSortedRuns,
        merge.followColumns(source, target),
        rowTtl == null ? null : rowTtl.followColumn(source, target));
  }

  /** Returns the number of runs from which the commits to a bucket are paced. */
  public int getPacedSortedRuns() {
    return maxSortedRuns * 3 / 4;
  }

  /** Returns every option in its public form. */
  public SortedMap<String, String> formatOptions() {
    SortedMap<String, String> options = merge.formatOptions();
    options.putAll(
        Map.of(
            "snapshot_retention", formatDuration(snapshotRetentionMillis),
            "changelog_retention", formatDuration(changelogRetentionMillis),
            "consumer_max_lag", formatDuration(consumerMaxLagMillis),
            "writer_retention", formatDuration(writerRetentionMillis),
            "max_sorted_runs", Integer.toString(maxSortedRuns)));
    if (rowTtl != null) {
      options.put(RowTtl.DURATION_OPTION, formatDuration(rowTtl.durationMillis()));
      options.put(RowTtl.COLUMN_OPTION, rowTtl.column());
    }
    return options;
  }

  private static String formatDuration(long millis) {
    for (Map.Entry<String, Long> unit : UNITS) {
      if (millis >= unit.getValue() && millis % unit.getValue() == 0) {
        return millis / unit.getValue() + unit.getKey();
      }
    }
    return "0s";
  }
}
