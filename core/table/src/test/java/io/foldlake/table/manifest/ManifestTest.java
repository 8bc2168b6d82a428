package io.foldlake.table.manifest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.RestoreSummary;
import io.foldlake.table.metadata.WriterCommit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The stored clusters of StoredClusterTest have the earlier format versions. */
class ManifestTest {
  @Test
  void readsAStoredManifestOfVersion3() throws IOException {
    byte[] bytes;
    try (InputStream fixture = requireNonNull(getClass().getResourceAsStream("/manifest-v3"))) {
      bytes = fixture.readAllBytes();
    }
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
