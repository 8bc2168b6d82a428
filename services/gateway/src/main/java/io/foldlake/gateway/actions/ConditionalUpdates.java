package io.foldlake.gateway.actions;

import io.foldlake.coordinator.Requester;
import io.foldlake.coordinator.TableState;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.security.Caller;
import io.foldlake.security.Right;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the actions that change a consumer, a tag or a pin have in common. */
final class ConditionalUpdates {
  private ConditionalUpdates() {}

  static @Nullable Long findExpectedVersion(JsonRequest request) {
    return request.findLong("expected_version", 0, Long.MAX_VALUE);
  }

  /** Throws PERMISSION_DENIED if a caller without the right {@code admin} assigns an owner. */
  static Requester createRequester(JsonRequest request) {
    Caller caller = Caller.getCurrent();
    String tableName = request.getName("table");
    String assignedOwner = request.findName("owner");
    if (assignedOwner != null) {
      caller.checkRight(Right.ADMIN, tableName);
    }
    return new Requester(
        caller.findTokenName(), caller.hasRight(Right.ADMIN, tableName), assignedOwner, tableName);
  }

  static Object describeUpdate(TableState.ConsumerUpdate update) {
    return JsonRequest.buildObject("applied", update.isApplied(), "version", update.version());
  }

  /** An unconditional change of a tag or a pin has an empty reply. */
  static Object describeIfConditional(JsonRequest request, TableState.ConsumerUpdate update) {
    return findExpectedVersion(request) == null ? Map.of() : describeUpdate(update);
  }
}
