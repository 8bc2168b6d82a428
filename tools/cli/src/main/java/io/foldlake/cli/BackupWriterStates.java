package io.foldlake.cli;

import com.fasterxml.jackson.databind.MappingIterator;
import io.foldlake.client.Table;
import io.foldlake.client.WriterState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One pass over the writers of a backup, which are sorted by id and need not fit into memory. */
final class BackupWriterStates implements AutoCloseable {
  private final MappingIterator<WriterState[]> pages;
  private final Deque<WriterState> remainingWriters = new ArrayDeque<>();

  BackupWriterStates(Path directory) throws IOException {
    pages =
        Printer.MAPPER
            .readerFor(WriterState[].class)
            .readValues(
                Printer.MAPPER.createParser(BackupManifest.getWritersPath(directory).toFile()));
  }

  /** Leaves the writers that {@code table} already has unchanged. */
  void importWriters(Table table) {
    pages.forEachRemaining(page -> table.importWriters(List.of(page)));
  }

  /** Throws unless every writer continues from its state in the backup at {@code snapshotId}. */
  void verifyWriters(Table table, long snapshotId) {
    table.visitWriters(
        table.createPosition(snapshotId),
        page -> page.forEach(actual -> verifyWritersUpTo(table, actual)));
    verifyWritersUpTo(table, null);
  }

  /** {@code next} is the table's next writer, or null after its last. */
  private void verifyWritersUpTo(Table table, @Nullable WriterState next) {
    for (WriterState expected;
        (expected = peekWriter()) != null
            && (next == null || expected.writerId().compareTo(next.writerId()) <= 0);
        remainingWriters.removeFirst()) {
      // A writer without a position can expire, and a takeover raises only the sequence.
      WriterState actual =
          next != null && next.writerId().equals(expected.writerId())
              ? next
              : new WriterState(expected.writerId(), expected.sequence(), null);
      if (actual.sequence() < expected.sequence()
          || !Objects.equals(actual.sourcePosition(), expected.sourcePosition())) {
        throw new CommandFailure(
            "writer_id=%s has sequence=%d and source_position=%s in table=%s, but sequence=%d and source_position=%s in the backup; it started during the restore, so stop it, drop the table and restore again"
                .formatted(
                    expected.writerId(),
                    actual.sequence(),
                    actual.sourcePosition(),
                    table.getName(),
                    expected.sequence(),
                    expected.sourcePosition()));
      }
    }
  }

  private @Nullable WriterState peekWriter() {
    while (remainingWriters.isEmpty() && pages.hasNext()) {
      remainingWriters.addAll(List.of(pages.next()));
    }
    return remainingWriters.peekFirst();
  }

  @Override
  public void close() throws IOException {
    pages.close();
  }
}
