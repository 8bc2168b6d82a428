package io.foldlake.table.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputPositionsTest {
  private static final int WINDOW_ROW_COUNT = 1 << 26;

  @ParameterizedTest
  @ValueSource(longs = {1L << 31, 1L << 32, 1L << 40})
  void translatesPositionsOnBothSidesOfIntegerLimit(long limit) {
    OutputPositions positions = new OutputPositions();
    positions.getOffsets(0).add(3);
    positions
        .getOffsets(limit - WINDOW_ROW_COUNT)
        .add(WINDOW_ROW_COUNT - 2, WINDOW_ROW_COUNT - 1, 9);
    positions.getOffsets(limit).add(0, 3, 20);

    OutputPositions deleted = new OutputPositions();
    for (int rank : new int[] {0, 3, 5, 6}) {
      positions.copyPosition(rank, deleted);
    }

    assertThat(deleted.selectRows(0, 10).toArray()).containsExactly(3);
    assertThat(deleted.selectRows(limit - 10, 20).toArray()).containsExactly(9, 13);
    assertThat(deleted.selectRows(limit + 20, 1).toArray()).containsExactly(0);
  }

  @Test
  void leavesTheOriginalOfCopyUnchanged() {
    OutputPositions positions = new OutputPositions();
    positions.getOffsets(0).add(1);

    positions.copyPositions().getOffsets(0).add(2);

    assertThat(positions.selectRows(0, 10).toArray()).containsExactly(1);
  }
}
