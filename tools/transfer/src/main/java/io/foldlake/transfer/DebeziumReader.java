package io.foldlake.transfer;

import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.debezium.DebeziumEvent;
import io.foldlake.transfer.debezium.DebeziumParser;
import io.foldlake.transfer.debezium.DebeziumTypes;
import io.foldlake.transfer.debezium.SourceTables;
import io.foldlake.transfer.options.DebeziumOptions;
import io.foldlake.transfer.options.ImportOptions;
import io.foldlake.transfer.text.LineBatcher;
import io.foldlake.transfer.text.TextFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Parses Debezium's JSON events, one a line, and keeps the changes of the chosen tables. */
public final class DebeziumReader implements Closeable {
  private final LineBatcher lines;
  private final SourceTables sourceTables;
  private final DebeziumParser parser = new DebeziumParser();
  private @Nullable List<DebeziumEvent> peekedEvents;
  private @Nullable FoldlakeException failure;

  public DebeziumReader(ImportOptions options, DebeziumOptions debezium) throws IOException {
    lines = new LineBatcher(new TextFile(options));
    sourceTables = new SourceTables(debezium.sourceTables());
  }

  /** Returns the columns of the first event, which it waits for and does not consume. */
  Schema readSchema() throws IOException {
    List<DebeziumEvent> events;
    do {
      events = readEvents();
    } while (events != null && events.isEmpty());
    if (events == null || events.getFirst().fields().isEmpty()) {
      throw FoldlakeException.invalidArgument(
          "the table cannot be created, since %s; create it with `foldlake table create`",
          events == null
              ? "the input has no change event"
              : "the event at line=" + events.getFirst().lineNumber() + " has no schema");
    }
    peekedEvents = events;
    return DebeziumTypes.inferSchema(events);
  }

  /**
   * Returns the next events, none if the input is silent, or null at its end. The events before an
   * invalid line are returned before its INVALID_ARGUMENT is thrown.
   */
  public @Nullable List<DebeziumEvent> readEvents() throws IOException {
    List<DebeziumEvent> events = peekedEvents;
    peekedEvents = null;
    if (events != null) {
      return events;
    }
    if (failure != null) {
      throw failure;
    }
    List<LineBatcher.Line> batch = lines.takeLines();
    if (batch == null) {
      sourceTables.checkAnySelected();
      return null;
    }
    events = new ArrayList<>();
    try {
      for (ParsedLine line : batch.parallelStream().map(this::tryParseLine).toList()) {
        if (line.failure() != null) {
          throw line.failure();
        }
        if (line.event() != null && sourceTables.selectEvent(line.event())) {
          events.add(line.event());
        }
      }
    } catch (FoldlakeException e) {
      failure = e;
    }
    return events;
  }

  public double getFraction() {
    return lines.getFraction();
  }

  private record ParsedLine(@Nullable DebeziumEvent event, @Nullable FoldlakeException failure) {}

  private ParsedLine tryParseLine(LineBatcher.Line line) {
    try {
      return new ParsedLine(parser.parseEvent(line.number(), line.text()), null);
    } catch (FoldlakeException e) {
      return new ParsedLine(null, e);
    }
  }

  @Override
  public void close() {
    lines.close();
  }
}
