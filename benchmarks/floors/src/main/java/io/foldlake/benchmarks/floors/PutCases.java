package io.foldlake.benchmarks.floors;

import io.foldlake.runtime.SystemScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A durable put to a local and two remote replicas. The CPU time is that of all three. */
final class PutCases {
  static final int REPLICA_COUNT = 3;

  private static final String NAME_PREFIX = "floors/0/";
  private static final int DELETION_BATCH_COUNT = 60;

  private PutCases() {}

  static void measureCases(Meter meter, Path directory) throws Exception {
    for (int sizeBytes : List.of(12 << 10, 192 << 10, 3 << 20)) {
      String prefix = "put of %d bytes: ".formatted(sizeBytes);
      byte[] content = new byte[sizeBytes];
      ThreadLocalRandom.current().nextBytes(content);
      for (DurableLog.Mode mode : DurableLog.Mode.values()) {
        meter.measureCase(
            prefix + mode, resources -> openBarePuts(resources, directory, mode, content));
      }
      for (int objectCount : List.of(3, 1)) {
        meter.measureCase(
            prefix + "Foldlake's ReplicatedObjectStore, object count " + objectCount,
            resources -> openStorePuts(resources, directory, content, objectCount));
      }
    }
  }

  private static Meter.Operations openBarePuts(
      Resources resources, Path directory, DurableLog.Mode mode, byte[] content)
      throws IOException, ReflectiveOperationException {
    DurableLog localLog = new DurableLog(resources, directory, mode);
    List<SocketPeer> peers = new ArrayList<>();
    while (peers.size() < REPLICA_COUNT - 1) {
      peers.add(
          new SocketPeer(
              resources, content.length, new DurableLog(resources, directory, mode)::writeRecord));
    }
    ByteBuffer buffer = SocketPeer.allocateAligned(content.length).put(content);
    return () -> {
      for (SocketPeer peer : peers) {
        peer.sendRequest(buffer);
      }
      localLog.writeRecord(buffer);
      for (SocketPeer peer : peers) {
        peer.awaitAnswer();
      }
      return 1;
    };
  }

  /**
   * Stores {@code content} as {@code objectCount} objects in concurrent puts. Objects are deleted
   * in batches, as by expiry.
   */
  private static Meter.Operations openStorePuts(
      Resources resources, Path directory, byte[] content, int objectCount) throws IOException {
    var scheduler = resources.addResource(new SystemScheduler());
    var store = new StaticCluster().startNodes(resources, scheduler, directory);
    List<ByteBuffer> part = List.of(ByteBuffer.wrap(content, 0, content.length / objectCount));
    AtomicLong lastObjectId = new AtomicLong();
    Runnable putObject = () -> store.put(NAME_PREFIX + lastObjectId.incrementAndGet(), part);
    return () -> {
      var otherPuts =
          Stream.generate(() -> CompletableFuture.runAsync(putObject, scheduler::execute))
              .limit(objectCount - 1L)
              .toList();
      putObject.run();
      otherPuts.forEach(CompletableFuture::join);
      long lastId = lastObjectId.get();
      if (lastId % DELETION_BATCH_COUNT == 0) {
        store.delete(
            LongStream.range(0, DELETION_BATCH_COUNT)
                .mapToObj(index -> NAME_PREFIX + (lastId - index))
                .toList());
      }
      return 1;
    };
  }
}
