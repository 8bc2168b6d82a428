package io.foldlake.engines.trino;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.spi.type.SqlVarbinary;
import io.trino.testing.MaterializedRow;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TestingSession;
import java.io.PrintStream;
import java.util.HexFormat;
import java.util.Map;

/**
 * Runs each input line in a local Trino, and prints its rows as JSON. The argument is a gateway's
 * HTTP URL.
 */
public final class QueryRunner {
  private QueryRunner() {}

  public static void main(String[] arguments) {
    // Trino redirects System.out to its log.
    PrintStream output = System.out;
    try (var trino = new StandaloneQueryRunner(TestingSession.testSessionBuilder().build())) {
      trino.installPlugin(new IcebergPlugin());
      trino.createCatalog(
          "foldlake",
          "iceberg",
          Map.of(
              "iceberg.catalog.type", "rest",
              "iceberg.rest-catalog.uri", arguments[0] + "/iceberg",
              "fs.s3.enabled", "true",
              "s3.endpoint", arguments[0],
              "s3.path-style-access", "true",
              "s3.region", "us-east-1",
              "s3.aws-access-key", "foldlake",
              "s3.aws-secret-key", "foldlake"));
      for (String statement = IO.readln(); statement != null; statement = IO.readln()) {
        ObjectNode response = JsonNodeFactory.instance.objectNode();
        try {
          ArrayNode rows = response.putArray("rows");
          for (MaterializedRow row : trino.execute(statement)) {
            ArrayNode values = rows.addArray();
            for (Object value : row.getFields()) {
              switch (value) {
                case null -> values.addNull();
                case SqlVarbinary binary -> values.add(HexFormat.of().formatHex(binary.getBytes()));
                default -> values.add(value.toString());
              }
            }
          }
        } catch (RuntimeException e) {
          response.put("error", e.toString());
        }
        output.println(response);
      }
    }
  }
}
