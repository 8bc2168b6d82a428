package io.foldlake.server.staging;

import io.foldlake.format.ChangeBatch;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.prepare.CommitRefusedException;
import io.foldlake.table.prepare.RowMerger;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one commit's spilled blocks of a range. Each spill file can have a version of the same
 * key, and no chunk can be cut between them, so they are reduced whenever they exceed a limit.
 */
final class SpillMerger {
  private final TableDefinition definition;
  private final WriteMode mode;
  private final RowSelection range;
  private final List<StagedBlock> blocks = new ArrayList<>();
  private long limitBytes;
  private long sizeBytes;

  SpillMerger(TableDefinition definition, WriteMode mode, RowSelection range, long limitBytes) {
    this.definition = definition;
    this.mode = mode;
    this.range = range;
    this.limitBytes = limitBytes;
  }

  /** Adds the next block in commit order. */
  void addBlock(StagedBlock block) {
    blocks.add(block);
    sizeBytes += block.changes().rows().getSizeBytes();
    if (sizeBytes > limitBytes && blocks.size() > 1) {
      HeapGuard.runWithMemory(2 * sizeBytes, this::mergeBlocks);
      limitBytes = Math.max(limitBytes, sizeBytes + sizeBytes / 2);
    }
  }

  /** Returns blocks that have the same effect within the range as the added ones. */
  List<StagedBlock> getBlocks() {
    return blocks;
  }

  private void mergeBlocks() {
    ChangeBatch changes = takeSelectedRows();
    if (changes != null) {
      ChangeBatch reduced =
          changes.rows().getSizeBytes() > limitBytes / 2 ? reduceRows(changes) : changes;
      blocks.add(StagedBlock.createBlock(definition, reduced));
      sizeBytes = reduced.rows().getSizeBytes();
    }
  }

  private @Nullable ChangeBatch takeSelectedRows() {
    RowSelection selection = range.createEmptySelection();
    blocks.forEach(selection::addBlock);
    blocks.clear();
    sizeBytes = 0;
    return selection.getRowCount() == 0 ? null : selection.buildChanges();
  }

  private ChangeBatch reduceRows(ChangeBatch changes) {
    if (mode.hasVersionOnlyDeletes()) {
      return changes; // The repetition of a delete changes its meaning.
    }
    if (SpillFile.isLastWrite(definition, mode)) {
      SortedKeys keys =
          SortedKeys.sortKeys(
              definition, changes.rows().selectColumns(definition.schema().keyIndexes()));
      int[] lastRows = new int[keys.getKeyCount()];
      BitSet deletes = new BitSet();
      for (int key = 0; key < lastRows.length; key++) {
        lastRows[key] = keys.rowOrder()[keys.groupStarts()[key + 1] - 1];
        deletes.set(key, changes.deletes().get(lastRows[key]));
      }
      return new ChangeBatch(changes.rows().selectRows(lastRows, 0, lastRows.length), deletes);
    }
    try {
      return RowMerger.reduceRows(definition, mode, List.of(changes));
    } catch (CommitRefusedException _) {
      return changes; // A sum overflows, and only the owner can refuse the commit.
    }
  }
}
