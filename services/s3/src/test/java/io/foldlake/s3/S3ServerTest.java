package io.foldlake.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.storage.RemoteObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs against the server that {@code bin/test s3} starts. */
@EnabledIfEnvironmentVariable(named = "FOLDLAKE_OBJECT_STORE", matches = ".+")
class S3ServerTest {
  @TempDir Path directory;
  @AutoClose private final SystemScheduler scheduler = new SystemScheduler("test");
  @AutoClose private S3Files files;

  @BeforeEach
  void connectToServer() throws IOException {
    files =
        S3Files.connectTo(
            S3Location.parseUrl(System.getenv("FOLDLAKE_OBJECT_STORE") + "/" + UUID.randomUUID()),
            scheduler);
  }

  private RemoteObjectStore openStore(String cacheName) throws IOException {
    return new RemoteObjectStore(files, scheduler, new LocalDisk(directory.resolve(cacheName)));
  }

  /** With the name t/0/a, 8,380,395 bytes fill exactly one part. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1_047_531, 8_380_395, 8_380_396, 40_000_000})
  void readsWhatAnotherNodeWrote(int sizeBytes) throws IOException {
    var random = new Random(sizeBytes);
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    openStore("writer").put("t/0/a", List.of(ByteBuffer.wrap(content)));

    RemoteObjectStore reader = openStore("reader");
    for (int attempt = 0; attempt < 5; attempt++) {
      int offset = random.nextInt(sizeBytes + 1);
      int length = random.nextInt(sizeBytes - offset + 1);
      assertThat(reader.readRange("t/0/a", offset, length))
          .isEqualTo(ByteBuffer.wrap(content, offset, length));
    }
    assertThat(reader.readObject("t/0/a")).isEqualTo(ByteBuffer.wrap(content));
  }

  @Test
  void listsAndDeletesMoreThanOnePage() throws IOException {
    RemoteObjectStore store = openStore("cache");
    List<String> names = IntStream.range(0, 1100).mapToObj(index -> "t/0/" + index).toList();
    names.parallelStream().forEach(name -> store.put(name, List.of()));
    store.put("t2/0/a", List.of());
    assertThat(store.list("t")).isSorted().containsExactlyInAnyOrderElementsOf(names);

    store.delete(names);
    store.delete(List.of("t/0/absent"));
    store.delete(List.of());
    assertThat(store.list("t")).isEmpty();
    assertThat(store.list("t2")).containsExactly("t2/0/a");
    assertThatThrownBy(() -> store.readObject("t/0/1")).hasMessageStartingWith("DATA_UNAVAILABLE");
  }

  @Test
  void namesAMissingBucket() {
    assertThatThrownBy(() -> S3Files.connectTo(S3Location.parseUrl("s3://absent"), scheduler))
        .hasMessageContainingAll("object-store=s3://absent/", "bucket does not exist");
  }
}
