package io.foldlake.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.TableState;
import io.foldlake.coordinator.state.Command;
import io.foldlake.coordinator.state.CoordinatorState;
import io.foldlake.coordinator.state.LogEntry;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.server.api.MissingObjects;
import io.foldlake.server.api.TableAudit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TableAuditSurveyTest {
  private static final TableAudit INTACT = new TableAudit(MissingObjects.NONE, null, 0L);

  @AutoClose private final SystemScheduler scheduler = new SystemScheduler();
  private final TableState table =
      new CoordinatorState()
          .applyEntry(
              new LogEntry(
                  1, null, new Command.CreateTable("54820cd25c4ca867", "t", new byte[0], false)))
          .table();
  private final List<Boolean> refreshFlags = new ArrayList<>();
  private TableAudit answer;
  private final TableAuditSurvey survey =
      new TableAuditSurvey(
          scheduler,
          (_, isRefreshed) -> {
            refreshFlags.add(isRefreshed);
            return CompletableFuture.completedFuture(answer);
          });

  private TableAuditSurvey.Finding runSurvey(long lossVersion, TableAudit audit) {
    answer = audit;
    survey.observeLossVersions(Map.of("n0", lossVersion));
    survey.surveyTables(List.of(table), false);
    return survey.getFinding(table);
  }

  @Test
  void repeatsAnAuditThatBeganBeforeAPossibleLoss() {
    assertThat(runSurvey(1, TableAudit.NONE).isCurrent()).isFalse();
    assertThat(runSurvey(1, INTACT).isCurrent()).isTrue();
    assertThat(runSurvey(1, TableAudit.NONE).isCurrent()).isTrue();
    assertThat(runSurvey(2, new TableAudit(MissingObjects.NONE, null, Long.MAX_VALUE)).isCurrent())
        .isFalse();
    assertThat(runSurvey(2, INTACT).isCurrent()).isTrue();
    assertThat(refreshFlags).containsExactly(true, true, false, true, true);
  }

  @Test
  void takesNoLateReplyForALaterAudit() {
    long startNanos = scheduler.getNanoTime();
    var delayedSurvey =
        new TableAuditSurvey(
            scheduler,
            (_, _) ->
                new CompletableFuture<TableAudit>()
                    .completeOnTimeout(
                        new TableAudit(
                            MissingObjects.NONE, null, scheduler.getNanoTime() - startNanos),
                        300,
                        TimeUnit.MILLISECONDS));
    delayedSurvey.observeLossVersions(Map.of("n0", 1L));
    delayedSurvey.surveyTables(List.of(table), false);
    assertThat(delayedSurvey.getFinding(table).isCurrent()).isFalse();
  }

  @Test
  void keepsMissingObjectsUntilAnotherAuditFindsThem() {
    runSurvey(1, new TableAudit(new MissingObjects(1, List.of("t/0/a")), null, 0L));
    assertThat(runSurvey(1, TableAudit.NONE).hasMissingObjects()).isTrue();
    assertThat(runSurvey(1, INTACT).hasMissingObjects()).isFalse();
  }
}
