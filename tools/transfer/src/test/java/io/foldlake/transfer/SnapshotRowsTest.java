package io.foldlake.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SnapshotRowsTest {
  private static final int COLUMN_COUNT = 1000;

  private static final class UnusedLookup implements UnavailableValues.RowLookup {
    @Override
    public List<@Nullable String @Nullable []> lookUpRows(List<DebeziumChange> changes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public @Nullable String @Nullable [] readDeletedRow(DebeziumChange change) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<@Nullable String[]> normalizeRows(List<DebeziumChange> changes) {
      throw new UnsupportedOperationException();
    }
  }

  private static DebeziumChange createRead(int key) {
    @Nullable String[] values = new String[COLUMN_COUNT];
    values[0] = Integer.toString(key);
    return new DebeziumChange(key + 1L, values, false, false, true, false, null);
  }

  @Test
  void boundsTheReadsOfAWideTableByTheirValueCount() {
    int[] keyIndexes = {0};
    var unconfirmedValues =
        new UnconfirmedValues(Collections.nCopies(COLUMN_COUNT, "column"), keyIndexes);
    var rows = new SnapshotRows(keyIndexes, new UnusedLookup(), unconfirmedValues);
    for (int key = 0; key <= 25_000; key++) {
      DebeziumChange read = createRead(key);
      rows.trackChange(read, read);
    }
    assertThat(rows.hasReadValues(createRead(0))).isFalse();
    assertThat(rows.hasReadValues(createRead(1))).isTrue();
  }
}
