package io.foldlake.gateway.filter;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.foldlake.common.KeyHash;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyFiltersTest {
  private static final int BUCKET_COUNT = 1024;
  private static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition(1, "id", ColumnType.of(Kind.INT32), false),
          new ColumnDefinition(2, "name", ColumnType.of(Kind.STRING), false));
  private static final TableSchema SINGLE_KEY = new TableSchema(COLUMNS, List.of(0));
  private static final TableSchema COMPOSITE_KEY = new TableSchema(COLUMNS, List.of(1, 0));

  @Test
  void confinesEqualKeysToTheirBuckets() throws IOException {
    assertThat(findBuckets(SINGLE_KEY, "[['id','=',-7],['name','>','a']]"))
        .containsExactly(computeBucket(SINGLE_KEY, -7));
    assertThat(findBuckets(SINGLE_KEY, "[['id','in',[1,2.5,3]]]"))
        .containsExactlyInAnyOrder(computeBucket(SINGLE_KEY, 1), computeBucket(SINGLE_KEY, 3));
    assertThat(findBuckets(SINGLE_KEY, "[['id','in',[]]]")).isEmpty();
    assertThat(findBuckets(COMPOSITE_KEY, "[['id','=',5],['name','in',['x']]]"))
        .containsExactly(computeBucket(COMPOSITE_KEY, "x", 5));
  }

  @Test
  void keepsAllBucketsForOtherFilters() throws IOException {
    assertThat(findBuckets(SINGLE_KEY, "[]")).hasSize(BUCKET_COUNT);
    assertThat(findBuckets(SINGLE_KEY, "[['id','!=',1],['name','=','x']]")).hasSize(BUCKET_COUNT);
    assertThat(findBuckets(COMPOSITE_KEY, "[['id','=',5]]")).hasSize(BUCKET_COUNT);
    assertThat(findBuckets(COMPOSITE_KEY, "[['id','in',[1,2]],['name','in',['x','y']]]"))
        .hasSize(BUCKET_COUNT);
  }

  private static int[] findBuckets(TableSchema schema, String filter) throws IOException {
    List<JsonNode> conjuncts = new ArrayList<>();
    new ObjectMapper().readTree(filter.replace('\'', '"')).forEach(conjuncts::add);
    TableDefinition definition =
        new TableDefinition(schema, BUCKET_COUNT, TableOptions.parseOptions(Map.of()));
    return KeyFilters.findBuckets(
            definition, FilterParser.parseFilters(schema::getColumn, conjuncts))
        .stream()
        .toArray();
  }

  private static int computeBucket(TableSchema schema, Object... key) {
    RowBatch keyRows = new RowBatchBuilder(schema.getKeyColumns()).addRow(key).buildBatch();
    return KeyHash.getBucket(
        KeyColumn.encodeKeys(schema, keyRows).computeHashes()[0], BUCKET_COUNT);
  }
}
