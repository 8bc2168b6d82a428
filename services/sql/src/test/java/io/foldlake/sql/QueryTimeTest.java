package io.foldlake.sql;

import static io.foldlake.sql.QueryPinTest.createState;
import static io.foldlake.sql.QueryPinTest.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.ClockSteps;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableCatalog;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.Snapshot;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query's time and its snapshot agree, whatever the gateway's clock shows. */
class QueryTimeTest {
  private static final List<Long> COMMIT_TIMES =
      List.of(0L, 9_000L, 9_900L, 10_000L, 10_300L, 11_000L);
  private static final long CLUSTER_TIME_MILLIS = 10_000;
  private static final long FIRST_HEAD_ID = 2;
  private static final long LAST_HEAD_ID = 5;

  private static SnapshotReader createReader(long snapshotId) {
    Snapshot snapshot = createStub(Snapshot.class, Map.of("getSnapshotId", _ -> snapshotId));
    return createStub(
        SnapshotReader.class, Map.of("getSnapshot", _ -> snapshot, "close", _ -> null));
  }

  @ParameterizedTest
  @CsvSource({"9950,9950,2", "10400,10400,4", "9500,9900,2", "100,10000,3", "99000,10000,3"})
  void readsTheSnapshotOfItsTime(long localMillis, long expectedMillis, long expectedSnapshotId) {
    TableHandle table =
        createStub(
            TableHandle.class,
            Map.of(
                "getTableId", _ -> "0123",
                "getClockSteps", _ -> ClockSteps.NONE,
                "getClusterTimeMillis", _ -> CLUSTER_TIME_MILLIS,
                "getTimestampMillis",
                    arguments -> COMMIT_TIMES.get(((Long) arguments[0]).intValue()),
                "openHead",
                    _ ->
                        new TableHandle.PinnedHead(
                            createState(FIRST_HEAD_ID), createReader(FIRST_HEAD_ID)),
                "raiseTimestampFloor", _ -> null,
                "readHead", _ -> new TableHandle.TableHead(createState(LAST_HEAD_ID), null),
                "openSnapshot", arguments -> createReader((Long) arguments[0])));
    try (var catalog =
        new QueryCatalog(
            createStub(TableCatalog.class, Map.of("openTable", _ -> table)), null, null)) {
      catalog.resolveTable("t");
      assertThat(catalog.fixTime(localMillis)).isEqualTo(expectedMillis);
      assertThat(catalog.fixTime(localMillis + 500)).isEqualTo(expectedMillis);
      assertThat(catalog.resolveTable("t").snapshot().getSnapshotId())
          .isEqualTo(expectedSnapshotId);
    }
  }
}
