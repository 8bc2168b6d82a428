package io.foldlake.coordinator.state;

import io.foldlake.common.ErrorCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Keeps the outcomes of recent requests, so that a repeated request is answered and not applied.
 *
 * <p>The history is bounded. A request whose outcome may have been evicted is refused, however late
 * it arrives: an earlier attempt would have been applied after its {@code observedVersion}, and so
 * could be evicted only if that is below {@code evictedVersion}.
 */
final class RequestHistory {
  static final int MAX_CLIENT_COUNT = 4096;
  static final int MAX_OUTCOMES_PER_CLIENT = 1024;

  /** The outcomes of one client by sequence. Sequences below {@code lowestSequence} are refused. */
  record Client(
      long clientId,
      long lastUsedVersion,
      long lowestSequence,
      NavigableMap<Long, Outcome> outcomes) {}

  /** The stored form; {@code clients} starts with the least recently used. */
  record Image(long evictedVersion, List<Client> clients) {}

  private final LinkedHashMap<Long, Client> clients = new LinkedHashMap<>();
  private long evictedVersion;

  Outcome applyOnce(RequestId request, long version, Supplier<Outcome> applyCommand) {
    Client client = clients.get(request.clientId());
    NavigableMap<Long, Outcome> outcomes = client == null ? new TreeMap<>() : client.outcomes();
    Outcome outcome = outcomes.get(request.sequence());
    if (outcome != null) {
      return outcome;
    }
    long lowestSequence = client == null ? 0 : client.lowestSequence();
    if (request.sequence() < lowestSequence || request.observedVersion() < evictedVersion) {
      return Outcome.createFailure(
          ErrorCode.COMMIT_UNKNOWN, "The outcome of %s is no longer recorded".formatted(request));
    }
    outcome = applyCommand.get();
    outcomes.put(request.sequence(), outcome);
    lowestSequence = Math.max(lowestSequence, request.lowestPendingSequence());
    outcomes.headMap(lowestSequence).clear();
    if (outcomes.size() > MAX_OUTCOMES_PER_CLIENT) {
      lowestSequence = outcomes.pollFirstEntry().getKey() + 1;
    }
    clients.putLast(
        request.clientId(), new Client(request.clientId(), version, lowestSequence, outcomes));
    if (clients.size() > MAX_CLIENT_COUNT) {
      evictedVersion = clients.pollFirstEntry().getValue().lastUsedVersion();
    }
    return outcome;
  }

  Image createImage() {
    return new Image(
        evictedVersion,
        clients.values().stream()
            .map(client ->
                new Client(
                    client.clientId(),
                    client.lastUsedVersion(),
                    client.lowestSequence(),
                    new TreeMap<>(client.outcomes())))
            .toList());
  }

  void restoreImage(Image image) {
    evictedVersion = image.evictedVersion();
    clients.clear();
    image.clients().forEach(client -> clients.put(client.clientId(), client));
  }
}
