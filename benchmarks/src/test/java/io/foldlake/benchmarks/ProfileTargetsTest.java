package io.foldlake.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.benchmarks.metrics.Report;
import io.foldlake.benchmarks.metrics.Target;
import io.foldlake.benchmarks.workload.Profile;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ProfileTargetsTest {
  @Test
  void reportsTheMissesOfAVerifiedRunAtHalfItsRate() {
    Report report = createReport(196_000);
    report.putNumber("delivery_p99_ms", 268_000);
    report.putNumber("lookup_p99_ms", Double.NaN);
    Target.addResults(report, ProfileTargets.listTargets(Profile.DUNMORE, 400_000), true);

    assertThat(report.formatText())
        .contains(
            "missed: changes_per_second=196000, minimum 396000",
            "missed: delivery_p99_ms=268000, maximum 500",
            "not_measured: lookup_p99_ms=-, maximum 50",
            "met: max_sorted_run_count=32, maximum 32")
        .containsPattern("targets_met +false");
  }

  @Test
  void meetsTheTargetsOnlyInAVerifiedStandardRun() {
    assertThat(areTargetsMet(true, true)).isTrue();
    assertThat(areTargetsMet(false, true)).isFalse();
    assertThat(areTargetsMet(true, false)).isFalse();
  }

  @Test
  void recognizesTheWorkloadOfAProfile() {
    assertThat(isStandardWorkload("--profile host --seed 3 --duration 5m")).isTrue();
    assertThat(isStandardWorkload("--profile dunmore --rate 800000 --duration 10m")).isTrue();
    assertThat(isStandardWorkload("--profile dunmore --duration 10m")).isFalse();
    assertThat(isStandardWorkload("--profile host --readers 4")).isFalse();
    assertThat(isStandardWorkload("--profile peer --merge-rule version")).isFalse();
  }

  @Test
  void definesRehearsalAsAVariantOfHost() {
    assertThat(parseOptions("--profile rehearsal --seed 3").createWorkload())
        .usingRecursiveComparison()
        .ignoringFields("profile")
        .isEqualTo(
            parseOptions(
                    "--profile host --rows 40000000 --rate 100000 --lookup-rate 0 --warmup 90 --duration 45 --seed 3")
                .createWorkload());
  }

  private static WorkloadOptions parseOptions(String arguments) {
    CommandLine command = new CommandLine(new WorkloadOptions());
    command.setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments.split(" "));
    return command.getCommand();
  }

  private static boolean isStandardWorkload(String arguments) {
    WorkloadOptions options = parseOptions(arguments);
    return options.isStandardWorkload(options.createWorkload());
  }

  private static boolean areTargetsMet(boolean isVerified, boolean isStandardRun) {
    Report report = createReport(399_000);
    report.putValue("verified", isVerified);
    Target.addResults(report, ProfileTargets.listTargets(Profile.PEER, 400_000), isStandardRun);
    return report.fields().get("targets_met").asBoolean();
  }

  private static Report createReport(long changesPerSecond) {
    Report report = Report.createReport();
    report.putValue("changes_per_second", changesPerSecond);
    report.putNumber("changes_per_cpu_second", 420_000);
    report.putNumber("max_sorted_run_count", 32);
    report.putValue("verified", true);
    return report;
  }
}
