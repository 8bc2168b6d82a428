package io.foldlake.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.benchmarks.metrics.Json;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  /** Writes and reads a workload in the class loader that loads this class. */
  public static final class RoundTrip implements Callable<Boolean> {
    @Override
    public Boolean call() throws IOException {
      var workload =
          new Workload(
              "peer",
              new Traffic(1, 1000, 100, Traffic.Skew.ZIPF),
              16,
              true,
              1,
              new Workload.Readers(1, 0, 0),
              null,
              Json.MAPPER.readValue("{}", Schedule.class));
      return Json.MAPPER
          .readValue(Json.MAPPER.writeValueAsString(workload), Workload.class)
          .equals(workload);
    }
  }

  @Test
  void isReadableWithoutArrowAsInAPeerProcess() throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (!entry.contains("/org/apache/arrow/")) {
        urls.add(Path.of(entry).toUri().toURL());
      }
    }
    try (var loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      var roundTrip =
          (Callable<?>) loader.loadClass(RoundTrip.class.getName()).getConstructor().newInstance();
      assertThat(roundTrip.call()).isEqualTo(true);
    }
  }
}
