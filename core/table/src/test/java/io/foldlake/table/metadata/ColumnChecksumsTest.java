package io.foldlake.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ColumnChecksumsTest {
  @Test
  void ignoresExactlyTheListedFields() {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      Map<Integer, Long> hashes = new HashMap<>();
      random
          .ints(0, 11_000)
          .distinct()
          .limit(10 + random.nextInt(50))
          .forEach(fieldId -> hashes.put(fieldId, random.nextLong()));
      ColumnChecksums original = ColumnChecksums.computeChecksums(0, hashes);
      List<Integer> fieldIds = new ArrayList<>(hashes.keySet());
      Collections.shuffle(fieldIds, random);
      List<Integer> droppedIds = fieldIds.subList(0, random.nextInt(10));

      droppedIds.forEach(hashes::remove);
      assertThat(original.matchesExcept(ColumnChecksums.computeChecksums(1, hashes), droppedIds))
          .isEqualTo(droppedIds.size() <= ColumnChecksums.MAX_IGNORED_FIELD_COUNT);
      hashes.put(fieldIds.getLast(), random.nextLong());
      assertThat(original.matchesExcept(ColumnChecksums.computeChecksums(1, hashes), droppedIds))
          .isFalse();
    }
  }
}
