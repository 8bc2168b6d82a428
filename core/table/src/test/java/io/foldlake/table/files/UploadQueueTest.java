package io.foldlake.table.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef.Kind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UploadQueueTest {
  private static final int MAX_BATCHABLE_BYTES = 1 << 20;

  private final SystemScheduler scheduler = new SystemScheduler();
  private final RecordingStore store = new RecordingStore();
  private final TableObjects objects = new TableObjects("t", store, scheduler);
  private final UploadQueue queue = new UploadQueue();

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void sharesOnePutForEachPlacementKeyAcrossQueues() {
    var source = new UploadQueue();
    String bucketName = enqueueUpload(Kind.DATA, 0, 100, queue);
    String dataName = enqueueUpload(Kind.DATA, 7, 100, queue);
    String changelogName = enqueueUpload(Kind.CHANGELOG, 7, 100, source);
    queue.takeUploads(source);
    String positionsName = enqueueUpload(Kind.POSITIONS, 0, 100, queue);
    queue.awaitUploads();

    assertThat(bucketName).startsWith("t/0/");
    assertThat(store.puts)
        .containsExactlyInAnyOrder(
            List.of(bucketName), List.of(dataName, changelogName, positionsName));
    assertThatIllegalStateException().isThrownBy(source::awaitUploads);
  }

  @Test
  void startsUnbatchableObjectAtOnce() {
    enqueueUpload(Kind.DATA, 7, MAX_BATCHABLE_BYTES + 1, queue);
    assertThat(scheduler.await(store.firstPut, Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void boundsPendingBytesAndBatchSizes() {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      names.add(enqueueUpload(Kind.DATA, 7, MAX_BATCHABLE_BYTES, queue));
      assertThat(names.size() - store.list("t").size()).isLessThanOrEqualTo(16);
    }
    queue.awaitUploads();
    assertThat(store.list("t")).containsExactlyInAnyOrderElementsOf(names);
    assertThat(store.puts).allSatisfy(put -> assertThat(put).hasSizeLessThanOrEqualTo(4));
  }

  @Test
  void reportsFailureToEveryWait() {
    store.failsPuts = true;
    enqueueUpload(Kind.DATA, 7, 100, queue);
    enqueueUpload(Kind.CHANGELOG, 7, 100, queue);
    assertThatThrownBy(queue::awaitUploads).isInstanceOf(FoldlakeException.class);
    store.failsPuts = false;
    assertThatThrownBy(queue::awaitUploads).isInstanceOf(FoldlakeException.class);
  }

  private String enqueueUpload(Kind kind, int lastBucket, int sizeBytes, UploadQueue uploads) {
    return objects
        .enqueueUpload(kind, 0, lastBucket, 1, List.of(ByteBuffer.allocate(sizeBytes)), uploads)
        .getName("t");
  }

  /** Records the names of each put, and keeps no content. */
  private static final class RecordingStore implements ObjectStore {
    final List<List<String>> puts = new CopyOnWriteArrayList<>();
    final CompletableFuture<Boolean> firstPut = new CompletableFuture<>();
    volatile boolean failsPuts;

    @Override
    public void put(String name, List<ByteBuffer> content) {
      putBatch(Map.of(name, content));
    }

    @Override
    public void putBatch(Map<String, List<ByteBuffer>> contentsByName) {
      if (failsPuts) {
        throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, "injected failure");
      }
      puts.add(List.copyOf(contentsByName.keySet()));
      firstPut.complete(true);
    }

    @Override
    public boolean isBatchable(int sizeBytes) {
      return sizeBytes <= MAX_BATCHABLE_BYTES;
    }

    @Override
    public int chooseLocalPlacementKey(String namespace) {
      return 1000;
    }

    @Override
    public List<String> list(String namespace) {
      return puts.stream().flatMap(List::stream).toList();
    }

    @Override
    public ByteBuffer readRange(String name, long offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ByteBuffer readObject(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void delete(Collection<String> names) {
      throw new UnsupportedOperationException();
    }
  }
}
