package io.foldlake.coordinator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog checks that a catalog has passed, and what they could not decide.
 *
 * @param checkIds a random id for each check, the oldest first. Coordinators that start twice from
 *     one copy get different ids, whatever their versions and clocks are
 */
public record CatalogHistory(List<Long> checkIds, List<PossibleLoss> possibleLosses) {
  public static final CatalogHistory EMPTY = new CatalogHistory(List.of(), List.of());

  /**
   * Evidence that both a tolerated fault and the loss of acknowledged changes leave.
   *
   * @param evidenceId identifies the evidence, so that a later check does not report it again
   * @param tableId null if every table can be affected
   * @param description has no table name, since every client can read it
   */
  public record PossibleLoss(
      String evidenceId, @Nullable String tableId, String description, boolean isAccepted) {
    public PossibleLoss markAccepted() {
      return new PossibleLoss(evidenceId, tableId, description, true);
    }
  }

  public static CatalogHistory ofLosses(List<PossibleLoss> losses) {
    return new CatalogHistory(List.of(), losses);
  }

  /** Returns the union. A loss that either history has accepted is accepted. */
  public CatalogHistory mergeHistory(CatalogHistory other) {
    Map<String, PossibleLoss> losses = new LinkedHashMap<>();
    Stream.concat(possibleLosses.stream(), other.possibleLosses.stream())
        .forEach(loss ->
            losses.merge(
                loss.evidenceId, loss, (known, added) -> added.isAccepted ? added : known));
    return new CatalogHistory(
        Stream.concat(checkIds.stream(), other.checkIds.stream()).distinct().toList(),
        List.copyOf(losses.values()));
  }

  /** Returns whether this history has passed the last check of {@code other}. */
  public boolean descendsFrom(CatalogHistory other) {
    return other.checkIds.isEmpty() || checkIds.contains(other.checkIds.getLast());
  }

  public List<PossibleLoss> listUnacceptedLosses() {
    return possibleLosses.stream().filter(loss -> !loss.isAccepted).toList();
  }
}
