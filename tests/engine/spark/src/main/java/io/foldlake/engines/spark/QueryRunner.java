package io.foldlake.engines.spark;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Objects;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Runs each input line in a local Spark, and prints its rows as JSON. The argument is a gateway's
 * HTTP URL.
 */
public final class QueryRunner {
  private QueryRunner() {}

  public static void main(String[] arguments) throws IOException {
    try (SparkSession spark =
        SparkSession.builder()
            .master("local[4]")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.ui.enabled", "false")
            .config("spark.log.level", "WARN")
            .config("spark.sql.datetime.java8API.enabled", "true")
            .config("spark.sql.catalog.foldlake", "org.apache.iceberg.spark.SparkCatalog")
            .config("spark.sql.catalog.foldlake.type", "rest")
            .config("spark.sql.catalog.foldlake.uri", arguments[0] + "/iceberg")
            .config("spark.sql.catalog.foldlake.cache-enabled", "false")
            .getOrCreate()) {
      for (String statement = IO.readln(); statement != null; statement = IO.readln()) {
        ObjectNode response = JsonNodeFactory.instance.objectNode();
        try {
          ArrayNode rows = response.putArray("rows");
          for (Row row : spark.sql(statement).collectAsList()) {
            ArrayNode values = rows.addArray();
            for (int index = 0; index < row.size(); index++) {
              Object value = row.get(index);
              values.add(
                  value instanceof byte[] bytes
                      ? HexFormat.of().formatHex(bytes)
                      : Objects.toString(value, null));
            }
          }
        } catch (Exception e) {
          response.put("error", e.toString());
        }
        IO.println(response);
      }
    }
  }
}
