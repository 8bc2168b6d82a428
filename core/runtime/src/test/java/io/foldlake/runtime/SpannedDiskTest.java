package io.foldlake.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpannedDiskTest {
  private static final long GIB = 1L << 30;

  @TempDir Path directory;
  private final long[] capacityBytes = {24 * GIB, 8 * GIB};
  private final long[] freeBytes = capacityBytes.clone();

  /** The calls of the roots, as "INDEX METHOD FIRST_ARGUMENT". */
  private final List<String> calls = Collections.synchronizedList(new ArrayList<>());

  /** Each runs once, before the call that is its key. */
  private final Map<String, Callable<?>> hooks = new ConcurrentHashMap<>();

  private Disk disk;

  @BeforeEach
  void spanTwoVolumes() {
    disk = SpannedDisk.spanRoots(List.of(createRoot(0), createRoot(1)));
  }

  private Disk createRoot(int index) {
    Disk local = new LocalDisk(directory.resolve("" + index));
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              String call =
                  index + " " + method.getName() + (arguments == null ? "" : " " + arguments[0]);
              calls.add(call);
              Callable<?> hook = hooks.remove(call);
              if (hook != null) {
                hook.call();
              }
              try {
                return switch (method.getName()) {
                  case "getFreeBytes" -> freeBytes[index];
                  case "getCapacityBytes" -> capacityBytes[index];
                  case "getFileSystemId" -> index;
                  default -> method.invoke(local, arguments);
                };
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** Writes a file while only the root at {@code index} has free space. */
  private void writeFile(int index, String path, String content) throws IOException {
    freeBytes[index] = capacityBytes[index];
    freeBytes[1 - index] = 0;
    try (Disk.OutputFile file = disk.createFile(path)) {
      file.write(UTF_8.encode(content));
    }
    assertThat(directory.resolve(index + "/" + path)).hasContent(content);
  }

  private String readFile(String path) throws IOException {
    try (Disk.InputFile file = disk.openFile(path)) {
      ByteBuffer content = ByteBuffer.allocate(100);
      file.read(content, 0);
      return UTF_8.decode(content.flip()).toString();
    }
  }

  private List<String> listChanges() {
    return calls.stream()
        .filter(call -> call.matches(". (rename|syncDirectory|delete) .*"))
        .toList();
  }

  @Test
  void returnsASingleRootUnwrapped() {
    Disk root = new LocalDisk(directory);
    assertThat(SpannedDisk.spanRoots(List.of(root))).isSameAs(root);
  }

  @Test
  void fillsVolumesToTheirReservesTogether() throws IOException {
    for (int number = 0; number < 28; number++) {
      disk.overwriteFile("d/" + number, GIB).close();
      freeBytes[Files.exists(directory.resolve("0/d/" + number)) ? 0 : 1] -= GIB;
    }
    assertThat(freeBytes).containsExactly(3 * GIB, GIB);
    assertThat(disk.getFreeBytes()).isEqualTo(4 * GIB);
    assertThat(disk.getCapacityBytes()).isEqualTo(32 * GIB);
    assertThat(disk.list("d")).hasSize(28).isSorted();
  }

  @Test
  void countsOneFileSystemOnceAndUsesAllItsRoots() throws IOException {
    List<Disk> roots =
        List.of(new LocalDisk(directory.resolve("a")), new LocalDisk(directory.resolve("b")));
    disk = SpannedDisk.spanRoots(roots);
    disk.createFile("1").close();
    disk.createFile("2").close();

    assertThat(disk.getCapacityBytes()).isEqualTo(roots.getFirst().getCapacityBytes());
    assertThat(disk.listVolumes()).hasSize(1);
    for (Disk root : roots) {
      assertThat(root.list("")).hasSize(1);
    }
  }

  @Test
  void overwritesInPlaceUnlessAnotherVolumeIsMuchEmptier() throws IOException {
    writeFile(1, "d/a", "old");
    freeBytes[0] = 24 * GIB;
    freeBytes[1] = 8 * GIB - (1 << 20);
    disk.overwriteFile("d/a", 3).close();
    assertThat(directory.resolve("1/d/a")).hasContent("old");

    writeFile(0, "d/a", "new");
    assertThat(directory.resolve("1/d")).isEmptyDirectory();
  }

  @Test
  void syncsTheReplacementBeforeItDeletesFromAnotherRoot() throws IOException {
    writeFile(0, "d/a", "old");
    writeFile(1, "d/tmp", "new");
    disk.syncDirectory("d");
    calls.clear();

    disk.rename("d/tmp", "d/a");
    disk.syncDirectory("d");
    disk.syncDirectory("d");

    assertThat(listChanges())
        .containsExactly(
            "1 rename d/tmp", "1 syncDirectory d", "0 delete d/a", "0 syncDirectory d");
    assertThat(readFile("d/a")).isEqualTo("new");
  }

  @Test
  void syncsUnchangedDirectoriesOfThePreviousProcessUntilThatSucceeds() throws IOException {
    writeFile(1, "d/a", "content");
    spanTwoVolumes();
    hooks.put(
        "1 syncDirectory d",
        () -> {
          throw new IOException("injected");
        });
    assertThatThrownBy(() -> disk.syncDirectory("d")).hasMessage("injected");
    calls.clear();

    disk.syncDirectory("d");
    assertThat(listChanges()).containsExactly("1 syncDirectory d");
  }

  @Test
  void removesBothFilesThatAnInterruptedRenameLeft() throws IOException {
    for (String path : List.of("0/a", "1/a", "0/b", "1/b")) {
      Files.writeString(directory.resolve(path), path);
    }
    assertThat(disk.list("")).containsExactly("a", "b");

    assertThat(disk.delete("a")).isTrue();
    disk.rename("b", "c");

    assertThat(disk.list("")).containsExactly("c");
    assertThat(readFile("c")).isEqualTo("0/b");
    assertThat(disk.findFileSizeBytes("a")).isEqualTo(-1);
    assertThatThrownBy(() -> disk.openFile("a")).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> disk.rename("a", "c")).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void findsAFileThatMovesToAnEarlierRootDuringTheLookup() throws IOException {
    prepareMoveBefore("1 openFile d/a");
    assertThat(readFile("d/a")).isEqualTo("new");
    prepareMoveBefore("1 list d");
    assertThat(disk.list("d")).containsExactly("a");
  }

  private void prepareMoveBefore(String call) throws IOException {
    writeFile(1, "d/a", "old");
    writeFile(0, "tmp", "new");
    hooks.put(
        call,
        () -> {
          disk.rename("tmp", "d/a");
          return null;
        });
  }

  @Test
  void keepsOneFileAfterConcurrentRenamesToOnePath() throws Exception {
    try (var executor = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 50; round++) {
        List<Callable<Boolean>> renames = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
          String path = "tmp" + index;
          writeFile(index, path, "content");
          renames.add(() -> {
            disk.rename(path, "a");
            return true;
          });
        }
        for (Future<Boolean> result : executor.invokeAll(renames)) {
          result.get();
        }
        assertThat(Files.exists(directory.resolve("0/a")))
            .isNotEqualTo(Files.exists(directory.resolve("1/a")));
      }
    }
  }
}
