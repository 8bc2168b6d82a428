package io.foldlake.faulttests.simulation;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Sums the messages of a simulated network by method, in total and for the committer's node. */
final class TrafficMeter implements SimulatedNetwork.MessageListener {
  static final String ALL_METHODS = "all";

  private final String committerAddress;
  private final SortedMap<String, Volume> volumes = new TreeMap<>();

  /** Requests and responses count separately, and bytes include their headers. */
  record Volume(
      double messageCount,
      double sizeBytes,
      double committerMessageCount,
      double committerSentBytes,
      double committerReceivedBytes) {
    static final Volume ZERO = new Volume(0, 0, 0, 0, 0);

    Volume addMultiple(Volume other, double factor) {
      return new Volume(
          messageCount + factor * other.messageCount,
          sizeBytes + factor * other.sizeBytes,
          committerMessageCount + factor * other.committerMessageCount,
          committerSentBytes + factor * other.committerSentBytes,
          committerReceivedBytes + factor * other.committerReceivedBytes);
    }
  }

  TrafficMeter(String committerAddress) {
    this.committerAddress = committerAddress;
  }

  @Override
  public void recordMessage(String methodName, String from, String to, int sizeBytes) {
    int sentBytes = from.equals(committerAddress) ? sizeBytes : 0;
    int receivedBytes = to.equals(committerAddress) ? sizeBytes : 0;
    var volume =
        new Volume(
            1, sizeBytes, Integer.signum(sentBytes + receivedBytes), sentBytes, receivedBytes);
    volumes.merge(methodName, volume, (sum, added) -> sum.addMultiple(added, 1));
    volumes.merge(ALL_METHODS, volume, (sum, added) -> sum.addMultiple(added, 1));
  }

  /** Returns the volumes by method, divided by a number of snapshots or seconds. */
  SortedMap<String, Volume> computeMeans(double divisor) {
    SortedMap<String, Volume> means = new TreeMap<>(volumes);
    means.replaceAll((_, volume) -> Volume.ZERO.addMultiple(volume, 1 / divisor));
    return means;
  }

  static String formatTable(Map<String, Volume> volumes) {
    return "method                           messages       bytes   committer: messages"
        + "  bytes sent  bytes received\n"
        + volumes.entrySet().stream()
            .map(entry ->
                "%-30s %10.1f %11.0f %21.1f %11.0f %15.0f%n"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().messageCount(),
                        entry.getValue().sizeBytes(),
                        entry.getValue().committerMessageCount(),
                        entry.getValue().committerSentBytes(),
                        entry.getValue().committerReceivedBytes()))
            .collect(Collectors.joining());
  }
}
