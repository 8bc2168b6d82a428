package io.foldlake.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketLocatorTest extends ScriptedClusterTest {
  @Override
  int getGatewayCount() {
    return 4;
  }

  private long countGatewaysWithAction(String type) {
    return cluster.gateways.stream().filter(gateway -> gateway.actionTypes.contains(type)).count();
  }

  private void observeCurrentVersion(BucketLocator locator) {
    locator.observeMarker(
        Json.parseValue(Json.encodeObject("routing_version", cluster.bucketOwners.hashCode())));
  }

  private static void awaitChangelogNodes(BucketLocator locator, List<String> expected) {
    do {
      locator.awaitLocations(0L);
    } while (!locator.getLocations(0L).changelogNodes().equals(expected));
  }

  @Test
  void requestsLocationsOnlyAfterMarkerWithOtherVersion() {
    cluster.bucketOwners = List.of(1, 2);
    BucketLocator locator = new BucketLocator(table, Duration.ZERO);
    awaitChangelogNodes(locator, List.of("n1", "n2"));
    observeCurrentVersion(locator);
    locator.awaitLocations(0L);
    cluster.gateways.forEach(gateway -> gateway.actionTypes.clear());

    for (int index = 0; index < 10; index++) {
      locator.awaitLocations(0L);
    }
    assertThat(countGatewaysWithAction("locate_buckets")).isZero();

    cluster.bucketOwners = List.of(3, 2);
    observeCurrentVersion(locator);
    awaitChangelogNodes(locator, List.of("n3", "n2"));
  }

  @Test
  void requestsNoLocationsWhileOneOwnerWritesAllChanges() {
    cluster.bucketOwners = List.of(1, 1);
    BucketLocator locator = new BucketLocator(table, Duration.ZERO);
    awaitChangelogNodes(locator, List.of("n1", "n1"));
    locator.observeSingleStream(1);
    locator.awaitLocations(0L);
    cluster.gateways.forEach(gateway -> gateway.actionTypes.clear());

    for (int index = 0; index < 10; index++) {
      locator.awaitLocations(0L);
    }
    assertThat(countGatewaysWithAction("locate_buckets")).isZero();

    cluster.bucketOwners = List.of(1, 2);
    locator.observeSingleStream(2);
    awaitChangelogNodes(locator, List.of("n1", "n2"));
    locator.observeSingleStream(1);
    cluster.bucketOwners = List.of(3, 2);
    awaitChangelogNodes(locator, List.of("n3", "n2"));
  }

  @Test
  void sendsRequestsToGatewayOfStream() {
    GatewayPool pool = table.getPool();
    for (Gateway gateway : pool.listGateways()) {
      UnaryCall.startAttempt(
              gateway,
              FlightMethod.DO_ACTION,
              Gateway.encodeAction("check_health", Json.encodeObject()))
          .join();
    }
    cluster.bucketOwners = List.of(1, 2);
    BucketLocator locator = new BucketLocator(table, Duration.ZERO);
    locator.setStreamGateway(requireNonNull(pool.findNodeGateway("n3")));

    for (int index = 0; index < 8; index++) {
      locator.awaitLocations(0L);
    }

    assertThat(countGatewaysWithAction("locate_buckets")).isEqualTo(1);
    assertThat(cluster.gateways.get(3).actionTypes).contains("locate_buckets");
  }

  @Test
  void opensConnectionForHintsOnlyAfterFailure() {
    try (FoldlakeClient other = cluster.connectClient(Duration.ZERO)) {
      GatewayPool pool = other.getPool();
      Runnable sendActions =
          () -> {
            for (int index = 0; index < 8; index++) {
              pool.tryAction("locate_buckets", Json.encodeObject()).join();
            }
          };
      sendActions.run();
      // A late reply makes the failure detector connect to a further gateway.
      assertThat(cluster.gateways.subList(1, 4))
          .allMatch(gateway ->
              !gateway.actionTypes.contains("locate_buckets")
                  || cluster.gateways.stream().anyMatch(any -> any.healthCheckCount.get() > 0));

      cluster.findActionError = type -> "injected failure";
      sendActions.run();
      assertThat(countGatewaysWithAction("locate_buckets")).isGreaterThan(1);
    }
  }
}
