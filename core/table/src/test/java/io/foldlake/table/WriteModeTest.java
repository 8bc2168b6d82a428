package io.foldlake.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.RecordCodec;
import io.foldlake.table.metadata.WriteMode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes of different releases exchange write modes during an upgrade. */
class WriteModeTest {
  record ModeWithoutRetractions(boolean isVerbatim, List<Integer> fieldIds) {}

  @Test
  void encodesModeWithoutRetractionsAsEarlierReleasesDo() {
    WriteMode mode = new WriteMode(false, List.of(1, 2));
    byte[] earlierBytes =
        RecordCodec.encodeRecord(new ModeWithoutRetractions(false, List.of(1, 2)));

    assertThat(RecordCodec.encodeRecord(mode)).isEqualTo(earlierBytes);
    assertThat(RecordCodec.decodeRecord(earlierBytes, WriteMode.class)).isEqualTo(mode);
  }
}
