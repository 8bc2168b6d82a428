package io.foldlake.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
