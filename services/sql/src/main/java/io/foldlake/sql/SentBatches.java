package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The result batches that a client has received. Another execution of the query continues its
 * result only if it starts with the same batches. Not thread-safe.
 */
final class SentBatches {
  private final MessageDigest digest = createDigest();
  private long sentCount;
  private byte[] sentHash = new byte[0];
  private long producedCount;
  private byte[] producedHash = new byte[0];

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks algorithm=SHA-256", e);
    }
  }

  boolean isEmpty() {
    return sentCount == 0;
  }

  void beginExecution() {
    producedCount = 0;
    producedHash = new byte[0];
  }

  /** Returns whether the client lacks the execution's next batch. Throws LIMIT_EXCEEDED. */
  boolean addBatch(ByteBuffer header, ByteBuffer body) {
    digest.update(producedHash);
    digest.update(header);
    digest.update(body);
    producedHash = digest.digest();
    if (++producedCount > sentCount) {
      sentCount = producedCount;
      sentHash = producedHash;
      return true;
    }
    if (producedCount == sentCount) {
      checkReproduced();
    }
    return false;
  }

  /** Throws LIMIT_EXCEEDED unless the execution has produced exactly the sent batches. */
  void checkReproduced() {
    if (!MessageDigest.isEqual(producedHash, sentHash)) {
      throw FoldlakeException.limitExceeded(
          "the SQL process reached its memory limit after sent_batch_count=%d, and the query's"
              + " repetition starts with other rows; run the query again",
          sentCount);
    }
  }
}
