package io.foldlake.sql;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Assigns a gateway's query slots fairly among token names. A quarter of the slots are reserved for
 * short queries. A query's duration is unknown in advance, so one that finds no regular slot is
 * tried in a reserved slot, and is preempted there if it delays others. See
 * journal/sql-admission.md. Thread-safe.
 */
final class QueryAdmission {
  /** For each trial of a query, how long it can delay queries that had as many trials. */
  private static final List<Duration> TRIAL_DURATIONS =
      List.of(Duration.ofMillis(200), Duration.ofSeconds(2));

  private static final Duration TRIAL_CHECK_INTERVAL = Duration.ofMillis(50);

  private enum Slot {
    NONE,
    RESERVED,
    REGULAR
  }

  private record AdmissionKey(Slot slot, String tokenName) {}

  private static final class Entry {
    final Query query;
    Slot slot = Slot.NONE;
    TrialExecution execution = new TrialExecution();
    int slotCount = 1;
    int preemptionCount;
    boolean isRefused;

    Entry(Query query) {
      this.query = query;
    }

    String getTokenName() {
      return query.getTokenName();
    }
  }

  private final Scheduler scheduler;
  private final SqlLimits limits;
  private final int reservedSlotCount;
  private final BiConsumer<Query, TrialExecution> startExecution;

  /** In order of arrival. */
  private final Map<Query, Entry> entries = new LinkedHashMap<>();

  private final Map<AdmissionKey, Long> lastAdmissions = new HashMap<>();
  private long admissionCount;
  private boolean isCheckScheduled;

  /** {@code startExecution} must not block, and must lead to a call of {@link #finishExecution}. */
  QueryAdmission(
      Scheduler scheduler, SqlLimits limits, BiConsumer<Query, TrialExecution> startExecution) {
    this.scheduler = scheduler;
    this.limits = limits;
    this.startExecution = startExecution;
    reservedSlotCount = limits.maxRunningCount() / 4;
  }

  /** If the queue overflows, the last query of the token name with the most gets BACKPRESSURE. */
  void addQuery(Query query) {
    enqueueQuery(query)
        .ifPresent(refused ->
            refused
                .getOutcome()
                .completeExceptionally(
                    new FoldlakeException(
                        ErrorCode.BACKPRESSURE,
                        "this gateway has running_query_count=%d and queued_query_count=%d; retry later"
                            .formatted(limits.maxRunningCount(), limits.maxQueuedCount()))));
  }

  private synchronized Optional<Query> enqueueQuery(Query query) {
    entries.put(query, new Entry(query));
    assignSlots();
    if (listEntries(Slot.NONE).count() <= limits.maxQueuedCount()) {
      return Optional.empty();
    }
    return listEntries(Slot.NONE).filter(entry -> !entry.isRefused).toList().reversed().stream()
        .max(compareByQueryCount(Slot.NONE))
        .map(entry -> {
          entry.isRefused = true;
          return entry.query;
        });
  }

  synchronized boolean isQueued(Query query) {
    Entry entry = entries.get(query);
    return entry != null && entry.slot == Slot.NONE;
  }

  /** Forgets a query that has an outcome, and returns whether it was queued. */
  synchronized boolean removeQueuedQuery(Query query) {
    return isQueued(query) && entries.remove(query) != null;
  }

  /** Frees the slot of {@code query}. Returns false if it has no outcome, and is queued again. */
  synchronized boolean finishExecution(Query query) {
    boolean isDone = query.getOutcome().isDone();
    Entry entry = entries.get(query);
    if (entry == null || isDone) {
      entries.remove(query);
    } else {
      entry.slot = Slot.NONE;
      entry.preemptionCount++;
    }
    assignSlots();
    return isDone;
  }

  synchronized int getSlotCount(Query query) {
    Entry entry = entries.get(query);
    return entry == null ? 1 : entry.slotCount;
  }

  /**
   * Gives a running query all idle regular slots until it ends. Returns false if there are none.
   */
  synchronized boolean tryAddIdleSlots(Query query) {
    Entry entry = entries.get(query);
    int idleSlotCount = countIdleSlots();
    if (entry == null || entry.slot != Slot.REGULAR || idleSlotCount == 0) {
      return false;
    }
    entry.slotCount += idleSlotCount;
    return true;
  }

  private int countIdleSlots() {
    return limits.maxRunningCount()
        - reservedSlotCount
        - listEntries(Slot.REGULAR).mapToInt(entry -> entry.slotCount).sum();
  }

  private void assignSlots() {
    while (countIdleSlots() > 0) {
      Optional<Entry> next =
          entries.values().stream()
              .filter(entry ->
                  entry.slot == Slot.NONE
                      || (entry.slot == Slot.RESERVED && !entry.execution.isPreempted()))
              .min(
                  compareByQueryCount(Slot.REGULAR)
                      .thenComparing(compareByLastAdmission(Slot.REGULAR)));
      if (next.isEmpty()) {
        break;
      }
      assignSlot(next.get(), Slot.REGULAR);
    }
    while (listEntries(Slot.RESERVED).count() < reservedSlotCount) {
      Optional<Entry> next = findNextTrial();
      if (next.isEmpty()) {
        break;
      }
      assignSlot(next.get(), Slot.RESERVED);
    }
    if (entries.isEmpty()) {
      lastAdmissions.clear();
    } else if (reservedSlotCount > 0) {
      findNextTrial().ifPresent(this::preemptTrial);
    }
  }

  private void assignSlot(Entry entry, Slot slot) {
    boolean isRunning = entry.slot != Slot.NONE;
    if (!isRunning) {
      entry.execution = new TrialExecution();
    }
    entry.slot = slot;
    if (slot == Slot.REGULAR) {
      entry.execution.confirmExecution();
    }
    lastAdmissions.put(new AdmissionKey(slot, entry.getTokenName()), ++admissionCount);
    if (!isRunning) {
      startExecution.accept(entry.query, entry.execution);
    }
  }

  private Optional<Entry> findNextTrial() {
    return listEntries(Slot.NONE)
        .filter(entry -> entry.preemptionCount < TRIAL_DURATIONS.size())
        .min(
            Comparator.<Entry>comparingInt(entry -> entry.preemptionCount)
                .thenComparing(compareByLastAdmission(Slot.RESERVED)));
  }

  /** Preempts the trials that must yield to {@code waiting}, now or when their time has passed. */
  private void preemptTrial(Entry waiting) {
    listEntries(Slot.RESERVED)
        .filter(entry ->
            entry.preemptionCount > waiting.preemptionCount
                || entry
                        .query
                        .getExecutionDuration()
                        .compareTo(TRIAL_DURATIONS.get(waiting.preemptionCount))
                    > 0)
        .forEach(entry -> entry.execution.preemptExecution());
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      scheduler.schedule(TRIAL_CHECK_INTERVAL, this::checkTrials);
    }
  }

  private synchronized void checkTrials() {
    isCheckScheduled = false;
    assignSlots();
  }

  private Stream<Entry> listEntries(Slot slot) {
    return entries.values().stream().filter(entry -> entry.slot == slot);
  }

  private Comparator<Entry> compareByQueryCount(Slot slot) {
    Map<String, Long> countsByTokenName =
        listEntries(slot)
            .collect(Collectors.groupingBy(Entry::getTokenName, Collectors.counting()));
    return Comparator.comparingLong(
        entry -> countsByTokenName.getOrDefault(entry.getTokenName(), 0L));
  }

  /** Orders token names round-robin, and the queries of one name by arrival. */
  private Comparator<Entry> compareByLastAdmission(Slot slot) {
    return Comparator.<Entry>comparingLong(
        entry -> lastAdmissions.getOrDefault(new AdmissionKey(slot, entry.getTokenName()), 0L));
  }
}
