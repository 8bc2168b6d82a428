package io.foldlake.table.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.KeyColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyTournamentTest {
  private record Entry(String key, int run) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersKeysAndThenNewestRuns(boolean isNumber) {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<KeyColumn> runs = new ArrayList<>();
      List<Entry> expected = new ArrayList<>();
      for (int run = 0; run <= seed % 21; run++) {
        KeyColumn keys = generateKeys(random, isNumber);
        runs.add(keys);
        for (int row = 0; row < keys.rowCount(); row++) {
          expected.add(new Entry(HexFormat.of().formatHex(keys.getKey(row)), run));
        }
      }
      expected.sort(Comparator.comparing(Entry::key).thenComparingInt(entry -> -entry.run()));
      assertThat(mergeRuns(runs)).as("seed=%d", seed).isEqualTo(expected);
    }
  }

  private static List<Entry> mergeRuns(List<KeyColumn> runs) {
    KeyTournament tournament = new KeyTournament(runs.size());
    for (int run = 0; run < runs.size(); run++) {
      tournament.addRun(run, runs.get(run).rowCount() == 0 ? null : runs.get(run), 0);
    }
    List<Entry> merged = new ArrayList<>();
    int[] rows = new int[runs.size()];
    while (tournament.getWinner() != KeyTournament.NO_RUN) {
      int run = tournament.getWinner();
      KeyColumn keys = runs.get(run);
      String key = HexFormat.of().formatHex(keys.getKey(rows[run]++));
      assertThat(tournament.isRepeatedKey())
          .isEqualTo(!merged.isEmpty() && merged.getLast().key().equals(key));
      merged.add(new Entry(key, run));
      tournament.advanceWinner(rows[run] < keys.rowCount() ? keys : null, rows[run]);
    }
    return merged;
  }

  /** Returns extreme numbers, or keys that are prefixes of each other and end in zero bytes. */
  private static KeyColumn generateKeys(SplittableRandom random, boolean isNumber) {
    TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (int count = random.nextInt(30); count > 0; count--) {
      byte[] key = new byte[isNumber ? Long.BYTES : random.nextInt(18)];
      Arrays.fill(key, (byte) -random.nextInt(2));
      if (key.length > 0 && random.nextBoolean()) {
        key[random.nextInt(key.length)] = (byte) (random.nextInt(3) + 127);
      }
      keys.add(key);
    }
    KeyColumn column =
        KeyColumn.wrapEncodings(
            (BytesColumn)
                ColumnValues.buildColumn(ColumnType.of(ColumnType.Kind.BINARY), List.copyOf(keys)));
    return isNumber ? new KeyColumn(column.rowCount(), column.prefixes(), null) : column;
  }
}
