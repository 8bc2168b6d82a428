package io.foldlake.benchmarks.driver;

import io.foldlake.client.ClientOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.util.AutoCloseables;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs queries on the first gateway, as a BI tool would, and on the next after a failure. */
final class SqlGateway {
  private static final Logger LOG = LoggerFactory.getLogger(SqlGateway.class);
  private static final CallOption TIMEOUT = CallOptions.timeout(60, TimeUnit.SECONDS);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final ClientOptions options;
  private final List<String> endpoints;
  private final BufferAllocator allocator;
  private int endpointIndex;

  SqlGateway(ClientOptions options, List<String> endpoints, BufferAllocator allocator) {
    this.options = options;
    this.endpoints = endpoints;
    this.allocator = allocator;
  }

  /** Returns the only row of a query whose columns are all {@code BIGINT}. */
  long[] readRow(String sql) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + options.retryTimeout().toNanos();
    while (true) {
      try {
        return readRow(endpoints.get(endpointIndex), sql);
      } catch (FlightRuntimeException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        LOG.warn(
            "A query failed: endpoint={} cause={}", endpoints.get(endpointIndex), e.getMessage());
        endpointIndex = (endpointIndex + 1) % endpoints.size();
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  private long[] readRow(String endpoint, String sql) {
    FlightClient connection = options.credentials().openFlightClient(endpoint, allocator);
    FlightStream stream = null;
    try {
      var client = new FlightSqlClient(connection);
      stream =
          client.getStream(
              client.execute(sql, TIMEOUT).getEndpoints().getFirst().getTicket(), TIMEOUT);
      long[] row = {};
      while (stream.next()) {
        row =
            stream.getRoot().getFieldVectors().stream()
                .mapToLong(vector -> (Long) vector.getObject(0))
                .toArray();
      }
      return row;
    } finally {
      if (stream != null) {
        AutoCloseables.closeNoChecked(stream);
      }
      AutoCloseables.closeNoChecked(connection);
    }
  }
}
