package io.foldlake.outside;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupSession;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Uses the client as a dependency of the outside project. The argument is a gateway's endpoint. */
public final class ClientProgram {
  private ClientProgram() {}

  public static void main(String[] arguments) {
    Schema schema =
        new Schema(
            List.of(
                Field.notNullable("id", new ArrowType.Int(64, true)),
                Field.nullable("status", ArrowType.Utf8.INSTANCE)));
    // Enough rows for compressed buffers, which need the native zstd library.
    List<List<?>> values =
        IntStream.range(0, 10_000).<List<?>>mapToObj(id -> List.of(id, "sent")).toList();
    try (FoldlakeClient client = FoldlakeClient.connectTo(arguments[0])) {
      Table table = client.createTable("parcels", schema, List.of("id"));
      long snapshotId;
      try (TableWriter writer = table.openWriter();
          VectorSchemaRoot rows = ArrowValues.createBatch(schema, values, client.getAllocator())) {
        snapshotId = writer.commitRows(rows).snapshotId();
      }
      LongAdder rowCount = new LongAdder();
      long changeCount = 0;
      try (TableScanner scanner = table.openScanner(ScanRequest.ALL_ROWS);
          ChangelogReader reader =
              table.openChangelogReader(
                  ChangelogRequest.startAfter(0).withEndSnapshotId(snapshotId));
          LookupSession session = table.openLookupSession()) {
        scanner.readBatchesInParallel(rows -> rowCount.add(rows.getRowCount()));
        for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
          changeCount += batch.rows().getRowCount();
        }
        System.out.printf(
            "rows=%s changes=%d %s%n", rowCount, changeCount, session.lookUpRow(2).orElseThrow());
      }
    }
  }
}
