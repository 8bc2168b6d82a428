package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failure detection on networks with long round trips. */
class DistantNodeScenarioTest {
  private static Set<String> listSuspectedNodeIds(Scenario scenario) {
    return scenario.cluster.getLeader().getContext().membership().getView().suspectedNodeIds();
  }

  private static void setAllRoundTrips(Scenario scenario, int millis) {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.cluster.getNetwork().setDistance(node.getAddress(), Duration.ofMillis(millis));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 280})
  void clearsTheSuspicionOfADistantNodeAfterADelay(int roundTripMillis) {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode distant = scenario.findOtherNode(scenario.cluster.getLeader());
          SimulatedNetwork network = scenario.cluster.getNetwork();
          network.setDistance(distant.getAddress(), Duration.ofMillis(350));
          scenario.sleepSeconds(5);
          assertThat(listSuspectedNodeIds(scenario)).containsExactly(distant.getNodeId());
          network.setDistance(distant.getAddress(), Duration.ofMillis(roundTripMillis));
          scenario.sleepSeconds(13);
          for (int second = 0; second < 30; second++) {
            assertThat(listSuspectedNodeIds(scenario)).isEmpty();
            scenario.sleepSeconds(1);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 400, 600})
  void suspectsNoNodeWhileAllAreDistant(int roundTripMillis) {
    runScenario(
        Map.of(),
        scenario -> {
          setAllRoundTrips(scenario, roundTripMillis);
          scenario.sleepSeconds(10);
          for (int sample = 0; sample < 600; sample++) {
            assertThat(listSuspectedNodeIds(scenario)).isEmpty();
            scenario.cluster.getClient().sleep(Duration.ofMillis(100));
          }
          setAllRoundTrips(scenario, 0);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 400, 600})
  void commitsThroughEachGatewayWhileAllNodesAreDistant(int roundTripMillis) {
    runScenario(
        Map.of(),
        scenario -> {
          setAllRoundTrips(scenario, roundTripMillis);
          scenario.sleepSeconds(10);
          for (SimulatedNode gateway : scenario.cluster.getNodes()) {
            scenario.sendCommit(gateway, null, 0, putRange(0, 8, gateway.getNodeId()));
          }
          setAllRoundTrips(scenario, 0);
          assertThat(scenario.readChanges()).contains("+I 0=n0", "+U 0=n1", "+U 0=n2", "+U 0=n3");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 400, 600})
  void commitsAndReplacesACommitterWhileAllNodesAreDistant(int roundTripMillis) {
    runScenario(
        Map.of(),
        scenario -> {
          setAllRoundTrips(scenario, roundTripMillis);
          scenario.sleepSeconds(10);
          scenario.commitSequence(1, putRange(0, 8, "a"));
          scenario.findCommitter().crashNode(true, Duration.ofSeconds(40));
          long crashNanos = scenario.cluster.getLoop().getNowNanos();
          scenario.commitSequence(2, putRange(0, 8, "b"));
          assertThat(Duration.ofNanos(scenario.cluster.getLoop().getNowNanos() - crashNanos))
              .isLessThan(Duration.ofSeconds(30));
          setAllRoundTrips(scenario, 0);
        });
  }
}
