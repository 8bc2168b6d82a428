package io.foldlake.gateway;

import static io.foldlake.gateway.JsonRequest.buildObject;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.WriterCommit;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The actions on writer ids. Each returns a value that serializes to JSON. */
final class WriterActions {
  private final GatewayContext context;

  WriterActions(GatewayContext context) {
    this.context = context;
  }

  void registerActions(Map<String, Function<JsonRequest, Object>> actions) {
    actions.put("describe_writer", this::describeWriter);
    actions.put("resume_writer", this::resumeWriter);
  }

  private Object describeWriter(JsonRequest request) {
    String writerId = request.allowFields("writer_id").getName("writer_id");
    return describeCommit(readLastCommit(context.openTable(request), writerId));
  }

  private Object resumeWriter(JsonRequest request) {
    String writerId = request.allowFields("writer_id", "expected_epoch").getName("writer_id");
    Long expectedEpoch = request.findLong("expected_epoch", 0, Long.MAX_VALUE);
    TableHandle table = context.openTable(request);
    Long newEpoch = tryTakeover(table, writerId, expectedEpoch);
    WriterCommit last;
    try {
      last = readLastCommit(table, writerId);
    } catch (FoldlakeException e) {
      throw newEpoch == null
          ? e
          : new FoldlakeException(
              ErrorCode.COMMIT_UNKNOWN,
              "the takeover is published, but cannot be read: " + e.getMessage(),
              e);
    }
    long epoch = last == null ? 0 : last.writerEpoch();
    return buildObject(
        "applied",
        newEpoch != null && newEpoch == epoch,
        "writer_epoch",
        epoch,
        "writer",
        describeCommit(last));
  }

  /** Returns the new epoch, or null if the writer does not have the expected one. */
  private static @Nullable Long tryTakeover(
      TableHandle table, String writerId, @Nullable Long expectedEpoch) {
    try {
      return Futures.join(table.takeOverWriter(writerId, expectedEpoch)).snapshotId();
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.SEQUENCE_REUSED) {
        throw e;
      }
      return null;
    }
  }

  private static @Nullable WriterCommit readLastCommit(TableHandle table, String writerId) {
    return table.readHead().snapshot().getLastWriterCommit(writerId).orElse(null);
  }

  private static Object describeCommit(@Nullable WriterCommit last) {
    return last == null
        ? buildObject("sequence", 0)
        : buildObject(
            "sequence",
            last.sequence(),
            "snapshot_id",
            last.snapshotId(),
            "source_position",
            last.sourcePosition());
  }
}
