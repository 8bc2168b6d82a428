package io.foldlake.faulttests.blackbox;

import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * Takes one column after another through its life: added as a float, widened, renamed and dropped.
 * Its value follows from its number and the row's version, or is null.
 */
final class SchemaClient {
  static final String PREFIX = "extra";

  private final ClientContext context;
  private int columnNumber;
  private boolean hasUnknownOutcome;

  SchemaClient(ClientContext context) {
    this.context = context;
  }

  /** A column is named by the prefix, one letter that a rename changes, and its number. */
  static float computeValue(String column, long version) {
    return Traffic.mixBits(version + Integer.parseInt(column.substring(PREFIX.length() + 1))) / 3f;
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
    List<TableChange> changes = new ArrayList<>();
    if (name.startsWith(PREFIX + "A")) {
      changes.add(TableChange.widenColumn(name, "double"));
      changes.add(TableChange.renameColumn(name, name.replace("A", "B")));
    } else {
      if (name.startsWith(PREFIX)) {
        changes.add(TableChange.dropColumn(name));
      }
      changes.add(TableChange.addColumn(PREFIX + "A" + ++columnNumber, "float"));
    }
    try {
      table.alterTable(changes);
    } catch (FoldlakeException e) {
      hasUnknownOutcome |= e.getCode() == ErrorCode.COMMIT_UNKNOWN;
      if (!hasUnknownOutcome || e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
    }
  }
}
