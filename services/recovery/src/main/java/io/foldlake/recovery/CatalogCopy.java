package io.foldlake.recovery;

import static java.util.Objects.requireNonNullElse;

import io.foldlake.common.ChangelogPosition;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Catalog;
import io.foldlake.coordinator.CatalogHistory;
import io.foldlake.coordinator.PinSummary;
import io.foldlake.coordinator.TableState;
import io.foldlake.coordinator.TokenState;
import io.foldlake.coordinator.state.DroppedNames;
import io.foldlake.coordinator.state.RecordEnvelope;
import io.foldlake.runtime.ClockSteps;
import io.foldlake.server.api.RecoveryReport;
import io.foldlake.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's catalog, or one table of it, kept in the object store for the case that the
 * coordinators lose their state. {@code docs/formats/catalog-copy.md} specifies it.
 */
record CatalogCopy(
    long timeMillis,
    @Nullable ClockSteps clockSteps,
    int replicaCount,
    List<String> storageNodeIds,
    List<TableState> tables,
    List<String> droppedTableIds,
    DroppedNames.@Nullable Image droppedNames,
    @Nullable List<TokenState> tokens,
    @Nullable NavigableMap<String, PinSummary> pins,
    @Nullable CatalogHistory history) {
  static final String NAMESPACE = "catalog";
  private static final Pattern NAME =
      Pattern.compile(NAMESPACE + "/([0-2])/([\\w-]+)\\.([0-9a-f]{16})\\.([0-9a-f]{16})");
  private static final RecordEnvelope<CatalogCopy> ENVELOPE =
      new RecordEnvelope<>("FLCC", 6, CatalogCopy.class);

  /** The index of the constant is the placement key of the name. */
  enum Kind {
    /** A whole catalog of format version 1, whose name has a counter instead of a version. */
    UNVERSIONED,
    CATALOG,
    TABLE
  }

  record Name(Kind kind, String clusterId, long sequence, long randomId) {
    /** Of one cluster's copies, the oldest first. */
    static final Comparator<Name> ORDER =
        Comparator.comparingLong(Name::getVersion).thenComparingLong(Name::sequence);

    long getVersion() {
      return kind == Kind.UNVERSIONED ? -1 : sequence;
    }

    @SuppressWarnings("EnumOrdinal")
    String getObjectName() {
      HexFormat hex = HexFormat.of();
      return "%s/%d/%s.%s.%s"
          .formatted(
              NAMESPACE,
              kind.ordinal(),
              clusterId,
              hex.toHexDigits(sequence),
              hex.toHexDigits(randomId));
    }
  }

  ClockSteps getClockSteps() {
    return requireNonNullElse(clockSteps, ClockSteps.NONE);
  }

  private NavigableMap<String, PinSummary> getPins() {
    return requireNonNullElse(pins, new TreeMap<>());
  }

  CatalogHistory getHistory() {
    return requireNonNullElse(history, CatalogHistory.EMPTY);
  }

  long getWallTimeMillis() {
    return getClockSteps().convertToWallTime(timeMillis);
  }

  /** A catalog with all stored changes, and the copy that describes the storage nodes of then. */
  record Merged(Catalog catalog, CatalogCopy newestCopy) {}

  /** Returns the copies in a listing of {@link #NAMESPACE}, in {@link Name#ORDER}. */
  static List<Name> parseNames(List<String> objectNames) {
    return objectNames.stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(matcher ->
            new Name(
                Kind.values()[Integer.parseInt(matcher.group(1))],
                matcher.group(2),
                HexFormat.fromHexDigitsToLong(matcher.group(3)),
                HexFormat.fromHexDigitsToLong(matcher.group(4))))
        .sorted(Name.ORDER)
        .toList();
  }

  /**
   * Returns the copies that can be read, for an operator who accepts the loss of the others. Throws
   * TEMPORARILY_REFUSED if one may be readable later.
   */
  static List<Name> filterReadable(ObjectStore store, List<Name> names) {
    return names.stream()
        .filter(name -> {
          try {
            var _ = readCopy(store, name);
            return true;
          } catch (FoldlakeException e) {
            ListedObjects.checkFailureIsPermanent(store, name.getObjectName(), e);
            return false;
          }
        })
        .toList();
  }

  /** Reports those of {@code names} that are unreadable and not included in a readable copy. */
  static Optional<RecoveryReport> reportLostCopies(List<Name> names, List<Name> readableNames) {
    long includedVersion =
        readableNames.stream()
            .filter(name -> name.kind() != Kind.TABLE)
            .mapToLong(Name::getVersion)
            .max()
            .orElse(Long.MIN_VALUE);
    List<String> lostNames =
        names.stream()
            .filter(name -> name.getVersion() > includedVersion && !readableNames.contains(name))
            .map(Name::getObjectName)
            .toList();
    return lostNames.isEmpty()
        ? Optional.empty()
        : Optional.of(
            RecoveryReport.createFailure(
                "the latest catalog changes",
                new FoldlakeException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "the catalog copies %s are damaged, so changes of tables, tags, consumers and tokens can be lost"
                        .formatted(lostNames)),
                0));
  }

  /**
   * Applies to {@code base} the newest whole catalog in {@code names}, and the later tables. {@code
   * names} are of one cluster, in order, and not empty.
   */
  static Merged mergeCopies(ObjectStore store, Catalog base, List<Name> names) {
    Catalog catalog = base;
    long minVersion = Long.MIN_VALUE;
    for (Name name : names.reversed()) {
      if (name.kind() != Kind.TABLE) {
        CatalogCopy copy = readCopy(store, name);
        minVersion = name.getVersion();
        catalog =
            new Catalog(
                minVersion,
                copy.tables,
                copy.droppedTableIds,
                requireNonNullElse(copy.droppedNames, DroppedNames.Image.EMPTY),
                requireNonNullElse(copy.tokens, List.of()),
                copy.getPins(),
                base.versionGaps(),
                base.history());
        break;
      }
    }
    List<TableState> tables = new ArrayList<>(catalog.tables());
    List<String> droppedTableIds = new ArrayList<>(catalog.droppedTableIds());
    NavigableMap<String, PinSummary> pins = new TreeMap<>(catalog.pins());
    for (Name name : names) {
      if (name.getVersion() > minVersion) {
        CatalogCopy copy = readCopy(store, name);
        TableState table = copy.tables.getFirst();
        pins.remove(table.tableId());
        pins.putAll(copy.getPins());
        tables.removeIf(previous -> previous.tableId().equals(table.tableId()));
        for (TableState previous : List.copyOf(tables)) {
          if (previous.tableName().equals(table.tableName())) {
            tables.remove(previous);
            if (canFollowRename(table)) {
              // The whole copy with its new name, or its drop, is lost.
              tables.add(assignUniqueName(previous));
            } else {
              droppedTableIds.add(previous.tableId());
            }
          }
        }
        tables.add(table);
      }
    }
    tables.sort(Comparator.comparing(TableState::tableName));
    CatalogCopy newestCopy = readCopy(store, names.getLast());
    return new Merged(
        new Catalog(
            names.getLast().getVersion(),
            tables,
            droppedTableIds,
            catalog.droppedNames(),
            catalog.tokens(),
            pins,
            base.versionGaps(),
            base.history().mergeHistory(newestCopy.getHistory())),
        newestCopy);
  }

  static TableState assignUniqueName(TableState table) {
    return table.replaceName("recovered_" + table.tableId());
  }

  /** Returns false if every former table of this table's name was dropped, and not renamed. */
  static boolean canFollowRename(TableState table) {
    return table.renameCount() > 0
        || table.maxDroppedSnapshotId() == ChangelogPosition.UNKNOWN_MAX_SNAPSHOT_ID;
  }

  /** Returns a copy of the same time and nodes, with the selected tables of {@code catalog}. */
  CatalogCopy replaceCatalog(Catalog catalog, Predicate<String> isTableIdSelected) {
    return new CatalogCopy(
        timeMillis,
        clockSteps,
        replicaCount,
        storageNodeIds,
        catalog.tables().stream().filter(table -> isTableIdSelected.test(table.tableId())).toList(),
        catalog.droppedTableIds(),
        catalog.droppedNames(),
        catalog.tokens(),
        catalog.pins(),
        catalog.history());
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
