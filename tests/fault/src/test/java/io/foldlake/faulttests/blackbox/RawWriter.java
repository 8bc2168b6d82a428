package io.foldlake.faulttests.blackbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.foldlake.client.ClientOptions;
import io.foldlake.client.Table;
import io.foldlake.table.metadata.MergeOptions.Rule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.flight.AsyncPutListener;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Commits through the stock Flight client, to any gateway, without a writer id and without retries.
 * Some commits are invalid, end without the commit message, or are cancelled before it.
 */
final class RawWriter {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Pattern REFUSAL =
      Pattern.compile("^(BACKPRESSURE|TEMPORARILY_REFUSED|INVALID_ARGUMENT): ");
  private static final long TIMEOUT_SECONDS = 30;

  private enum Mode {
    COMPLETE,
    INVALID_LAST_ROW,
    NO_COMMIT_MESSAGE,
    CANCELLED
  }

  private final ClientContext context;
  private final int writerIndex;
  private final SplittableRandom random;
  private final Pacer pacer;

  RawWriter(ClientContext context, int writerIndex, double rateShare) {
    this.context = context;
    this.writerIndex = writerIndex;
    this.random = context.createRandom("raw-" + writerIndex);
    this.pacer = new Pacer(context, rateShare);
  }

  void runWriter() {
    long sequence = 0;
    while (!context.isStopping()) {
      String endpoint =
          context.options.endpoints.get(random.nextInt(context.options.endpoints.size()));
      try (FlightClient client =
          ClientOptions.forEndpoints(context.options.endpoints)
              .credentials()
              .openFlightClient(endpoint, context.allocator)) {
        for (int count = 0; count < 20 && !context.isStopping(); count++) {
          pacer.awaitCommitTime();
          int draw = random.nextInt(30);
          Mode mode = draw < Mode.values().length ? Mode.values()[draw] : Mode.COMPLETE;
          commitRows(client, ++sequence, mode);
        }
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private void commitRows(FlightClient client, long sequence, Mode mode) {
    History history = context.history;
    long startMicros = history.getTimeMicros();
    // Under other rules, a row can combine the columns of several versions.
    Table table =
        context.options.mergeRule == Rule.LAST_WRITE ? context.getLatestTable() : context.table;
    long commitId =
        Traffic.createCommitId(
            writerIndex, SchemaClient.encodeSequence(sequence, table.getSchema()));
    try (VectorSchemaRoot rows =
        ArrowRows.addExtraColumns(
            ArrowRows.encodeCommit(context.traffic.generateCommit(commitId), context.allocator),
            table.getSchema(),
            context.allocator)) {
      JsonNode reply = sendRows(client, table, rows, mode);
      context.recordAcknowledgement(
          commitId,
          startMicros,
          reply.required("snapshot_id").asLong(),
          reply.required("commit_index").asInt());
      if (mode != Mode.COMPLETE) {
        history.recordEvent(
            new Event.Failed("raw writer", "a commit with mode=" + mode + " got reply=" + reply));
      }
    } catch (FlightRuntimeException e) {
      Matcher refusal = REFUSAL.matcher(String.valueOf(e.getMessage()));
      if (mode != Mode.COMPLETE || refusal.find()) {
        String reason = mode == Mode.COMPLETE ? refusal.group(1) : mode.name();
        history.recordEvent(new Event.Refused(commitId, history.getTimeMicros(), reason));
        if (reason.equals("INVALID_ARGUMENT")) {
          history.recordEvent(
              new Event.Failed("raw writer", "a valid commit got " + e.getMessage()));
        }
      } else {
        history.recordEvent(new Event.Unanswered(commitId, startMicros));
      }
    }
  }

  private JsonNode sendRows(FlightClient client, Table table, VectorSchemaRoot rows, Mode mode) {
    if (mode == Mode.INVALID_LAST_ROW) {
      rows.getVector("id").setNull(rows.getRowCount() - 1);
    }
    CompletableFuture<String> reply = new CompletableFuture<>();
    AsyncPutListener listener =
        new AsyncPutListener() {
          @Override
          public void onNext(PutResult result) {
            reply.complete(
                StandardCharsets.UTF_8
                    .decode(result.getApplicationMetadata().nioBuffer())
                    .toString());
          }
        };
    byte[] command =
        "{\"op\": \"commit\", \"table\": \"%s\", \"schema_snapshot_id\": %d}"
            .formatted(table.getName(), table.getSchemaSnapshotId())
            .getBytes(StandardCharsets.UTF_8);
    FlightClient.ClientStreamListener stream =
        client.startPut(
            FlightDescriptor.command(command),
            rows,
            listener,
            CallOptions.timeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    stream.putNext();
    if (mode == Mode.CANCELLED) {
      ClientContext.sleepMillis(5);
      stream.error(new CancellationException("mode=" + mode));
    } else {
      if (mode != Mode.NO_COMMIT_MESSAGE) {
        byte[] message = "{\"commit\": true}".getBytes(StandardCharsets.UTF_8);
        ArrowBuf buffer = context.allocator.buffer(message.length);
        buffer.writeBytes(message);
        stream.putMetadata(buffer);
      }
      stream.completed();
    }
    stream.getResult();
    try {
      return MAPPER.readTree(reply.getNow("{}"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
