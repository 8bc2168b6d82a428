package io.foldlake.table.metadata;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;

/**
 * A summary of a commit's column hashes, by which two commits can be compared without some of their
 * columns. Its size does not depend on the column count.
 *
 * <p>Sum {@code j} adds up {@code hash * (fieldId + 1)^j} modulo a prime. A linear combination of
 * two neighbouring sums cancels the term of one field, so each ignored field uses up one sum.
 *
 * @param schemaSnapshotId identifies the schema in which the rows were sent
 */
public record ColumnChecksums(long schemaSnapshotId, int[] powerSums) {
  public static final int SUM_COUNT = 8;
  public static final int MAX_IGNORED_FIELD_COUNT = SUM_COUNT - 1;

  private static final long MODULUS = Integer.MAX_VALUE;

  /** A field with the hash 0 equals an absent one. */
  public static ColumnChecksums computeChecksums(
      long schemaSnapshotId, Map<Integer, Long> hashesByFieldId) {
    return new ColumnChecksums(schemaSnapshotId, new int[SUM_COUNT]).addHashes(hashesByFieldId);
  }

  /** Returns the checksums of the same commit with the values of one field in another. */
  public ColumnChecksums moveHash(long hash, int fromFieldId, int toFieldId) {
    return addHashes(Map.of(fromFieldId, -Math.floorMod(hash, MODULUS), toFieldId, hash));
  }

  private ColumnChecksums addHashes(Map<Integer, Long> hashesByFieldId) {
    int[] sums = powerSums.clone();
    hashesByFieldId.forEach((fieldId, hash) -> {
      long term = Math.floorMod(hash, MODULUS);
      for (int index = 0; index < SUM_COUNT; index++) {
        sums[index] = (int) ((sums[index] + term) % MODULUS);
        term = term * (fieldId + 1L) % MODULUS;
      }
    });
    return new ColumnChecksums(schemaSnapshotId, sums);
  }

  /** Returns whether all other fields have the same hashes; false if too many are ignored. */
  public boolean matchesExcept(ColumnChecksums other, Collection<Integer> ignoredFieldIds) {
    if (ignoredFieldIds.size() > MAX_IGNORED_FIELD_COUNT) {
      return false;
    }
    long[] differences = new long[SUM_COUNT];
    Arrays.setAll(differences, index -> (long) powerSums[index] - other.powerSums[index]);
    int count = SUM_COUNT;
    for (int fieldId : ignoredFieldIds) {
      count--;
      for (int index = 0; index < count; index++) {
        differences[index] =
            (differences[index + 1] - (fieldId + 1L) * differences[index]) % MODULUS;
      }
    }
    return Arrays.stream(differences, 0, count).allMatch(difference -> difference == 0);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ColumnChecksums checksums
        && schemaSnapshotId == checksums.schemaSnapshotId
        && Arrays.equals(powerSums, checksums.powerSums);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(powerSums);
  }
}
