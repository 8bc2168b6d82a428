package io.foldlake.benchmarks.metrics;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The named figures of one run, in the order in which they were added. */
public record Report(ObjectNode fields) {
  public static Report createReport() {
    return new Report(Json.MAPPER.createObjectNode());
  }

  public void putValue(String name, Object value) {
    fields.set(name, Json.MAPPER.valueToTree(value));
  }

  /** Adds a rounded figure, or null if it is not finite because it could not be measured. */
  public void putNumber(String name, double value) {
    if (!Double.isFinite(value)) {
      fields.putNull(name);
    } else if (Math.abs(value) >= 1000 || value == Math.rint(value)) {
      fields.put(name, Math.round(value));
    } else {
      fields.put(name, BigDecimal.valueOf(value).setScale(2, RoundingMode.HALF_EVEN));
    }
  }

  /** Adds the percentiles of a histogram of microseconds, as {@code <prefix>_p99_ms} and so on. */
  public void putLatencies(String prefix, Histogram histogram) {
    putPercentile(prefix + "_p50_ms", histogram, 50);
    putPercentile(prefix + "_p99_ms", histogram, 99);
    putPercentile(prefix + "_p999_ms", histogram, 99.9);
    putPercentile(prefix + "_max_ms", histogram, 100);
  }

  public void putPercentile(String name, Histogram histogram, double percentile) {
    putNumber(
        name,
        histogram.getTotalCount() == 0
            ? Double.NaN
            : (double) histogram.getValueAtPercentile(percentile) / 1000);
  }

  public boolean isVerified() {
    return fields.path("verified").asBoolean();
  }

  /** Returns one line for each figure that has a value. A breakdown, {@code *_by_*}, is JSON. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      JsonNode value = field.getValue();
      if (field.getKey().contains("_by_")) {
        text.append("%-44s %s%n".formatted(field.getKey(), value));
      } else if (value.isArray()) {
        for (JsonNode element : value) {
          String line = element.isObject() ? Target.formatResult(element) : element.asText();
          text.append("%-44s %s%n".formatted(field.getKey(), line));
        }
      } else if (value.isValueNode() && !value.isNull()) {
        text.append("%-44s %s%n".formatted(field.getKey(), value.asText()));
      }
    }
    return text.toString();
  }
}
