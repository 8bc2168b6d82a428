package io.foldlake.table.manifest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.RestoreSummary;
import io.foldlake.table.metadata.WriterCommit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/** The stored clusters of StoredClusterTest have the earlier format versions. */
class ManifestTest {
  private static byte[] readFixture(String name) throws IOException {
    try (InputStream fixture = requireNonNull(ManifestTest.class.getResourceAsStream(name))) {
      return fixture.readAllBytes();
    }
  }

  /** The archive has a table's objects by name, with the head's manifest last. */
  @Test
  void readsAStoredWriterHistoryOfVersion4() throws IOException {
    var model = new TableModel(1, LogLayout.DEFAULT, Map.of());
    String name = null;
    try (var archive =
        new ZipInputStream(new ByteArrayInputStream(readFixture("/manifests-v4.zip")))) {
      for (var entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        name = entry.getName();
        model.store.put(name, List.of(ByteBuffer.wrap(archive.readAllBytes())));
      }
    }

    var head = (LoggedSnapshot) model.openLog().loadSnapshot(name);

    assertThat(head.checkpoint.writerSegments().getFirst().filter().pages()).isNotEmpty();
    for (int id = 1; id <= 12; id++) {
      assertThat(head.getWriterCommits("writer-" + id))
          .containsExactly(
              new WriterCommit(
                  "writer-" + id,
                  1,
                  id,
                  id,
                  0,
                  null,
                  0,
                  null,
                  null,
                  new WriterCommit.Condition(id - 1, id % 2 == 0)));
    }
  }

  @Test
  void readsAStoredManifestOfVersion3() throws IOException {
    byte[] bytes = readFixture("/manifest-v3");
    var object = new ObjectRef(ObjectRef.Kind.MANIFEST, 0, 0, 1, bytes.length);
    Manifest manifest =
        Manifest.readFrom(MetadataInput.openBlock("table", object, ByteBuffer.wrap(bytes)));
    assertThat(manifest.writerCommits())
        .containsExactly(
            new WriterCommit(
                "restore", 1, 11, 9, 0, null, 0, null, new RestoreSummary(0, 8, 300, 2), null),
            new WriterCommit("loader", 5, 12, 9, 1, "line 5", 3, null, null, null));
  }
}
