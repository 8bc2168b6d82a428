package io.foldlake.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimeoutDiskTest {
  private final SystemScheduler scheduler = new SystemScheduler();
  private final CompletableFuture<Void> stallEnd = new CompletableFuture<>();
  private final AtomicInteger stalledCallCount = new AtomicInteger();
  private final byte[] content = new byte[3 * 4096];
  private volatile Set<String> stalledMethods = Set.of();
  private Path directory = Path.of("");

  @BeforeEach
  void writeFile(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    new Random(1).nextBytes(content);
    Files.write(directory.resolve("a"), content);
  }

  @AfterEach
  void closeScheduler() {
    stallEnd.complete(null);
    scheduler.close();
  }

  private Disk createDisk() {
    return new TimeoutDisk(
        addStalls(Disk.class, new LocalDisk(directory)), scheduler, TimeoutDisk.READ_TIMEOUT);
  }

  private <T> T addStalls(Class<T> type, Object target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (stalledMethods.contains(method.getName())) {
                stalledCallCount.incrementAndGet();
                stallEnd.join();
              }
              try {
                Object result = method.invoke(target, arguments);
                return method.getName().equals("openFile") || result instanceof Disk.OutputFile
                    ? addStalls(method.getReturnType(), result)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      scheduler.sleep(Duration.ofMillis(10));
    }
  }

  /** Repeats the read after a timeout, and returns the bytes from {@code offset} on. */
  private ByteBuffer readTail(Disk.InputFile file, int offset, int maxLength) throws IOException {
    ByteBuffer target = ByteBuffer.allocate(maxLength);
    while (true) {
      try {
        assertThat(file.read(target, offset)).isEqualTo(target.position());
        return target.flip();
      } catch (DiskTimeoutException _) {
        scheduler.sleep(Duration.ofMillis(10));
      }
    }
  }

  @Test
  void returnsTheBytesAndErrorsOfTheDisk() throws IOException {
    Disk disk = createDisk();
    assertThatThrownBy(() -> disk.openFile("b")).isInstanceOf(NoSuchFileException.class);
    try (Disk.InputFile file = disk.openRandomAccessFile("a")) {
      file.prefetch(4096, 4096);
      assertThat(readTail(file, 7, 100)).isEqualTo(ByteBuffer.wrap(content, 7, 100));
      assertThat(readTail(file, 8192, 5000)).isEqualTo(ByteBuffer.wrap(content, 8192, 4096));

      ByteBuffer target = ByteBuffer.allocate(4096);
      disk.readUncached(List.of(new Disk.RangeRead(file, 4096, target)));
      assertThat(target.flip()).isIn(ByteBuffer.allocate(0), ByteBuffer.wrap(content, 4096, 4096));
    }
  }

  @Test
  void startsNoReadWhileOneIsLateAndKeepsItOutOfTheTarget() throws IOException {
    try (Disk.InputFile file = createDisk().openFile("a")) {
      stalledMethods = Set.of("read");
      ByteBuffer target = ByteBuffer.allocate(100);
      for (int count = 0; count < 100; count++) {
        assertThatThrownBy(() -> file.read(target, 0)).isInstanceOf(DiskTimeoutException.class);
      }
      waitUntil(() -> stalledCallCount.get() > 0);
      assertThat(stalledCallCount).hasValue(1);

      stallEnd.complete(null);
      assertThat(readTail(file, 0, 100)).isEqualTo(ByteBuffer.wrap(content, 0, 100));
      assertThat(target).isEqualTo(ByteBuffer.allocate(100));
    }
  }

  @Test
  void waitsForNoStalledBatchOrAdvice() throws IOException {
    Disk disk = createDisk();
    try (Disk.InputFile file = disk.openFile("a")) {
      stalledMethods = Set.of("prefetch", "readUncached", "close");
      file.prefetch(0, 4096);
      ByteBuffer target = ByteBuffer.allocate(4096);
      disk.readUncached(List.of(new Disk.RangeRead(file, 0, target)));
      assertThat(target.position()).isZero();
    }
  }

  @Test
  void completesDeletionsAfterAStall() throws IOException {
    Files.write(directory.resolve("b"), content);
    Disk disk = createDisk();
    stalledMethods = Set.of("delete");
    disk.delete("a");
    disk.delete("b");
    assertThatThrownBy(() -> disk.createFile("c")).isInstanceOf(DiskTimeoutException.class);

    stallEnd.complete(null);
    waitUntil(() -> Files.notExists(directory.resolve("b")));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void deletesAFileWhoseCreationWasLate() {
    stalledMethods = Set.of("createFile", "delete");
    assertThatThrownBy(() -> createDisk().createFile("b")).isInstanceOf(DiskTimeoutException.class);

    stallEnd.complete(null);
    waitUntil(() -> stalledCallCount.get() == 2 && Files.notExists(directory.resolve("b")));
  }
}
