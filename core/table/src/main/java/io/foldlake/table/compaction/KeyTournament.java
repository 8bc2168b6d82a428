package io.foldlake.table.compaction;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.KeyColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A tree of losers over the current keys of ascending runs. The least key wins, and among equal
 * keys the run with the highest index.
 *
 * <p>A match compares two numbers, and reads the keys only if those are equal. A key of one number
 * is its own code. Any other has an offset-value code: the index and the value of the first digit
 * in which it differs from the key that last beat it, so that a common prefix costs nothing. A
 * digit is five bytes, padded with zeros, and their count.
 */
final class KeyTournament {
  static final int NO_RUN = -1;

  private static final int DIGIT_BYTES = 5;
  private static final int COUNT_BITS = 3;
  private static final int DIGIT_BITS = DIGIT_BYTES * Byte.SIZE + COUNT_BITS;
  private static final long MAX_DIGIT_INDEX = (Long.MAX_VALUE >>> DIGIT_BITS) - 1;
  private static final long EQUAL_CODE = 0;
  private static final long ENDED_CODE = Long.MAX_VALUE;

  // The current key of each run, or null after its end.
  private final @Nullable KeyColumn[] keys;
  private final int[] rows;

  // The loser of each match. Node n has the parent n / 2, and run r is the leaf keys.length + r.
  private final int[] loserRuns;
  private final long[] loserCodes;

  private int winnerRun;
  private long winnerCode;
  private boolean isRepeatedKey;

  KeyTournament(int runCount) {
    keys = new KeyColumn[runCount];
    rows = new int[runCount];
    loserRuns = new int[runCount];
    loserCodes = new long[runCount];
    Arrays.fill(loserRuns, NO_RUN);
  }

  /** Enters the first key of a run, or null if it has none. Called once for every run. */
  void addRun(int run, @Nullable KeyColumn runKeys, int row) {
    keys[run] = runKeys;
    rows[run] = row;
    playMatches(run, computeCode(runKeys, row, null, 0));
  }

  /** Returns the run with the least key, or {@link #NO_RUN} when all have ended. */
  int getWinner() {
    return keys[winnerRun] == null ? NO_RUN : winnerRun;
  }

  /** Returns whether the winner's key equals that of the previous winner. */
  boolean isRepeatedKey() {
    return isRepeatedKey;
  }

  /** Replaces the winner's key by the next one of its run, or by null at the end of the run. */
  @SuppressWarnings("ReferenceEquality") // Avoids the collector's barrier for most rows.
  void advanceWinner(@Nullable KeyColumn runKeys, int row) {
    int run = winnerRun;
    KeyColumn previousKeys = requireNonNull(keys[run]);
    long code = computeCode(runKeys, row, previousKeys, rows[run]);
    long repeatedCode = previousKeys.encodings() == null ? winnerCode : EQUAL_CODE;
    if (runKeys != previousKeys) {
      keys[run] = runKeys;
    }
    rows[run] = row;
    playMatches(run, code);
    isRepeatedKey = winnerCode == repeatedCode;
  }

  /** Plays from the leaf of {@code firstRun} to the root, or to a match that lacks an opponent. */
  private void playMatches(int firstRun, long firstCode) {
    int run = firstRun;
    long code = firstCode;
    for (int node = (keys.length + run) >>> 1; node > 0; node >>>= 1) {
      int otherRun = loserRuns[node];
      long otherCode = loserCodes[node];
      if (otherRun == NO_RUN) {
        loserRuns[node] = run;
        loserCodes[node] = code;
        return;
      }
      if (otherCode == code) {
        run = resolveTie(node, run, otherRun);
        continue;
      }
      // Without a branch, which would be mispredicted every other time.
      long difference = otherCode - code;
      long swapMask = (difference ^ ((otherCode ^ code) & (difference ^ otherCode))) >> 63;
      int runChange = (run ^ otherRun) & (int) swapMask;
      long codeChange = (code ^ otherCode) & swapMask;
      loserRuns[node] = otherRun ^ runChange;
      loserCodes[node] = otherCode ^ codeChange;
      run ^= runChange;
      code ^= codeChange;
    }
    winnerRun = run;
    winnerCode = code;
  }

  /** Stores the loser of two runs with equal codes at {@code node}, and returns the winner. */
  private int resolveTie(int node, int firstRun, int secondRun) {
    KeyColumn first = keys[firstRun];
    KeyColumn second = keys[secondRun];
    if (first == null || second == null) {
      loserRuns[node] = first == null ? firstRun : secondRun;
      return first == null ? secondRun : firstRun;
    }
    int order = first.compareKey(rows[firstRun], second, rows[secondRun]);
    boolean isFirstWinner = order < 0 || (order == 0 && firstRun > secondRun);
    int winner = isFirstWinner ? firstRun : secondRun;
    int loser = isFirstWinner ? secondRun : firstRun;
    loserRuns[node] = loser;
    loserCodes[node] = computeCode(keys[loser], rows[loser], keys[winner], rows[winner]);
    return winner;
  }

  /** Returns the code of a key against a base that is not greater; a null base precedes all. */
  private static long computeCode(
      @Nullable KeyColumn keys, int row, @Nullable KeyColumn baseKeys, int baseRow) {
    if (keys == null) {
      return ENDED_CODE;
    }
    BytesColumn encodings = keys.encodings();
    if (encodings == null) {
      return keys.prefixes()[row] ^ Long.MIN_VALUE;
    }
    int start = encodings.offsets()[row];
    int end = encodings.offsets()[row + 1];
    int commonBytes = 0;
    if (baseKeys != null) {
      BytesColumn base = requireNonNull(baseKeys.encodings());
      commonBytes =
          Arrays.mismatch(
              encodings.data(),
              start,
              end,
              base.data(),
              base.offsets()[baseRow],
              base.offsets()[baseRow + 1]);
    }
    if (commonBytes < 0) {
      return EQUAL_CODE;
    }
    int digitIndex = commonBytes / DIGIT_BYTES;
    int digitStart = start + digitIndex * DIGIT_BYTES;
    long bytes =
        Bytes.getPrefix(encodings.data(), digitStart, end)
            >>> (Long.SIZE - DIGIT_BYTES * Byte.SIZE);
    return (MAX_DIGIT_INDEX - digitIndex) << DIGIT_BITS
        | bytes << COUNT_BITS
        | Math.min(DIGIT_BYTES, end - digitStart);
  }
}
