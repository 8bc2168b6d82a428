package io.foldlake.engines.debezium;

import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Properties;

/**
 * Runs embedded Debezium on PostgreSQL, and prints the value of each event on a line until its
 * standard input ends. The arguments are Debezium's properties, as {@code name=value}.
 */
public final class EventPrinter {
  private EventPrinter() {}

  public static void main(String[] arguments) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("name", "events");
    properties.setProperty("topic.prefix", "events");
    properties.setProperty("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
    properties.setProperty("plugin.name", "pgoutput");
    properties.setProperty(
        "offset.storage", "org.apache.kafka.connect.storage.MemoryOffsetBackingStore");
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      properties.setProperty(parts[0], parts[1]);
    }
    PrintStream output = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    try (DebeziumEngine<?> engine =
        DebeziumEngine.create(Json.class)
            .using(properties)
            .notifying(event -> output.println(event.value()))
            .using((isSuccess, message, _) -> {
              if (!isSuccess) {
                System.err.println(message);
                System.exit(1);
              }
            })
            .build()) {
      Thread.ofPlatform().daemon().start(engine);
      System.in.readAllBytes();
    }
  }
}
