package io.foldlake.table;

import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.s3.S3Files;
import io.foldlake.s3.S3Location;
import io.foldlake.storage.RemoteObjectStore;
import io.foldlake.store.MemoryObjectStore;
import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.UUID;

/** Empty stores for the table tests: in memory, or under {@code bin/test s3} in an S3 bucket. */
final class TestStores {
  private static final SystemScheduler SCHEDULER = new SystemScheduler("s3");

  private TestStores() {}

  static ObjectStore createStore() {
    String url = System.getenv("FOLDLAKE_OBJECT_STORE");
    if (url == null) {
      return new MemoryObjectStore();
    }
    String prefix = UUID.randomUUID().toString();
    try {
      return new RemoteObjectStore(
          S3Files.connectTo(S3Location.parseUrl(url + "/" + prefix), SCHEDULER),
          SCHEDULER,
          new LocalDisk(Path.of("target", "s3-cache", prefix)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
