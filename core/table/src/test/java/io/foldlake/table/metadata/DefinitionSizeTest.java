package io.foldlake.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.RecordCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class DefinitionSizeTest {
  private static final ColumnType NUMBER = ColumnType.of(ColumnType.Kind.INT32);
  private static final ColumnType STRUCT =
      ColumnType.createStruct(
          IntStream.range(0, 250)
              .mapToObj(index -> new ColumnType.Child("f".repeat(250) + index, NUMBER))
              .toList());
  private static final int OVERSIZED_RENAME_COUNT = 150;

  /** A definition of version 1, as it was stored before its size was checked. */
  private record UncheckedDefinition(
      TableSchema schema, int bucketCount, Map<String, String> options, UncheckedHistory history) {}

  private record UncheckedHistory(
      long snapshotId, long writerCutoffMillis, List<DefinitionHistory.Revision> revisions) {}

  private static TableDefinition createDefinition(ColumnType type) {
    var columns =
        List.of(
            new ColumnDefinition(1, "id", NUMBER, false),
            new ColumnDefinition(2, "c0", type, true));
    return new TableDefinition(
        new TableSchema(columns, List.of(0)), 1, TableOptions.parseOptions(Map.of()));
  }

  private static TableAlteration createRenames(int count) {
    return TableAlteration.of(
        IntStream.range(0, count)
            .mapToObj(index -> ColumnChange.renameColumn("c" + index, "c" + (index + 1)))
            .toArray(ColumnChange[]::new));
  }

  private static TableDefinition createOversizedDefinition() {
    TableDefinition base = createDefinition(STRUCT);
    List<DefinitionHistory.Revision> revisions =
        IntStream.range(0, OVERSIZED_RENAME_COUNT)
            .mapToObj(index ->
                new DefinitionHistory.Revision(
                    1,
                    1,
                    new ColumnDefinition(2, "c" + index % 2, STRUCT, true),
                    new ColumnDefinition(2, "c" + (index + 1) % 2, STRUCT, true)))
            .toList();
    return new TableDefinition(
        base.schema(), 1, base.options(), new DefinitionHistory(1, 0, revisions, List.of()));
  }

  private static byte[] encodeUnchecked(TableDefinition definition) {
    byte[] body =
        RecordCodec.encodeRecord(
            new UncheckedDefinition(
                definition.schema(),
                1,
                definition.options().formatOptions(),
                new UncheckedHistory(
                    definition.history().snapshotId(),
                    definition.history().writerCutoffMillis(),
                    definition.history().revisions())));
    return ByteBuffer.allocate(1 + body.length).put((byte) 1).put(body).array();
  }

  @Test
  void refusesAnAlterationPastTheHistoryLimit() {
    assertThatThrownBy(
            () -> createRenames(OVERSIZED_RENAME_COUNT).applyTo(createDefinition(STRUCT), 1, 0))
        .hasMessageStartingWith("LIMIT_EXCEEDED")
        .hasMessageContaining("max_history_bytes");
  }

  @Test
  void refusesAddedColumnsPastTheDefinitionLimit() {
    TableAlteration additions =
        TableAlteration.of(
            IntStream.range(1, 16)
                .mapToObj(index -> ColumnChange.addColumn("c" + index, STRUCT))
                .toArray(ColumnChange[]::new));
    assertThatThrownBy(() -> additions.applyTo(createDefinition(NUMBER), 1, 0))
        .hasMessageStartingWith("LIMIT_EXCEEDED")
        .hasMessageContaining("definition_bytes");
  }

  @Test
  void storesTheMostChangesOfAPlainColumnInVersion1() {
    TableDefinition altered =
        createRenames(TableAlteration.MAX_REVISION_COUNT).applyTo(createDefinition(NUMBER), 1, 0);
    assertThat(altered.encodeDefinition()).isEqualTo(encodeUnchecked(altered));
  }

  @Test
  void sharesTheTypesOfAnOversizedHistory() {
    TableDefinition oversized = createOversizedDefinition();
    TableDefinition decoded = TableDefinition.decodeDefinition(encodeUnchecked(oversized));
    List<DefinitionHistory.Revision> revisions = decoded.history().revisions();
    assertThat(revisions.getLast().after().type()).isSameAs(revisions.getFirst().before().type());
    assertThat(decoded.encodeDefinition().length).isLessThan(1 << 20);
    assertThat(TableDefinition.decodeDefinition(decoded.encodeDefinition())).isEqualTo(oversized);
  }

  @Test
  void decodesTheFixtureOfVersion2() throws IOException {
    try (var input =
        new GZIPInputStream(DefinitionSizeTest.class.getResourceAsStream("/definition-v2.gz"))) {
      assertThat(TableDefinition.decodeDefinition(input.readAllBytes()).history())
          .isEqualTo(createOversizedDefinition().history());
    }
  }
}
