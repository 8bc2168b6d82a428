package io.foldlake.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.TableSchema;
import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.store.MemoryObjectStore;
import io.foldlake.table.manifest.MetadataCache;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BucketStateCacheTest {
  @Test
  void resolvesSpeculativeBaseWithoutGivingItToReaders() {
    var key = new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.INT64), false);
    var definition =
        new TableDefinition(
            new TableSchema(List.of(key), List.of(0)), 1, TableOptions.parseOptions(Map.of()));
    var log =
        new SnapshotLog(
            "t1", definition, 0, new MemoryObjectStore(), new ManualClock().createScheduler());
    var cache = new BucketStateCache(log, new MetadataCache(1 << 20));
    var versions = new BucketVersions(null, 1, 0, new int[] {0}, new long[] {-5});
    assertThat(cache.findCachedBuckets(versions)).isNull();

    var unpublished = new BucketState(0, -5, 3, List.of());
    cache.addStates(List.of(unpublished));

    assertThat(requireNonNull(cache.findCachedBuckets(versions)).states().values())
        .containsExactly(unpublished);
    assertThat(cache.findOwnedBuckets(1)).isNull();
  }
}
