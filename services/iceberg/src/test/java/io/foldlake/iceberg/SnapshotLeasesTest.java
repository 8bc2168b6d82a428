package io.foldlake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SnapshotLeasesTest {
  private record Pin(String tableId, long snapshotId, long endNanos) {}

  @Test
  void everyLoadStaysReadableWithFewPins() {
    Map<String, Pin> pins = new HashMap<>();
    var nowNanos = new AtomicLong();
    var leases =
        new SnapshotLeases(
            (tableId, pinId, snapshotId, duration) ->
                pins.put(
                    tableId + pinId,
                    new Pin(tableId, snapshotId, nowNanos.get() + duration.toNanos())),
            nowNanos::get);
    var random = new Random(1);

    for (int second = 0; second < 3600; second++) {
      nowNanos.set(TimeUnit.SECONDS.toNanos(second));
      // Concurrent loads can finish out of order.
      var location =
          new SnapshotLocation("table" + random.nextInt(2), 10 + second - random.nextInt(5));
      leases.extendLease(location);

      long requiredEndNanos = nowNanos.get() + SnapshotLeases.READABLE_DURATION.toNanos();
      assertThat(pins.values())
          .anyMatch(pin ->
              pin.tableId().equals(location.tableId())
                  && pin.snapshotId() <= location.snapshotId()
                  && pin.endNanos() >= requiredEndNanos);
    }
    assertThat(pins).hasSizeLessThan(200);
  }
}
