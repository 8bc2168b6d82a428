package io.foldlake.gateway.actions;

import io.foldlake.coordinator.PinSummary;
import io.foldlake.gateway.call.GatewayContext;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.server.api.IcebergPins;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The actions that keep a snapshot for a limited time, so that a client's crash leaks nothing. */
public final class PinActions {
  private static final Duration LEASE_DURATION = Duration.ofHours(1);

  private final GatewayContext context;

  public PinActions(GatewayContext context) {
    this.context = context;
  }

  public void registerActions(Map<String, Function<JsonRequest, Object>> actions) {
    actions.put("pin_snapshot", this::pinSnapshot);
    actions.put("unpin_snapshot", this::unpinSnapshot);
    actions.put("release_iceberg_pins", this::releaseIcebergPins);
  }

  private Object releaseIcebergPins(JsonRequest request) {
    IcebergPins.releasePins(
        context.tables().getCoordinator(), context.openTable(request.allowFields()).getTableId());
    return Map.of();
  }

  private Object pinSnapshot(JsonRequest request) {
    request.allowFields("pin", "snapshot_id", "expected_version");
    return updatePin(request, request.getSnapshotId("snapshot_id"));
  }

  private Object unpinSnapshot(JsonRequest request) {
    return updatePin(request.allowFields("pin", "expected_version"), null);
  }

  private Object updatePin(JsonRequest request, @Nullable Long snapshotId) {
    return ConditionalUpdates.describeIfConditional(
        request,
        context
            .tables()
            .getCoordinator()
            .updateClientPin(
                context.openSnapshotTable(request).getTableId(),
                getPinId(request),
                snapshotId,
                LEASE_DURATION,
                ConditionalUpdates.findExpectedVersion(request),
                ConditionalUpdates.createRequester(request)));
  }

  /** The prefix keeps clients away from the pins of gateways. */
  private static String getPinId(JsonRequest request) {
    return PinSummary.CLIENT_PIN_PREFIX + request.getName("pin");
  }
}
