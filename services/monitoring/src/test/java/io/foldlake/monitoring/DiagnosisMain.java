package io.foldlake.monitoring;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import java.io.IOException;

/**
 * Reads a cluster report as the console receives it, and prints its problems. The browser tests use
 * it for states that their cluster cannot enter, such as a full disk.
 */
final class DiagnosisMain {
  private DiagnosisMain() {}

  public static void main(String[] arguments) throws IOException {
    ClusterReport report =
        ConsoleHandler.MAPPER
            .rebuild()
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .build()
            .readerFor(ClusterReport.class)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .readValue(System.in);
    ConsoleHandler.MAPPER.writeValue(System.out, Diagnosis.findProblems(report));
  }
}
