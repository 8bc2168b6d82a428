package io.foldlake.server.protocol;

import io.foldlake.format.RowBatch;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.runtime.WorkClass;
import io.foldlake.table.scan.ScanPlan;
import io.foldlake.table.scan.ScanPosition;

/**
 * The calls that run a {@link ScanPlan} on the node that holds its buckets. A request names its
 * whole input and position, so it can be repeated, or sent to any other node.
 */
public final class ScanProtocol {
  public static final RpcMethod<ReadRequest, ReadResponse> READ =
      new RpcMethod<>("scan.read", ReadRequest.class, ReadResponse.class, WorkClass.BULK);
  public static final RpcMethod<ReadRequest, ReadResponse> READ_IN_BACKGROUND =
      new RpcMethod<>(
          "scan.readInBackground", ReadRequest.class, ReadResponse.class, WorkClass.BACKGROUND);
  public static final RpcMethod<CloseRequest, Empty> CLOSE =
      new RpcMethod<>("scan.close", CloseRequest.class, Empty.class, WorkClass.BULK);

  private ScanProtocol() {}

  /**
   * Asks for the next result.
   *
   * @param cursorId lets the node continue the work of the previous request
   * @param maxResultBytes the memory that the caller has reserved for the result
   */
  public record ReadRequest(
      long cursorId,
      String tableId,
      BucketVersions buckets,
      ScanPlan plan,
      ScanPosition start,
      long maxResultBytes) {}

  /**
   * The result for the rows from the request's start to {@code end}. These are equal while the node
   * needs more time or memory.
   *
   * @param withheldBytes the size of a finished result that exceeds the request's limit, else 0
   */
  public record ReadResponse(RowBatch rows, ScanPosition end, long withheldBytes) {}

  /** Releases a cursor before its end. */
  public record CloseRequest(long cursorId) {}
}
