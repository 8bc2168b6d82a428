package io.foldlake.flink.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Fixtures of each version of the enumerator's state; see docs/formats/flink-state.md. */
class FlinkSourceStateTest {
  private static final String VERSION_1 =
      "000174"
          + "000170"
          + "0000000000000005"
          + "01"
          + "00000007"
          + "00000001"
          + "00000002"
          + "0000000000000005"
          + "01"
          + "0000000000000009";
  private static final String VERSION_2 = VERSION_1 + "00000001" + "00026964" + "00000003";

  private final StateSerializer<EnumeratorState> serializer =
      new StateSerializer<>(
          EnumeratorState.VERSION, EnumeratorState::writeState, EnumeratorState::readState);

  private static EnumeratorState createState(Map<String, Integer> fieldIds) {
    return new EnumeratorState(
        "t", "p", 5, true, 7, List.of(new BucketSplit(2, 5, true, 9)), fieldIds);
  }

  @Test
  void readsVersion1() throws IOException {
    assertThat(serializer.deserialize(1, HexFormat.of().parseHex(VERSION_1)))
        .isEqualTo(createState(Map.of()));
  }

  @Test
  void readsAndWritesVersion2() throws IOException {
    EnumeratorState state = createState(Map.of("id", 3));
    assertThat(serializer.deserialize(2, HexFormat.of().parseHex(VERSION_2))).isEqualTo(state);
    assertThat(HexFormat.of().formatHex(serializer.serialize(state))).isEqualTo(VERSION_2);
  }
}
