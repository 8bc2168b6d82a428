package io.foldlake.gateway;

import java.time.Duration;
import java.util.Map;
import java.util.function.Function;

/** The actions that keep a snapshot for a limited time, so that a client's crash leaks nothing. */
final class PinActions {
  private static final Duration LEASE_DURATION = Duration.ofHours(1);

  private final GatewayContext context;

  PinActions(GatewayContext context) {
    this.context = context;
  }

  void registerActions(Map<String, Function<JsonRequest, Object>> actions) {
    actions.put("pin_snapshot", this::pinSnapshot);
    actions.put("unpin_snapshot", this::unpinSnapshot);
  }

  private Object pinSnapshot(JsonRequest request) {
    String tableId = context.openTable(request.allowFields("pin", "snapshot_id")).getTableId();
    context
        .tables()
        .getCoordinator()
        .setPin(tableId, getPinId(request), request.getSnapshotId("snapshot_id"), LEASE_DURATION);
    return Map.of();
  }

  private Object unpinSnapshot(JsonRequest request) {
    String tableId = context.openTable(request.allowFields("pin")).getTableId();
    context.tables().getCoordinator().deletePin(tableId, getPinId(request));
    return Map.of();
  }

  /** The prefix keeps clients away from the pins of gateways. */
  private static String getPinId(JsonRequest request) {
    return "client:" + request.getName("pin");
  }
}
