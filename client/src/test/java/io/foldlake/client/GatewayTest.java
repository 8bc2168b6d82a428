package io.foldlake.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.NettyChannelBuilder;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateway belongs to no pool, so no timer runs its failure detector. */
class GatewayTest extends ScriptedClusterTest {
  @ParameterizedTest
  @CsvSource({"false, 350, true", "true, 900, false"})
  void checksSilentStreamLaterThanSilentRequest(
      boolean canBeIdle, long silenceMillis, boolean expectsReport) {
    long startNanos = System.nanoTime();
    Gateway gateway =
        new Gateway(
            cluster.gateways.get(0).proxy.getEndpoint(),
            address ->
                NettyChannelBuilder.forAddress(address.host(), address.port())
                    .usePlaintext()
                    .build(),
            new LivenessReports());
    try {
      GatewayCall call =
          gateway.startCall(
              FlightMethod.DO_GET,
              new GatewayCall.Listener() {
                @Override
                public void handleMessage(GatewayCall source, byte[] message) {}

                @Override
                public void handleClose(GatewayCall source, CallFailure failure) {}
              });
      if (canBeIdle) {
        call.allowIdleness();
      }
      long silenceNanos = TimeUnit.MILLISECONDS.toNanos(silenceMillis);
      long overdueNanos = System.nanoTime() + silenceNanos + 1;

      assertThat(gateway.needsCheck(startNanos + silenceNanos)).isFalse();
      assertThat(gateway.needsCheck(overdueNanos)).isTrue();
      assertThat(gateway.needsLivenessReport(overdueNanos)).isEqualTo(expectsReport);
    } finally {
      gateway.closeGateway();
    }
  }
}
