package io.foldlake.flink.source;

import io.foldlake.flink.SerializedFields;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.runtime.scheduler.SchedulerBase;

/**
 * Tells a closing enumerator whether its job can run again. Flink closes it in the same way when
 * the job ends, when it restarts, and when the job manager loses its leadership.
 */
final class JobTermination {
  private final Optional<SchedulerBase> scheduler;

  /** Call it while the enumerator starts; Flink clears these fields before it closes. */
  JobTermination(SplitEnumeratorContext<?> context) {
    Object quiesceableContext = SerializedFields.getValue(context, "operatorCoordinatorContext");
    Object holderContext = SerializedFields.getValue(quiesceableContext, "context");
    // This is a method reference, which has captured the scheduler.
    Object failureHandler = SerializedFields.getValue(holderContext, "globalFailureHandler");
    scheduler =
        Stream.ofNullable(failureHandler)
            .flatMap(handler -> Arrays.stream(handler.getClass().getDeclaredFields()))
            .map(field -> SerializedFields.<Object>getValue(failureHandler, field.getName()))
            .filter(SchedulerBase.class::isInstance)
            .map(SchedulerBase.class::cast)
            .findAny();
  }

  /** Returns false under the adaptive scheduler, which runs no batch job. */
  boolean hasJobEnded() {
    return scheduler
        .filter(found -> found.requestJobStatus().isGloballyTerminalState())
        .isPresent();
  }
}
