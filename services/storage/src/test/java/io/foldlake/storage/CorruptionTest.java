package io.foldlake.storage;

import static io.foldlake.storage.ReplicatedObjectStoreTest.assertFailure;
import static io.foldlake.storage.StorageTestCluster.createContent;
import static io.foldlake.storage.StorageTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.LocalDisk;
import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionTest {
  private static final String NAME = "t/1/a";
  private static final String OTHER_NAME = "t/1/b";
  private static final int SIZE_BYTES = 13_000;
  private static final int UNPACKED_BYTES = LocalObjects.MAX_PACKED_BYTES;
  private static final int BLOCK_BYTES = ObjectFormat.BLOCK_BYTES;
  private static final TransferBuffers BUFFERS = new TransferBuffers();

  @TempDir Path directory;

  @Test
  void writesDocumentedLayout() throws IOException {
    ByteBuffer file = ByteBuffer.wrap(encodeFile(NAME, SIZE_BYTES));
    ByteBuffer payload = ByteBuffer.allocate(file.limit());
    for (int blockIndex = 0; file.hasRemaining(); blockIndex++) {
      ByteBuffer block = file.slice(file.position(), Math.min(4096, file.remaining()) - 4);
      int expected =
          ObjectFormat.computeChecksum(block)
              + ObjectFormat.computeChecksum(StandardCharsets.US_ASCII.encode(NAME))
              + blockIndex;
      assertThat(file.position(file.position() + block.limit()).getInt()).isEqualTo(expected);
      payload.put(block);
    }
    assertThat(HexFormat.of().formatHex(payload.array(), 0, 21))
        .isEqualTo("464c4f42" + "0001" + "0005" + "00000000000032c8" + "742f312f61");
    assertThat(payload.flip().position(21)).isEqualTo(createContent(NAME, SIZE_BYTES));
  }

  @Test
  void detectsBitFlipInEveryByteAndTruncationAtEveryLength() throws IOException {
    byte[] intact = encodeFile(NAME, SIZE_BYTES);
    Disk disk = new LocalDisk(directory);
    try (FileChannel file =
        FileChannel.open(
            Files.write(directory.resolve("file"), intact), StandardOpenOption.WRITE)) {
      readFile(disk);
      for (int offset = 0; offset < intact.length; offset++) {
        file.write(
            ByteBuffer.wrap(new byte[] {(byte) (intact[offset] ^ (1 << (offset % 8)))}), offset);
        assertThatThrownBy(() -> readFile(disk), "flip at %d", offset)
            .isInstanceOf(IOException.class);
        file.write(ByteBuffer.wrap(intact, offset, 1), offset);
      }
      for (int length = intact.length - 1; length >= 0; length--) {
        file.truncate(length);
        assertThatThrownBy(() -> readFile(disk), "length %d", length)
            .isInstanceOf(IOException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SIZE_BYTES, UNPACKED_BYTES})
  void readsPastEachKindOfDamageAndRepairsIt(int sizeBytes) throws IOException {
    byte[] intact = encodeFile(NAME, sizeBytes);
    byte[] other = encodeFile(OTHER_NAME, sizeBytes);
    List<byte[]> damagedFiles =
        List.of(
            replaceBlock(intact, new byte[intact.length], 1),
            replaceBlock(intact, other, 1),
            replaceBlock(intact, intact, 2),
            Arrays.copyOf(intact, 2 * BLOCK_BYTES),
            other);
    try (var cluster = new StorageTestCluster(directory, 3, 3)) {
      TestNode node = cluster.getNode("n0");
      node.store.put(NAME, List.of(createContent(NAME, sizeBytes)));
      cluster.waitForReplication(List.of(NAME));
      for (byte[] damaged : damagedFiles) {
        node.overwriteCopy(NAME, damaged);
        assertThat(node.store.readObject(NAME)).isEqualTo(createContent(NAME, sizeBytes));
        cluster.waitForReplication(List.of(NAME));
        assertThat(node.readCopy(NAME)).isEqualTo(intact);
      }

      node.storage.getObjects().trimCopies(List.of(NAME));
      assertThat(node.store.readObject(NAME)).isEqualTo(createContent(NAME, sizeBytes));
      cluster.waitForReplication(List.of(NAME));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SIZE_BYTES, UNPACKED_BYTES})
  void failsExplicitlyWithoutIntactCopy(int sizeBytes) throws IOException {
    try (var cluster = new StorageTestCluster(directory, 3, 3)) {
      ObjectStore store = cluster.getNode("n0").store;
      store.put(NAME, List.of(createContent(NAME, sizeBytes)));
      cluster.waitForReplication(List.of(NAME));
      byte[] damaged =
          replaceBlock(encodeFile(NAME, sizeBytes), encodeFile(OTHER_NAME, sizeBytes), 1);
      for (TestNode node : cluster.nodes.values()) {
        node.overwriteCopy(NAME, damaged);
      }

      assertFailure(() -> store.readObject(NAME), ErrorCode.DATA_UNAVAILABLE, "blockIndex=1");
      assertThat(store.readRange(NAME, 9000, 100))
          .isEqualTo(createContent(NAME, sizeBytes).slice(9000, 100));
      assertThat(cluster.sumUnderReplicatedCounts()).isPositive();
      store.delete(List.of(NAME));
      waitUntil("underReplicatedCount is 0", () -> cluster.sumUnderReplicatedCounts() == 0);
    }
  }

  @Test
  void scrubsCopiesThatNobodyReads() throws IOException {
    Map<String, Integer> sizes = Map.of(NAME, SIZE_BYTES, OTHER_NAME, UNPACKED_BYTES);
    try (var cluster = new StorageTestCluster(directory, 3, 3)) {
      TestNode node = cluster.getNode("n1");
      sizes.forEach((name, size) -> node.store.put(name, List.of(createContent(name, size))));
      cluster.waitForReplication(sizes.keySet());
      for (String name : sizes.keySet()) {
        node.overwriteCopy(name, Arrays.copyOf(node.readCopy(name), 3 * BLOCK_BYTES));
      }

      for (var entry : sizes.entrySet()) {
        String name = entry.getKey();
        byte[] intact = encodeFile(name, entry.getValue());
        waitUntil("the copy is replaced", () -> hasStoredBytes(node, name, intact));
      }
    }
  }

  private static boolean hasStoredBytes(TestNode node, String name, byte[] expected) {
    try {
      return Arrays.equals(node.readCopy(name), expected);
    } catch (IOException _) {
      // The node has replaced a file during the inspection.
      return false;
    }
  }

  private byte[] encodeFile(String name, int sizeBytes) throws IOException {
    var chunk =
        new EncodedObject(name, List.of(createContent(name, sizeBytes)))
            .createChunks(ObjectFormat.CHUNK_BYTES)
            .getFirst();
    try (var writer =
        new ObjectFileWriter(new LocalDisk(directory), BUFFERS, "encoded", name, sizeBytes)) {
      writer.appendPayload(chunk.payload(), chunk.checksums());
      return Files.readAllBytes(directory.resolve("encoded"));
    }
  }

  /** Returns {@code file} with its block 1 replaced by a block of {@code source}. */
  private static byte[] replaceBlock(byte[] file, byte[] source, int sourceBlockIndex) {
    byte[] damaged = file.clone();
    System.arraycopy(source, sourceBlockIndex * BLOCK_BYTES, damaged, BLOCK_BYTES, BLOCK_BYTES);
    return damaged;
  }

  private static void readFile(Disk disk) throws IOException {
    try (var reader = new ObjectFileReader(disk.openFile("file"), BUFFERS, NAME)) {
      reader.readRange(0, SIZE_BYTES);
    }
  }
}
