package io.foldlake.client;

import static io.foldlake.client.ScriptedCluster.createRange;
import static io.foldlake.client.ScriptedCluster.getIds;
import static io.foldlake.client.UnpackerPool.MIN_LIMITED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.packing.BufferUnpacker;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class UnpackerPoolTest extends ScriptedClusterTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void decodesSmallAndUnpackedMessagesWhileAllPermitsAreTaken() {
    List<Long> ids = createRange(0, MIN_LIMITED_BYTES);
    cluster.script = exchange -> exchange.sendRows(ids, "end_of_snapshot", 1);
    List<BufferUnpacker> busy =
        Stream.generate(() -> UnpackerPool.acquireUnpacker(MIN_LIMITED_BYTES))
            .limit(Runtime.getRuntime().availableProcessors())
            .toList();
    try (ChangelogReader reader =
        table.openChangelogReader(ChangelogRequest.startAfter(0).withEndSnapshotId(1L))) {
      assertThat(getIds(reader.readBatch().rows())).isEqualTo(ids);
      BufferUnpacker unpacker = UnpackerPool.acquireUnpacker(MIN_LIMITED_BYTES - 1);
      UnpackerPool.releaseUnpacker(unpacker, MIN_LIMITED_BYTES - 1);
      assertThat(busy).doesNotContain(unpacker);
    } finally {
      busy.forEach(unpacker -> UnpackerPool.releaseUnpacker(unpacker, MIN_LIMITED_BYTES));
    }
  }
}
