package io.foldlake.flink.sink;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subtask's part of a checkpoint. After rescaling, any subtask can get it.
 *
 * @param lastPosition the last commit that the subtask knew to be published
 * @param transactions the rows that follow it, in order
 */
record WriterState(
    int writerIndex, @Nullable CommitPosition lastPosition, List<Transaction> transactions) {

  void writeState(DataOutputStream output) throws IOException {
    output.writeInt(writerIndex);
    output.writeUTF(lastPosition == null ? "" : lastPosition.formatPosition());
    output.writeInt(transactions.size());
    for (Transaction transaction : transactions) {
      transaction.writeTransaction(output);
    }
  }

  static WriterState readState(DataInputStream input, Path directory) throws IOException {
    int writerIndex = input.readInt();
    String position = input.readUTF();
    List<Transaction> transactions = new ArrayList<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      transactions.add(Transaction.readTransaction(input, directory));
    }
    return new WriterState(
        writerIndex,
        position.isEmpty() ? null : CommitPosition.parsePosition(position),
        transactions);
  }
}
