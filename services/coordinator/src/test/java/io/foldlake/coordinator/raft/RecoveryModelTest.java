package io.foldlake.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.raft.RecoveryModel.Clause;
import io.foldlake.coordinator.raft.RecoveryModel.Damage;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Set the system property {@code foldlake.modelSeedCount} for a longer search. */
class RecoveryModelTest {
  private static final long SEED_COUNT = Long.getLong("foldlake.modelSeedCount", 30_000);
  private static final List<Damage> ALL_DAMAGES = List.of(Damage.values());

  private static Optional<String> findViolation(
      int memberCount, Set<Clause> clauses, List<Damage> damages, long firstSeed) {
    return LongStream.range(firstSeed, firstSeed + SEED_COUNT)
        .parallel()
        .mapToObj(seed ->
            new RecoveryModel(memberCount, clauses, damages, seed)
                .findViolation()
                .map(violation -> violation + ", seed=" + seed))
        .flatMap(Optional::stream)
        .findFirst();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void ruleKeepsEveryCommittedEntry(int memberCount) {
    Set<Clause> rule = EnumSet.allOf(Clause.class);
    assertThat(findViolation(memberCount, rule, ALL_DAMAGES, 0)).isEmpty();
    long progressCount =
        LongStream.range(0, 1_000)
            .mapToObj(seed -> new RecoveryModel(memberCount, rule, ALL_DAMAGES, seed))
            .filter(model -> model.findViolation().isEmpty() && model.hasMadeProgress())
            .count();
    assertThat(progressCount).as("runs with a commit and a recovered disk").isGreaterThan(500);
  }

  @Test
  void plainRaftIsSafeWithIntactDisks() {
    assertThat(findViolation(3, EnumSet.noneOf(Clause.class), List.of(), 0)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void plainRaftIsUnsafeWithADamagedDisk(Damage damage) {
    assertThat(
            LongStream.range(0, 1_000)
                .mapToObj(seed ->
                    new RecoveryModel(3, EnumSet.noneOf(Clause.class), List.of(damage), seed)
                        .findViolation()))
        .contains(Optional.of("committed entry lost"));
  }

  @ParameterizedTest
  @EnumSource
  void everyClauseIsNecessary(Clause omitted) {
    // Without inherited fences, only about one seed in a million finds a violation.
    long firstSeed = omitted == Clause.INHERIT_FENCES ? 996_284 : 0;
    assertThat(findViolation(5, EnumSet.complementOf(EnumSet.of(omitted)), ALL_DAMAGES, firstSeed))
        .isPresent();
  }
}
