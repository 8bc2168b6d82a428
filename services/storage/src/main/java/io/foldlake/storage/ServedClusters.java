package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.Scheduler;
import io.foldlake.storage.segment.SegmentPaths;
import io.foldlake.storage.segment.TornRecords;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the clusters in which a node's storage directories were used since one was last emptied.
 * A recovery tells by it that a node has come back without the files of a lost cluster, even after
 * repair has copied some to it.
 */
public final class ServedClusters {
  /**
   * {@code clusterIds} is null for a directory that had objects before it had this record. {@code
   * tornNames} are the {@link TornRecords}.
   */
  public record Report(@Nullable List<String> clusterIds, List<String> tornNames) {
    public boolean includesCluster(String clusterId) {
      return clusterIds == null || clusterIds.contains(clusterId);
    }
  }

  public static final RpcMethod<Empty, Report> GET_REPORT =
      new RpcMethod<>("storage.getServedClusters", Empty.class, Report.class);

  private static final Logger LOG = LoggerFactory.getLogger(ServedClusters.class);
  private static final String DIRECTORY = "clusters";
  private static final String ROOT_DIRECTORY = "roots";
  private static final String SEGMENT_DIRECTORY = SegmentPaths.DIRECTORY;
  private static final String MARKER = "segment-marker";
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private ServedClusters() {}

  /**
   * Must precede the {@link StorageNode} of {@code roots}, the first of which has the record.
   * {@code getClusterId} can block, and throws while the cluster's catalog is unconfirmed. The
   * result completes once the record is durable.
   */
  public static CompletableFuture<?> startRecording(
      Scheduler scheduler, Transport transport, List<Disk> roots, Supplier<String> getClusterId) {
    Disk disk = roots.getFirst();
    try {
      if (hasEmptiedRoot(roots)) {
        disk.createDirectories(DIRECTORY);
        for (String clusterId : disk.list(DIRECTORY)) {
          disk.delete(DIRECTORY + "/" + clusterId);
        }
        disk.syncDirectory(DIRECTORY);
      }
      for (int index = 0; index < roots.size(); index++) {
        Disk root = roots.get(index);
        if (!hasObjectDirectory(root)) {
          root.createDirectories(ObjectFiles.ROOT);
        }
        if (!isRootRecorded(disk, index)) {
          disk.createDirectories(ROOT_DIRECTORY + "/" + index);
        }
        markSegmentDirectory(root);
      }
      Set<String> clusterIds =
          disk.list("").contains(DIRECTORY)
              ? new ConcurrentSkipListSet<>(disk.list(DIRECTORY))
              : null;
      transport.register(
          GET_REPORT,
          _ ->
              new Report(
                  clusterIds == null ? null : List.copyOf(clusterIds), listTornNames(roots)));
      if (clusterIds == null) {
        return CompletableFuture.completedFuture(null);
      }
      return CompletableFuture.runAsync(
          () -> {
            while (!tryRecordCluster(disk, getClusterId, clusterIds)) {
              scheduler.sleep(RETRY_INTERVAL);
            }
          },
          scheduler::execute);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open storage/" + DIRECTORY + ": " + e, e);
    }
  }

  /** An added root is empty too, but has lost nothing. */
  private static boolean hasEmptiedRoot(List<Disk> roots) throws IOException {
    for (int index = 0; index < roots.size(); index++) {
      Disk root = roots.get(index);
      if ((!hasObjectDirectory(root) && isRootRecorded(roots.getFirst(), index))
          || (hasMarker(root, "") && !hasMarker(root, SEGMENT_DIRECTORY))) {
        return true;
      }
    }
    return false;
  }

  /** The outer marker without the inner one shows that the segments were deleted. */
  private static void markSegmentDirectory(Disk root) throws IOException {
    if (hasMarker(root, "") && hasMarker(root, SEGMENT_DIRECTORY)) {
      return;
    }
    try {
      root.createDirectories(SEGMENT_DIRECTORY);
      root.createFile(SEGMENT_DIRECTORY + "/" + MARKER).close();
      root.syncDirectory(SEGMENT_DIRECTORY);
      root.createDirectories(MARKER);
    } catch (IOException e) {
      LOG.warn(
          "Cannot mark storage/{}; the next start tries again: {}",
          SEGMENT_DIRECTORY,
          e.toString());
    }
  }

  private static boolean hasMarker(Disk root, String directory) throws IOException {
    return root.list(directory).contains(MARKER);
  }

  private static List<String> listTornNames(List<Disk> roots) {
    List<String> names = new ArrayList<>();
    try {
      for (Disk root : roots) {
        names.addAll(TornRecords.listNames(root));
      }
    } catch (IOException e) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED, "cannot list the torn records: " + e, e);
    }
    return names;
  }

  private static boolean hasObjectDirectory(Disk root) throws IOException {
    return root.list("").contains(ObjectFiles.ROOT);
  }

  private static boolean isRootRecorded(Disk firstRoot, int index) throws IOException {
    return index == 0 || firstRoot.list(ROOT_DIRECTORY).contains("" + index);
  }

  private static boolean tryRecordCluster(
      Disk disk, Supplier<String> getClusterId, Set<String> clusterIds) {
    try {
      String clusterId = getClusterId.get();
      clusterIds.add(clusterId);
      disk.createFile(DIRECTORY + "/" + clusterId).close();
      disk.syncDirectory(DIRECTORY);
      return true;
    } catch (IOException | FoldlakeException e) {
      LOG.debug("Cannot record the cluster id", e);
      return false;
    }
  }
}
