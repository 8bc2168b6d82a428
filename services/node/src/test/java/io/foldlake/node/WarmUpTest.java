package io.foldlake.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @TempDir Path directory;

  @Test
  void commitsInTwoTermsLooksUpRowsAndLeavesNoFile() throws IOException {
    assertThat(WarmUp.runWarmUp(directory, true)).isEqualTo(24);
    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths.filter(Files::isRegularFile)).isEmpty();
    }
  }

  @Test
  void failureDoesNotStopTheNode() throws IOException {
    Path blockingFile = Files.writeString(directory.resolve("warm-up"), "not a directory");
    WarmUp.tryWarmUp(directory, true);
    assertThat(blockingFile).hasContent("not a directory");
  }
}
