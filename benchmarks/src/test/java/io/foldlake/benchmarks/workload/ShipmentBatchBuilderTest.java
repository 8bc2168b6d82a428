package io.foldlake.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.util.ValueVectorUtility;
import org.junit.jupiter.api.Test;

class ShipmentBatchBuilderTest {
  @Test
  void buildsValidBatchesWithTheSpecifiedCardinalities() {
    try (RootAllocator allocator = new RootAllocator()) {
      ShipmentBatchBuilder builder = new ShipmentBatchBuilder(allocator, 7, 50_001);
      for (int key = 0; key <= 50_000; key++) {
        builder.appendChange(key, 1000 + key, key == 3);
      }
      try (VectorSchemaRoot batch = builder.buildBatch()) {
        ValueVectorUtility.validateFull(batch);
        assertThat(listDistinctValues(batch, "status")).hasSameElementsAs(Shipment.STATUSES);
        assertThat(listDistinctValues(batch, "origin")).hasSameElementsAs(Shipment.DEPOTS);
        assertThat(listDistinctValues(batch, "destination")).hasSize(2000);
        assertThat(listDistinctValues(batch, "carrier")).hasSameElementsAs(Shipment.CARRIERS);
        assertThat(listDistinctValues(batch, "tracking_number"))
            .hasSize(50_001)
            .allMatch(text -> text.matches("[0-9A-Z]{18}"));
        assertThat(listDistinctValues(batch, "latitude"))
            .hasSize(50_001)
            .allMatch(text -> Math.abs(Double.parseDouble(text)) <= 90);
        assertThat(batch.getVector("_op").getObject(3)).hasToString("D");
        assertThat(batch.getVector("_op").getObject(4)).hasToString("U");
        long byteCount =
            ShipmentSchema.TABLE.getFields().stream()
                .mapToLong(field -> batch.getVector(field.getName()).getBufferSize())
                .sum();
        // The validity bitmaps add 14 bits a row.
        assertThat(byteCount / 50_001)
            .isBetween(ShipmentSchema.ROW_BYTES + 1L, ShipmentSchema.ROW_BYTES + 3L);
      }
    }
  }

  private static Set<String> listDistinctValues(VectorSchemaRoot batch, String column) {
    return IntStream.range(0, batch.getRowCount())
        .mapToObj(row -> batch.getVector(column).getObject(row).toString())
        .collect(Collectors.toSet());
  }
}
