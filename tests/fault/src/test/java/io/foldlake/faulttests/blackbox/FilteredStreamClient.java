package io.foldlake.faulttests.blackbox;

import static java.util.Objects.requireNonNull;

import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.Filter;
import java.time.Duration;
import java.util.List;

/** Folds a filtered stream, and records the result as a scan with that filter for the checker. */
final class FilteredStreamClient {
  private static final String CONSUMER = "filtered";
  private static final int AMOUNT_BOUND = Traffic.AMOUNT_BOUND / 3;
  private static final long RECORD_INTERVAL_MICROS = 1_000_000;

  private final ClientContext context;
  private long position;
  private Digest folded = Digest.EMPTY;

  FilteredStreamClient(ClientContext context) {
    this.context = context;
    context.table.setConsumer(CONSUMER, 0);
  }

  /** Reads until the traffic stops or a call fails. A later call continues. */
  void foldChanges() {
    ChangelogRequest request =
        ChangelogRequest.startAfter(position)
            .withFilters(List.of(new Filter("amount", "<", AMOUNT_BOUND)))
            .withSkipUnchangedUpdates(true);
    try (ChangelogReader reader = context.table.openChangelogReader(request)) {
      Digest digest = folded;
      long startMicros = context.history.getTimeMicros();
      while (!context.isStopping()) {
        ChangelogBatch batch = reader.readBatch(Duration.ofMillis(200));
        if (batch == null) {
          continue;
        }
        digest = foldBatch(digest, batch);
        if (batch.isEndOfSnapshot()) {
          folded = digest;
          position = batch.snapshotId();
          long nowMicros = context.history.getTimeMicros();
          if (nowMicros - startMicros > RECORD_INTERVAL_MICROS) {
            context.history.recordEvent(
                new Event.Scanned(
                    startMicros, nowMicros, position, position, AMOUNT_BOUND, folded));
            reader.savePosition(CONSUMER);
            startMicros = nowMicros;
          }
        }
      }
    }
  }

  private Digest foldBatch(Digest initial, ChangelogBatch batch) {
    ArrowRows rows = new ArrowRows(batch.rows(), false, context.inheritedValues::recordValue);
    Digest digest = initial;
    for (int row = 0; row < batch.rows().getRowCount(); row++) {
      Digest image = Digest.EMPTY.addRow(rows.getLong("id", row), rows.getVersion(row));
      digest =
          digest.addDigest(
              requireNonNull(rows.getText("_kind", row)).startsWith("+")
                  ? image
                  : new Digest(-1, -image.hashSum()));
    }
    return digest;
  }
}
