package io.foldlake.benchmarks;

import io.foldlake.benchmarks.workload.MergeRule;
import io.foldlake.benchmarks.workload.Profile;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.common.FoldlakeException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of {@code bench} that select a profile and override its sizes. */
final class WorkloadOptions {
  private static final long MAX_SECONDS = 86_400;

  @Option(
      names = "--profile",
      paramLabel = "peer|host|rehearsal|dunmore|peak|reads|shapes",
      converter = ProfileConverter.class,
      description = "The workload. Default: peer.")
  private Profile profile = Profile.PEER;

  @Option(names = "--rows", paramLabel = "N", description = "Rows to preload.")
  private @Nullable Long rowCount;

  @Option(names = "--rate", paramLabel = "N", description = "Changes a second, of all writers.")
  private @Nullable Long changesPerSecond;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description = "The measured period: seconds, or a number with s, m or h.")
  private @Nullable Long durationSeconds;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description =
          "Traffic before the measured period. Default: twice as long, at most 30s (rehearsal: 90s).")
  private @Nullable Long warmupSeconds;

  @Option(names = "--buckets", paramLabel = "N", description = "Buckets of the table.")
  private @Nullable Long bucketCount;

  @Option(names = "--writers", paramLabel = "N", description = "Concurrent writers.")
  private @Nullable Long writerCount;

  @Option(
      names = "--readers",
      paramLabel = "N",
      description =
          "Live readers; a quarter read full rows. With 0, one reader starts after the traffic.")
  private @Nullable Long readerCount;

  @Option(
      names = "--reader-parallelism",
      paramLabel = "N",
      description = "Subtasks of each reader, which divide the buckets as the Flink source does.")
  private @Nullable Long readerParallelism;

  @Option(
      names = "--side-tables",
      paramLabel = "N",
      description = "Other tables, each with a commit of 100 rows a second and a reader.")
  private @Nullable Long sideTableCount;

  @Option(
      names = "--batched-lookup-rate",
      paramLabel = "N",
      description = "Keys a second that are looked up in batches of 1,000.")
  private @Nullable Long batchedKeysPerSecond;

  @Option(
      names = "--lookup-rate",
      paramLabel = "N",
      description = "Lookups of one key a second. With 0 there are no batches or scans either.")
  private @Nullable Long lookupsPerSecond;

  @Option(
      names = "--scan-interval",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description = "Time between the analysts' scans. Default: 10s, or a third of the duration.")
  private @Nullable Long scanIntervalSeconds;

  @Option(
      names = "--hot-bucket",
      paramLabel = "PERCENT",
      description = "The share of updates, deletes and lookups that is moved into one bucket.")
  private @Nullable Long hotBucketPercent;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the rows and the traffic. Default: a new one.")
  private @Nullable Long seed;

  @Option(
      names = "--merge-rule",
      paramLabel = "RULE",
      description = "last_write (the default), version, partial_update, first_row or aggregation.")
  private MergeRule mergeRule = MergeRule.LAST_WRITE;

  /** Throws INVALID_ARGUMENT if the merge rule would not apply to all that the run measures. */
  void checkMergeRule(boolean isComparison) {
    if (mergeRule != MergeRule.LAST_WRITE
        && (isComparison || profile == Profile.READS || profile == Profile.SHAPES)) {
      throw FoldlakeException.invalidArgument(
          "--merge-rule needs --profile peer, host, rehearsal, dunmore or peak, without --compare");
    }
  }

  Profile getProfile() {
    return profile;
  }

  boolean hasRowCount() {
    return rowCount != null;
  }

  /** Without {@code --seed}, each call draws a new seed. */
  Workload createWorkload() {
    Profile.Sizes defaults = profile.getDefaultSizes();
    Profile.Sizes sizes =
        new Profile.Sizes(
            selectValue("--rows", rowCount, defaults.rowCount(), 1, 1_000_000_000_000L),
            selectValue("--rate", changesPerSecond, defaults.changesPerSecond(), 1, 100_000_000),
            (int)
                selectValue(
                    "--duration", durationSeconds, defaults.durationSeconds(), 1, MAX_SECONDS),
            (int) selectValue("--buckets", bucketCount, defaults.bucketCount(), 1, 65_536),
            (int) selectValue("--writers", writerCount, defaults.writerCount(), 1, 10_000),
            (int) selectValue("--readers", readerCount, defaults.readerCount(), 0, 10_000),
            (int)
                selectValue(
                    "--lookup-rate", lookupsPerSecond, defaults.lookupsPerSecond(), 0, 10_000_000),
            readerParallelism == null
                ? defaults.readerParallelism()
                : (int) selectValue("--reader-parallelism", readerParallelism, 1, 1, 1024),
            (int)
                selectValue(
                    "--batched-lookup-rate",
                    batchedKeysPerSecond,
                    defaults.batchedKeysPerSecond(),
                    0,
                    10_000_000),
            (int) selectValue("--side-tables", sideTableCount, defaults.sideTableCount(), 0, 1000));
    checkTrafficOptions(sizes);
    int warmup =
        (int)
            selectValue(
                "--warmup",
                warmupSeconds,
                Math.min(profile.getMaxDefaultWarmupSeconds(), 2 * sizes.durationSeconds()),
                0,
                MAX_SECONDS);
    Workload workload =
        profile.createWorkload(
            sizes, selectValue("--seed", seed, Traffic.drawSeed(), 0, Long.MAX_VALUE), warmup);
    return workload
        .withTraffic((int) selectValue("--hot-bucket", hotBucketPercent, 0, 0, 100), mergeRule)
        .withScanInterval(
            (int)
                selectValue(
                    "--scan-interval",
                    scanIntervalSeconds,
                    workload.schedule().scanIntervalSeconds(),
                    1,
                    sizes.durationSeconds()));
  }

  /** Throws INVALID_ARGUMENT for an option that the run would ignore. */
  private void checkTrafficOptions(Profile.Sizes sizes) {
    if ((profile == Profile.READS || profile == Profile.SHAPES)
        && (sizes.readerParallelism() > 1 || sizes.batchedKeysPerSecond() > 0)) {
      throw FoldlakeException.invalidArgument(
          "--reader-parallelism and --batched-lookup-rate need --profile peer, host, rehearsal, dunmore or peak");
    }
    if (batchedKeysPerSecond != null && batchedKeysPerSecond > 0 && sizes.lookupsPerSecond() == 0) {
      throw FoldlakeException.invalidArgument(
          "--batched-lookup-rate=%d needs a --lookup-rate above 0", batchedKeysPerSecond);
    }
  }

  /** Returns whether {@code workload} is one for which the profile's targets are defined. */
  boolean isStandardWorkload(Workload workload) {
    WorkloadOptions standard = new WorkloadOptions();
    standard.profile = profile;
    standard.seed = workload.traffic().seed();
    if (ProfileTargets.isHeadroomRun(profile, workload.traffic().changesPerSecond())) {
      standard.changesPerSecond = ProfileTargets.HEADROOM_CHANGES_PER_SECOND;
      standard.durationSeconds = (long) ProfileTargets.HEADROOM_SECONDS;
    }
    return standard.createWorkload().equals(workload);
  }

  static void checkRange(String option, long value, long min, long max) {
    if (value < min || value > max) {
      throw FoldlakeException.invalidArgument(
          "%s=%d must be from %d to %d", option, value, min, max);
    }
  }

  private static long selectValue(
      String option, @Nullable Long value, long defaultValue, long min, long max) {
    long selected = value == null ? defaultValue : value;
    checkRange(option, selected, min, max);
    return selected;
  }

  static final class ProfileConverter implements ITypeConverter<Profile> {
    @Override
    public Profile convert(String text) {
      return Stream.of(Profile.values())
          .filter(candidate -> candidate.name().equalsIgnoreCase(text))
          .findFirst()
          .orElseThrow(() ->
              new TypeConversionException(
                  "'%s' is not peer, host, rehearsal, dunmore, peak, reads or shapes"
                      .formatted(text)));
    }
  }

  static final class SecondsConverter implements ITypeConverter<Long> {
    private static final Pattern TIME = Pattern.compile("(\\d{1,9})([smh]?)");

    @Override
    public Long convert(String text) {
      Matcher matcher = TIME.matcher(text);
      if (!matcher.matches()) {
        throw new TypeConversionException(
            "'%s' is not a time such as 90, 90s, 5m or 1h".formatted(text));
      }
      return Long.parseLong(matcher.group(1))
          * Map.of("m", 60, "h", 3600).getOrDefault(matcher.group(2), 1);
    }
  }
}
