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
              new Workload.Readers(
                  List.of(new Workload.Job(List.of(ShipmentSchema.KEY), 1)), null, 0),
              null,
              0,
              Json.MAPPER.readValue("{}", Schedule.class));
      return Json.MAPPER
          .readValue(Json.MAPPER.writeValueAsString(workload), Workload.class)
          .equals(workload);
    }
  }

  @Test
  void drawsTheJobsOfPeakFromTheSeed() throws IOException {
    Workload workload = createPeak(5);
    List<Workload.Job> jobs = workload.readers().liveJobs();
    assertThat(jobs).hasSize(40).allMatch(job -> job.parallelism() >= 4 && job.parallelism() <= 32);
    assertThat(jobs.subList(0, 10)).allMatch(job -> job.columns().size() == 14);
    assertThat(jobs.subList(10, 40))
        .allSatisfy(job ->
            assertThat(job.columns())
                .hasSize(4)
                .doesNotHaveDuplicates()
                .contains(ShipmentSchema.KEY));
    assertThat(jobs.stream().map(Workload.Job::columns).distinct()).hasSizeGreaterThan(20);
    assertThat(jobs.stream().map(Workload.Job::parallelism).distinct()).hasSizeGreaterThan(10);
    assertThat(workload.readers().pauseSeconds()).isEqualTo(600);
    assertThat(createPeak(6).readers()).isNotEqualTo(workload.readers());
    assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(createPeak(5)), Workload.class))
        .isEqualTo(workload);
  }

  private static Workload createPeak(long seed) {
    return Profile.PEAK.createWorkload(Profile.PEAK.getDefaultSizes(), seed, 30);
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
