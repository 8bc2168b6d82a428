package io.foldlake.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.NettyChannelBuilder;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateway belongs to no pool, so no timer runs its failure detector. */
class GatewayTest extends ScriptedClusterTest {
  @ParameterizedTest
  @CsvSource({"false, 350, true", "true, 900, false"})
  void checksSilentStreamLaterThanSilentRequest(
      boolean canBeIdle, long silenceMillis, boolean expectsReport) {
    long startNanos = System.nanoTime();
    Gateway gateway = createGateway();
    try {
      GatewayCall call = startSilentCall(gateway);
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

  @Test
  void countsAStreamsSilenceFromBeforeItsReaderWaits() throws InterruptedException {
    Gateway gateway = createGateway();
    try {
      GatewayCall call = startSilentCall(gateway);
      call.allowIdleness();
      call.setWaiting(false);
      Thread.sleep(1000);
      long waitNanos = System.nanoTime();
      call.setWaiting(true);

      assertThat(gateway.needsCheck(waitNanos + TimeUnit.MILLISECONDS.toNanos(170))).isFalse();
      assertThat(gateway.needsCheck(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(180)))
          .isTrue();
    } finally {
      gateway.closeGateway();
    }
  }

  private Gateway createGateway() {
    return new Gateway(
        cluster.gateways.get(0).proxy.getEndpoint(),
        address ->
            NettyChannelBuilder.forAddress(address.host(), address.port()).usePlaintext().build(),
        new LivenessReports());
  }

  private static GatewayCall startSilentCall(Gateway gateway) {
    return gateway.startCall(
        FlightMethod.DO_GET,
        new GatewayCall.Listener() {
          @Override
          public void handleMessage(GatewayCall source, byte[] message) {}

          @Override
          public void handleClose(GatewayCall source, CallFailure failure) {}
        });
  }
}
