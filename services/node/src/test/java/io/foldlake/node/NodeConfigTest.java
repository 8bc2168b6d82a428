package io.foldlake.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static NodeConfig parseOptions(String options) {
    return NodeConfig.parseArguments(
        List.of(("--id n0 --data-dir data --memory 2g " + options).strip().split(" ")));
  }

  @Test
  void defaultsToALoopbackNodeWithAllRoles() {
    assertThat(parseOptions(""))
        .isEqualTo(
            new NodeConfig(
                "n0",
                Path.of("data"),
                List.of(),
                "127.0.0.1",
                "127.0.0.1",
                7400,
                List.of("127.0.0.1:7401"),
                List.of(NodeRole.values()),
                "127.0.0.1",
                3,
                2L << 30,
                null,
                false,
                null));
  }

  @Test
  void argumentsTakePrecedenceOverTheFile(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.properties"),
            "id=other\nhost=host3 \ncoordinators=host0:7400, host1:7500\n");
    NodeConfig config = parseOptions("--config=" + file + " --coordinator-override --replicas 2");
    assertThat(config)
        .isEqualTo(
            new NodeConfig(
                "n0",
                Path.of("data"),
                List.of(),
                "host3",
                "host3",
                7400,
                List.of("host0:7401", "host1:7501"),
                List.of(NodeRole.STORAGE, NodeRole.WORKER, NodeRole.GATEWAY),
                "host3",
                2,
                2L << 30,
                null,
                true,
                null));
  }

  @ParameterizedTest
  @CsvSource({
    "--prot 1,option=prot",
    "extra,argument=extra",
    "--port,option=port",
    "--port 65535,port=65535",
    "'--data-dir a,,b',has an empty element",
    "--id a/b,id=a/b",
    "--host 0.0.0.0,host=0.0.0.0",
    "--roles reader,role=reader",
    "--object-store s3://bucket/../other,object-store is not s3://BUCKET/PREFIX",
    "--object-store https://bucket,object-store is not s3://BUCKET/PREFIX",
    "--roles storage,must include coordinator",
    "--coordinators host0,address=host0",
    "--replicas 0,replicas=0",
    "--memory 2,memory=2",
    "--memory 500m,memory=500m",
    "--config missing.properties,config=missing.properties"
  })
  void refusesInvalidOption(String options, String expectedText) {
    assertThatThrownBy(() -> parseOptions(options))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @CsvSource({"768m,gateway", "2g,gateway", "3g,worker", "64g,gateway", "256m,storage"})
  void leavesRoomOutsideTheHeapAndDirectBuffers(String memory, String role) {
    NodeConfig config =
        parseOptions("--coordinators host0:7400 --roles " + role + " --memory " + memory);
    MemoryPlan plan = config.getMemoryPlan();
    assertThat(plan.heapBytes()).isGreaterThan(config.memoryLimitBytes() / 3);
    assertThat(config.memoryLimitBytes() - plan.heapBytes() - plan.directBytes())
        .isGreaterThan(120L << 20);
    assertThat(JvmOptions.deriveOptions(config)).contains("-Xmx" + (plan.heapBytes() >> 20) + "m");
  }

  @Test
  void splitsDataDirectoriesUnlessTheCommaIsInAnExistingName(@TempDir Path directory)
      throws IOException {
    Path first = Files.createDirectory(directory.resolve("a"));
    Path second = directory.resolve("b");
    assertThat(parseOptions("--data-dir " + first + "," + second).listDataDirectories())
        .containsExactly(first, second);

    Path existing = Files.createDirectory(directory.resolve("a,b"));
    for (Path path : List.of(existing, existing.resolve("n0"))) {
      assertThat(parseOptions("--data-dir " + path).listDataDirectories()).containsExactly(path);
    }
  }
}
