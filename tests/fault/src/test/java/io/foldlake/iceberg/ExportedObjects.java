package io.foldlake.iceberg;

import io.foldlake.runtime.Scheduler;
import io.foldlake.security.Caller;
import io.foldlake.server.api.TableService;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Gives simulated nodes the objects of the S3 endpoint, with its caches. */
public final class ExportedObjects {
  private final ObjectResolver resolver;

  public ExportedObjects(TableService tables, Scheduler scheduler) {
    resolver = new ObjectResolver(tables, scheduler, 64 << 20);
  }

  public Optional<ByteBuffer> readObject(String key) {
    return Caller.UNRESTRICTED
        .bindAsCurrent()
        .call(() -> resolver.resolveObject(key))
        .map(object -> object.content().readRange(0, (int) object.sizeBytes()));
  }
}
