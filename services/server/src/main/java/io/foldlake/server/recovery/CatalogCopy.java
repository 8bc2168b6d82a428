package io.foldlake.server.recovery;

import io.foldlake.coordinator.TableState;
import io.foldlake.coordinator.state.RecordEnvelope;
import io.foldlake.runtime.ClockSteps;
import io.foldlake.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's tables at one time, kept in the object store for the case that all coordinators
 * are lost. {@code docs/formats/catalog-copy.md} specifies it.
 */
record CatalogCopy(
    long timeMillis,
    @Nullable ClockSteps clockSteps,
    int replicaCount,
    List<String> storageNodeIds,
    List<TableState> tables,
    List<String> droppedTableIds) {
  private static final String NAMESPACE = "catalog";
  private static final Pattern NAME =
      Pattern.compile(NAMESPACE + "/0/([\\w-]+)\\.([0-9a-f]{16})\\.([0-9a-f]{16})");
  private static final RecordEnvelope<CatalogCopy> ENVELOPE =
      new RecordEnvelope<>("FLCC", 2, CatalogCopy.class);

  /** The name of a copy. Of one cluster's copies, that with the highest sequence is the newest. */
  record Name(String clusterId, long sequence, long randomId) {
    String getObjectName() {
      HexFormat hex = HexFormat.of();
      return "%s/0/%s.%s.%s"
          .formatted(NAMESPACE, clusterId, hex.toHexDigits(sequence), hex.toHexDigits(randomId));
    }
  }

  ClockSteps getClockSteps() {
    return Objects.requireNonNullElse(clockSteps, ClockSteps.NONE);
  }

  long getWallTimeMillis() {
    return getClockSteps().convertToWallTime(timeMillis);
  }

  /** Returns the copies of all clusters, and those of one cluster by rising sequence. */
  static List<Name> listCopies(ObjectStore store) {
    return store.list(NAMESPACE).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(matcher ->
            new Name(
                matcher.group(1),
                HexFormat.fromHexDigitsToLong(matcher.group(2)),
                HexFormat.fromHexDigitsToLong(matcher.group(3))))
        .toList();
  }

  static CatalogCopy readCopy(ObjectStore store, Name name) {
    ByteBuffer content = store.readObject(name.getObjectName());
    byte[] bytes = new byte[content.remaining()];
    content.get(bytes);
    return ENVELOPE.decodeRecord(bytes);
  }

  static void deleteCopies(ObjectStore store, List<Name> names) {
    store.delete(names.stream().map(Name::getObjectName).toList());
  }

  void writeCopy(ObjectStore store, Name name) {
    store.put(name.getObjectName(), List.of(ByteBuffer.wrap(ENVELOPE.encodeRecord(this))));
  }
}
