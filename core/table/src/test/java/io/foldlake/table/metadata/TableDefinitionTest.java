package io.foldlake.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableDefinitionTest {
  private static final TableOptions DEFAULT_OPTIONS = TableOptions.parseOptions(Map.of());

  private static TableSchema createSchema(String secondName, List<Integer> keyIndexes) {
    return new TableSchema(
        List.of(
            new ColumnDefinition(
                1, "id", new ColumnType(ColumnType.Kind.TIMESTAMP, 0, 6, "UTC"), false),
            new ColumnDefinition(2, secondName, ColumnType.of(ColumnType.Kind.DOUBLE), true)),
        keyIndexes);
  }

  @Test
  void decodesItsEncoding() {
    var options =
        TableOptions.parseOptions(
            Map.of(
                "snapshot_retention",
                "1500ms",
                "changelog_retention",
                "0s",
                "max_sorted_runs",
                "8"));
    var definition = new TableDefinition(createSchema("weight", List.of(0)), 7, options);
    assertThat(TableDefinition.decodeDefinition(definition.encodeDefinition()))
        .isEqualTo(definition);
  }

  @Test
  void appliesDefaultOptions() {
    assertThat(DEFAULT_OPTIONS)
        .isEqualTo(
            new TableOptions(
                3_600_000L,
                86_400_000L,
                7 * 86_400_000L,
                30 * 86_400_000L,
                32,
                MergeOptions.DEFAULT,
                null));
  }

  @ParameterizedTest
  @CsvSource({
    "retention,1h",
    "snapshot_retention,1",
    "snapshot_retention,-1s",
    "writer_retention,9999999999999d",
    "max_sorted_runs,3",
    "max_sorted_runs,x"
  })
  void refusesInvalidOption(String name, String value) {
    assertThatThrownBy(() -> TableOptions.parseOptions(Map.of(name, value)))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining(name);
  }

  @ParameterizedTest
  @CsvSource({
    "weight,0,0,bucket_count=0",
    "weight,0,4097,bucket_count=4097",
    "_op,0,1,_op",
    "id,0,1,column=id",
    "weight,1,1,weight"
  })
  void refusesInvalidDefinition(
      String secondName, int keyIndex, int bucketCount, String expectedText) {
    assertThatThrownBy(() ->
            new TableDefinition(
                createSchema(secondName, List.of(keyIndex)), bucketCount, DEFAULT_OPTIONS))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining(expectedText);
  }

  @Test
  void bucketDeltaReproducesAnyRunOrder() {
    var random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      BucketState base = generateBucket(random);
      BucketState result = generateBucket(random);
      BucketDelta delta = BucketDelta.computeDelta(base, result);
      assertThat(delta.applyTo(base)).isEqualTo(result);
      assertThatThrownBy(() -> delta.applyTo(result)).isInstanceOf(IllegalStateException.class);
    }
  }

  private static BucketState generateBucket(Random random) {
    List<SortedRun> runs = new ArrayList<>();
    LongStream.range(0, 8).forEach(runId -> runs.add(new SortedRun(runId, List.of(), List.of())));
    Collections.shuffle(runs, random);
    return new BucketState(
        3, random.nextLong(), random.nextInt(100), runs.subList(0, random.nextInt(9)));
  }
}
