package io.foldlake.faulttests.blackbox;

import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Takes one column after another through its life: added as a float, widened, renamed and dropped.
 * Its value follows from its number and the row's version. A commit writes it if its id has that
 * number in the high bits of its sequence. A commit of an earlier schema inherits it from the
 * updated row.
 */
final class SchemaClient {
  static final String NAME = "alter";
  static final String PREFIX = "extra";
  private static final int COLUMN_NUMBER_SHIFT = 20;

  /** Fits the sequence, and keeps the table below its limit of 10,000 column changes. */
  private static final int MAX_COLUMN_NUMBER = 2047;

  private final ClientContext context;
  private int columnNumber;
  private boolean hasUnknownOutcome;

  SchemaClient(ClientContext context) {
    this.context = context;
  }

  /** A column is named by the prefix, one letter that a rename changes, and its number. */
  static int getColumnNumber(String column) {
    return column.startsWith(PREFIX) ? Integer.parseInt(column.substring(PREFIX.length() + 1)) : 0;
  }

  static float computeValue(int columnNumber, long version) {
    return Traffic.mixBits(version + columnNumber) / 3f;
  }

  /** Returns the sequence for a commit that writes every column of {@code schema}. */
  static long encodeSequence(long sequence, Schema schema) {
    return sequence | (long) getLastColumnNumber(schema) << COLUMN_NUMBER_SHIFT;
  }

  static int getLastColumnNumber(Schema schema) {
    return getColumnNumber(schema.getFields().getLast().getName());
  }

  /** Returns the number of the added column that the commit of {@code version} wrote, or 0. */
  static int getWrittenColumnNumber(long version) {
    return Traffic.getSequence(Traffic.getCommitId(version)) >>> COLUMN_NUMBER_SHIFT;
  }

  /**
   * Chooses from the latest schema, since an alteration of unknown outcome can take effect late.
   */
  void alterTable() {
    Table table = context.table.withSchemaOf(context.table.describeTable().snapshotId());
    Table published = table.withSchemaOf(table.getSchemaSnapshotId());
    // Loaded here, so that the writers need no call for it.
    Field last = published.getSchema().getFields().getLast();
    context.setLatestTable(published);

    String name = last.getName();
    if (columnNumber == MAX_COLUMN_NUMBER) {
      return;
    }
    String newName;
    List<TableChange> changes = new ArrayList<>();
    if (name.startsWith(PREFIX + "A")) {
      newName = name.replace("A", "B");
      changes.add(TableChange.widenColumn(name, "double"));
      changes.add(TableChange.renameColumn(name, newName));
    } else {
      if (name.startsWith(PREFIX)) {
        changes.add(TableChange.dropColumn(name));
      }
      newName = PREFIX + "A" + ++columnNumber;
      changes.add(TableChange.addColumn(newName, "float"));
    }
    try {
      long snapshotId = table.alterTable(changes);
      context.history.recordEvent(
          new Event.Altered(context.history.getTimeMicros(), snapshotId, newName));
    } catch (FoldlakeException e) {
      hasUnknownOutcome |= e.getCode() == ErrorCode.COMMIT_UNKNOWN;
      if (!hasUnknownOutcome || e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
    }
  }
}
