package io.foldlake.faulttests.blackbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.foldlake.client.ClientCredentials;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.Result;
import org.apache.arrow.memory.BufferAllocator;

/** Sends actions through the stock Flight client to one gateway, without retries. */
record StockActions(
    ClientCredentials credentials, String endpoint, BufferAllocator allocator, int timeoutSeconds) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Throws the gateway's error code, or COMMIT_UNKNOWN if the failure has none. */
  JsonNode runAction(String type, Map<String, Object> request) {
    try (FlightClient client = credentials.openFlightClient(endpoint, allocator)) {
      Iterator<Result> results =
          client.doAction(
              new Action(type, MAPPER.writeValueAsBytes(request)),
              CallOptions.timeout(timeoutSeconds, TimeUnit.SECONDS));
      JsonNode reply = MAPPER.readTree(results.next().getBody());
      results.forEachRemaining(_ -> {});
      return reply;
    } catch (FlightRuntimeException e) {
      String message = String.valueOf(e.getMessage());
      throw new FoldlakeException(
          Arrays.stream(ErrorCode.values())
              .filter(code -> message.startsWith(code + ": "))
              .findFirst()
              .orElse(ErrorCode.COMMIT_UNKNOWN),
          "endpoint=" + endpoint + " action=" + type + " failed: " + message,
          e);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
