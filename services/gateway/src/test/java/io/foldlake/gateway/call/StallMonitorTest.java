package io.foldlake.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallMonitorTest {
  /** The call has a backlog of 5 MB, none of which gRPC reports as sent during 30 checks. */
  @ParameterizedTest
  @CsvSource({
    "slow link, 125000, 30",
    "stopped reader, 0, 0",
    "trickle, 1000, 0",
    "other calls of the connection, 2000000, 2"
  })
  void countsTheOutputOfTheSocketUpToTheBacklog(
      String description, long bytesPerCheck, long expectedCheckIndex) {
    long backlogBytes = 5_000_000;
    var activity = new StallMonitor.CallActivity(0, false, backlogBytes, false, false);
    var progress = new StallMonitor.Progress(0, 0, 0, 0);
    for (int checkIndex = 1; checkIndex <= 30; checkIndex++) {
      progress =
          progress.followActivity(activity, checkIndex * bytesPerCheck, backlogBytes, checkIndex);
    }
    assertThat(progress.checkIndex()).as(description).isEqualTo(expectedCheckIndex);
  }
}
