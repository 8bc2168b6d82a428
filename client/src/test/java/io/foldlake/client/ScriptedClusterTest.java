package io.foldlake.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.time.Duration;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** The fixture of tests that run a client against scripted gateways. */
@Timeout(60)
abstract class ScriptedClusterTest {
  ScriptedCluster cluster;
  FoldlakeClient client;
  Table table;

  int getGatewayCount() {
    return 2;
  }

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ScriptedCluster(getGatewayCount());
    client = cluster.connectClient(Duration.ofSeconds(30));
    table = client.openTable("t");
  }

  @AfterEach
  void stopCluster() throws IOException {
    try {
      client.close();
    } finally {
      cluster.close();
    }
  }

  static void assertErrorCode(ErrorCode expectedCode, ThrowableAssert.ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            FoldlakeException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
