package io.foldlake.faulttests.blackbox;

import io.foldlake.table.metadata.MergeOptions.Rule;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the rows of a commit from its id, so that the history needs only ids.
 *
 * <p>Every upsert has a unique version, which names its commit and determines its other columns.
 * Each commit also upserts the marker key of its writer, and so appears in the changelog.
 *
 * <p>The column {@code number} is what {@code rule} orders by, sums or lets odd writers omit. It is
 * 0 for markers and under last write.
 */
record Traffic(long seed, int keyCount, Rule rule) {
  /** The version of a delete, and of a key without a row. */
  static final long ABSENT = 0;

  /** Keys below this are markers, and equal the index of their writer. */
  static final int MARKER_KEY_COUNT = 64;

  /** The writer that inserts every key once, in key order. */
  static final int PRELOAD_WRITER_INDEX = 0;

  /** Writers from this index on have no writer id, and their commits no order among each other. */
  static final int FIRST_RAW_WRITER_INDEX = 5;

  static final int MEAN_ROW_COUNT = 225;
  static final int AMOUNT_BOUND = 1000;
  private static final int PRELOAD_ROW_COUNT = 20_000;
  private static final int HOT_KEY_COUNT = 16;
  private static final int ROW_INDEX_BITS = 16;

  /** Set in the versions whose payload is never null, since an aggregation would skip it. */
  private static final long PAYLOAD_FLAG = 1L << (ROW_INDEX_BITS - 1);

  /** The rows of a commit, in order. {@code numbers} is null if it omits that column. */
  record Commit(int[] keys, long[] versions, long @Nullable [] numbers) {}

  Map<String, String> createMergeOptions() {
    String name = rule.name().toLowerCase(Locale.ROOT);
    return switch (rule) {
      case VERSION -> Map.of("merge_rule", name, "version_column", "number");
      case AGGREGATION -> Map.of("merge_rule", name, "aggregate.number", "sum");
      default -> Map.of("merge_rule", name);
    };
  }

  /** Returns what identifies a stored row, which is its version if its number is 0. */
  static long identifyRow(long version, long number) {
    return version + number * 0x9E3779B97F4A7C15L;
  }

  static long createCommitId(int writerIndex, long sequence) {
    return (long) writerIndex << 32 | sequence;
  }

  static int getWriterIndex(long commitId) {
    return (int) (commitId >>> 32);
  }

  static int getSequence(long commitId) {
    return (int) commitId;
  }

  /** Returns the source position of a commit. Only the even Java writers send one. */
  static @Nullable String getSourcePosition(long commitId) {
    return getWriterIndex(commitId) % 2 == 0 && getSequence(commitId) > 0
        ? "offset " + getSequence(commitId)
        : null;
  }

  static String formatCommitId(long commitId) {
    return "writer=%d sequence=%d".formatted(getWriterIndex(commitId), getSequence(commitId));
  }

  static long getCommitId(long version) {
    return version >>> ROW_INDEX_BITS;
  }

  static long getAmount(long version) {
    return Math.floorMod(mixBits(version), AMOUNT_BOUND);
  }

  /** Returns 0 to 48 characters, or null for a tenth of the versions. */
  static @Nullable String getPayload(long version) {
    long bits = mixBits(~version);
    return Math.floorMod(bits, 10) == 0 && (version & PAYLOAD_FLAG) == 0
        ? null
        : Long.toHexString(bits).repeat((int) (bits >>> 62));
  }

  static long mixBits(long value) {
    long bits = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L + 1;
    bits = (bits ^ bits >>> 27) * 0x94d049bb133111ebL;
    return bits ^ bits >>> 31;
  }

  int getPreloadCommitCount() {
    return Math.ceilDiv(keyCount - MARKER_KEY_COUNT, PRELOAD_ROW_COUNT);
  }

  Commit generateCommit(long commitId) {
    SplittableRandom random = new SplittableRandom(mixBits(seed) ^ commitId);
    boolean isPreload = getWriterIndex(commitId) == PRELOAD_WRITER_INDEX;
    int firstKey = MARKER_KEY_COUNT + (getSequence(commitId) - 1) * PRELOAD_ROW_COUNT;
    int changeCount =
        isPreload
            ? Math.min(PRELOAD_ROW_COUNT, keyCount - firstKey)
            : random.nextInt(random.nextInt(200) == 0 ? 10_000 : 400);
    // Under first row, a delete of the marker key precedes its upsert.
    int rowCount = changeCount + (rule == Rule.FIRST_ROW ? 2 : 1);
    int[] keys = new int[rowCount];
    long[] versions = new long[rowCount];
    long[] numbers = new long[rowCount];
    long firstVersion = commitId << ROW_INDEX_BITS | (rule == Rule.AGGREGATION ? PAYLOAD_FLAG : 0);
    for (int row = 0; row < changeCount; row++) {
      keys[row] = isPreload ? firstKey + row : drawKey(random);
      boolean isDelete = !isPreload && random.nextInt(100) < 15;
      versions[row] = isDelete ? ABSENT : firstVersion | row;
      numbers[row] = rule == Rule.LAST_WRITE ? 0 : getSequence(commitId) / 8 + random.nextLong(6);
    }
    Arrays.fill(keys, changeCount, rowCount, getWriterIndex(commitId));
    versions[rowCount - 1] = firstVersion | changeCount;
    boolean omitsNumbers = rule == Rule.PARTIAL_UPDATE && getWriterIndex(commitId) % 2 == 1;
    return new Commit(keys, versions, omitsNumbers ? null : numbers);
  }

  /** Returns the keys of a lookup, which can repeat. */
  int[] generateLookupKeys(long lookupSeed) {
    SplittableRandom random = new SplittableRandom(lookupSeed);
    return IntStream.range(0, 32).map(_ -> drawKey(random)).toArray();
  }

  /** A fifth of the keys are hot, two fifths log-uniform, and the rest uniform. */
  private int drawKey(SplittableRandom random) {
    int range = keyCount - MARKER_KEY_COUNT;
    return MARKER_KEY_COUNT
        + switch (random.nextInt(5)) {
          case 0 -> random.nextInt(HOT_KEY_COUNT);
          case 1, 2 -> (int) Math.pow(range, random.nextDouble()) - 1;
          default -> random.nextInt(range);
        };
  }
}
