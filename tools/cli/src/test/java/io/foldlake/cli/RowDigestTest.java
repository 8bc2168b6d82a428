package io.foldlake.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;

class RowDigestTest {
  private static final Schema SCHEMA =
      SchemaParser.parseSchema(
          "_kind:string,id:int32,name:string,note:string,flag:boolean", List.of());
  private static final List<Object> OLD_ROW = List.of(1, "a name longer than a word", "", true);
  private static final List<Object> MIDDLE_ROW = List.of(1, "b", "", true);
  private static final List<Object> NEW_ROW = List.of(1, "ab", "", false);

  /** Returns the digest of alternating kinds and rows. */
  private static RowDigest computeDigest(Object... kindsAndRows) {
    RowDigest digest = new RowDigest(List.of("id", "name", "note", "flag"));
    for (int index = 0; index < kindsAndRows.length; index += 2) {
      List<Object> row = new ArrayList<>((List<?>) kindsAndRows[index + 1]);
      row.addFirst(kindsAndRows[index]);
      try (BufferAllocator allocator = new RootAllocator();
          VectorSchemaRoot batch = ArrowValues.createBatch(SCHEMA, List.of(row), allocator)) {
        digest.addBatch(batch);
      }
    }
    return digest;
  }

  @Test
  void foldsChangesInAnyOrder() {
    assertThat(
            computeDigest(
                    "-U", MIDDLE_ROW, "+U", NEW_ROW, "+I", OLD_ROW, "-D", OLD_ROW, "+I", MIDDLE_ROW)
                .matchesDigest(computeDigest("+I", NEW_ROW)))
        .isTrue();
  }

  @Test
  void detectsDroppedUpdate() {
    assertThat(
            computeDigest("+I", OLD_ROW, "-U", MIDDLE_ROW, "+U", NEW_ROW)
                .matchesDigest(computeDigest("+I", NEW_ROW)))
        .isFalse();
  }

  @Test
  void distinguishesSimilarRows() {
    assertThat(
            Stream.of(
                    NEW_ROW,
                    List.of(1, "a", "b", false),
                    Arrays.asList(1, "ab", null, false),
                    List.of(1, "ab", "\0", false),
                    List.of(1, "ab", "", true),
                    Arrays.asList(1, "ab", "", null),
                    List.of(2, "ab", "", false))
                .map(row -> computeDigest("+I", row).toString()))
        .doesNotHaveDuplicates();
  }
}
