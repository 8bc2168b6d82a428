package io.foldlake.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import io.foldlake.runtime.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the logs that {@link StoredLogWriter} stored, one for each release. */
class StoredLogTest {
  static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/stored-logs");
  private static final int HEADER_BYTES = 5;

  /** An encoded log entry, and the release's snapshot after it. */
  record Step(byte[] entry, byte[] snapshot) {}

  record StoredLog(List<Step> steps) {}

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> paths = Files.list(FIXTURE_DIRECTORY)) {
      return paths.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void reachesTheStoredStateAfterEachEntry(Path fixture) throws IOException {
    List<Step> steps;
    try (var input = new GZIPInputStream(Files.newInputStream(fixture))) {
      steps = RecordCodec.decodeRecord(input.readAllBytes(), StoredLog.class).steps();
    }
    assertThat(steps).isNotEmpty();
    var replayedState = new CoordinatorState();
    for (Step step : steps) {
      LogEntry entry = LogEntry.decodeEntry(step.entry());
      assertContainsValues(entry.encodeEntry(), step.entry());
      replayedState.applyEntry(entry);
      assertContainsValues(replayedState.encodeSnapshot(), step.snapshot());
      var restoredState = new CoordinatorState();
      restoredState.restoreSnapshot(step.snapshot());
      assertContainsValues(restoredState.encodeSnapshot(), step.snapshot());
    }
  }

  /** A later format version can add fields. */
  private static void assertContainsValues(byte[] actual, byte[] stored) throws IOException {
    assertThat(readValuesByPath(actual)).containsAllEntriesOf(readValuesByPath(stored));
  }

  private static Map<String, String> readValuesByPath(byte[] envelope) throws IOException {
    Map<String, String> values = new TreeMap<>();
    try (JsonParser parser =
        new CBORFactory()
            .createParser(envelope, HEADER_BYTES, envelope.length - HEADER_BYTES - Integer.BYTES)) {
      while (parser.nextToken() != null) {
        if (parser.currentToken().isScalarValue()) {
          values.put(
              parser.getParsingContext().pathAsPointer().toString(),
              parser.getEmbeddedObject() instanceof byte[] bytes
                  ? HexFormat.of().formatHex(bytes)
                  : parser.getText());
        }
      }
    }
    return values;
  }
}
