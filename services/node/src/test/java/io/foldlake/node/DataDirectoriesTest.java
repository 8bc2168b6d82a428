package io.foldlake.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.WorkClassCounter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoriesTest {
  @TempDir Path directory;

  private DataDirectories openDirectories(String names, String nodeId) throws IOException {
    List<Path> directories = Stream.of(names.split(" ")).map(directory::resolve).toList();
    DataDirectories opened = DataDirectories.openDirectories(directories);
    try {
      DataDirectories.claimDirectories(directories, nodeId);
    } catch (RuntimeException e) {
      opened.close();
      throw e;
    }
    return opened;
  }

  private Path getIdentityFile(String name) {
    return directory.resolve(name).resolve(DirectoryIdentity.FILE_NAME);
  }

  @Test
  void keepsAnIdentityThatCannotBeLookedUp(@TempDir Path dataDirectory) throws IOException {
    Path identity = dataDirectory.resolve(DirectoryIdentity.FILE_NAME);
    Files.createSymbolicLink(identity, identity);

    assertThatThrownBy(() -> DataDirectories.claimDirectories(List.of(dataDirectory), "other"))
        .hasMessageContaining("cannot open data-dir");
    assertThat(identity).isSymbolicLink();
  }

  private LocalDisk openGuardedDisk() throws IOException {
    Path root = Files.createDirectory(directory.resolve("a"));
    DirectoryIdentity identity =
        DataDirectories.claimDirectories(List.of(root), "n0").values().iterator().next();
    return new LocalDisk(root, new WorkClassCounter(), () -> identity.checkSetId(root));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "version=1\nid=n0\n",
        "version=2\nid=n0\nset=0e6e9a0c-5f0b-4a53-9d0e-3f1f2b7c8d41\nindex=0\ncount=1\n"
      })
  void refusesChangesInADirectoryOfAnotherSet(String content) throws IOException {
    LocalDisk disk = openGuardedDisk();
    Path file = Files.writeString(directory.resolve("a/file"), "stored");
    Files.writeString(getIdentityFile("a"), content);

    List<ThrowingCallable> changes =
        List.of(
            () -> disk.createDirectories("new"),
            () -> disk.createFile("file").close(),
            () -> disk.overwriteFile("file", 0).close(),
            () -> disk.rename("file", "new"),
            () -> disk.delete("file"));
    changes.forEach(
        change -> assertThatThrownBy(change).hasMessageContaining("claimed it with set="));
    assertThat(file).hasContent("stored");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "version=2\nid=n0\nset=0e6e", "set=\\uZ"})
  void allowsChangesWithADamagedOrMissingIdentity(String content) throws IOException {
    LocalDisk disk = openGuardedDisk();
    disk.createDirectories("intact");
    Files.writeString(getIdentityFile("a"), content);
    disk.createDirectories("damaged");
    Files.delete(getIdentityFile("a"));
    disk.createDirectories("missing");
    assertThat(disk.list(""))
        .containsExactly("damaged", DirectoryIdentity.RESERVE_FILE_NAME, "intact", "missing");
  }

  @Test
  void addsADirectoryWhileTheFirstHasNoFreeByte() throws IOException {
    openDirectories("a", "n0").close();
    // The write of the identity's temporary file fails with ENOSPC.
    Files.createSymbolicLink(Path.of(getIdentityFile("a") + ".tmp"), Path.of("/dev/full"));
    Path reserve = getIdentityFile("a").resolveSibling(DirectoryIdentity.RESERVE_FILE_NAME);
    assertThat(Files.size(reserve)).isGreaterThan(64 << 10);
    Object reserveInode = Files.getAttribute(reserve, "unix:ino");
    openDirectories("a b", "n0").close();
    assertThat(getIdentityFile("b")).content().contains("count=2");
    assertThat(getIdentityFile("a")).content().endsWith("count=2\n");
    assertThat(Files.getAttribute(getIdentityFile("a"), "unix:ino")).isEqualTo(reserveInode);
  }

  @Test
  void admitsOneProcess() throws IOException {
    try (var _ = openDirectories("a b", "n0")) {
      assertThatThrownBy(() -> openDirectories("c b", "n0"))
          .hasMessageContaining("b is in use by pid=" + ProcessHandle.current().pid());
    }
    openDirectories("c", "n1").close();
  }

  @Test
  void rewritesEmptyIdentityFile() throws IOException {
    Files.createDirectory(directory.resolve("a"));
    Files.createFile(getIdentityFile("a"));
    openDirectories("a", "n0").close();
    assertThat(getIdentityFile("a"))
        .content()
        .matches("version=2\nid=n0\nset=[-0-9a-f]{36}\nindex=0\ncount=1\n");
  }

  @Test
  void opensACopyOfTheFirstDirectoryFromBeforeASecondWasAdded() throws IOException {
    Files.createDirectory(directory.resolve("a"));
    Files.writeString(getIdentityFile("a"), "version=1\nid=n0\n");
    openDirectories("a", "n0").close();
    String oldIdentity = Files.readString(getIdentityFile("a"));
    openDirectories("a b", "n0").close();
    String expectedIdentity = Files.readString(getIdentityFile("a"));

    Files.writeString(getIdentityFile("a"), oldIdentity);
    openDirectories("a b", "n0").close();
    assertThat(getIdentityFile("a")).hasContent(expectedIdentity);
  }

  @Test
  void opensVersion2AndAddsADirectory() throws IOException {
    String format =
        "version=2\nid=n0\nset=0e6e9a0c-5f0b-4a53-9d0e-3f1f2b7c8d41\nindex=%d\ncount=%d\n";
    Files.createDirectory(directory.resolve("b"));
    Files.writeString(getIdentityFile("b"), format.formatted(1, 2));

    openDirectories("a b c", "n0").close();

    List<String> names = List.of("a", "b", "c");
    for (String name : names) {
      assertThat(getIdentityFile(name)).hasContent(format.formatted(names.indexOf(name), 3));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a b c,n1,id=n0; expected version=2 id=n1",
    "single,n1,id=n0; expected version=2 id=n1",
    "a b,n0,count=3 directories",
    "new b,n0,count=3 directories",
    "a,n0,count=3 directories",
    "b a c,n0,b has index=1",
    "a c b,n0,c has index=2",
    "a b c single,n0,single has index=0",
    "a y c,n0,were not used together",
    "x b c,n0,were not used together",
    "single b c,n0,were not used together",
    "a b c a,n0,the same directory",
    "a b c link,n0,the same directory",
    "a b c a/storage,n0,one contains the other"
  })
  void refusesListAndKeepsIdentities(String names, String nodeId, String expectedText)
      throws IOException {
    for (String validNames : List.of("a", "a b", "a b c", "x y", "single")) {
      openDirectories(validNames, "n0").close();
    }
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("b"));
    String identity = Files.readString(getIdentityFile("a"));

    assertThatThrownBy(() -> openDirectories(names, nodeId))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining(expectedText);

    assertThat(getIdentityFile("a")).hasContent(identity);
    assertThat(getIdentityFile("new")).doesNotExist();
    openDirectories("a b c", "n0").close();
  }
}
