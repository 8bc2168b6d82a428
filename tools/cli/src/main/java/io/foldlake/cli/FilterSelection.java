package io.foldlake.cli;

import io.foldlake.client.Filter;
import io.foldlake.client.Table;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that filters rows. */
final class FilterSelection {
  @Option(
      names = "--filter",
      paramLabel = "CONDITION",
      description =
          "Such as 'weight_kg >= 2.5', 'status in lost,returned' or 'eta is_null'. Repeatable; all must hold.")
  List<String> conditions = new ArrayList<>();

  /** The conditions name the columns of {@code snapshotId}, or for null those of the handle. */
  List<Filter> parseFilters(Table table, @Nullable Long snapshotId, BufferAllocator allocator) {
    if (conditions.isEmpty()) {
      return List.of();
    }
    Schema schema = snapshotId == null ? table.getSchema() : table.getSchema(snapshotId);
    return conditions.stream()
        .map(condition -> FilterParser.parseFilter(condition, schema, allocator))
        .toList();
  }
}
