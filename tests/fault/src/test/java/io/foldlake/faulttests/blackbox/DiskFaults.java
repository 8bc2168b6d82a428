package io.foldlake.faulttests.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.Disk;
import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.SpannedDisk;
import io.foldlake.storage.StoredCopies;
import io.foldlake.storage.StoredCopies.CopyRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damages the files of a data directory. */
final class DiskFaults {
  private static final int BLOCK_BYTES = 4096;

  private DiskFaults() {}

  /**
   * Damages each copy and each storage file of a node, which can be running. Each packed copy gets
   * one of five kinds of damage, or with {@code flipsOnlyBits} a single flipped bit.
   */
  static void corruptStorage(Path dataDirectory, boolean flipsOnlyBits, SplittableRandom random)
      throws IOException {
    // A copy at offset 0 has a file of its own, which corruptFiles damages.
    List<CopyRange> packedCopies =
        locateCopies(List.of(dataDirectory)).values().stream()
            .filter(copy -> copy.offset() > 0)
            .toList();
    assertThat(packedCopies).isNotEmpty();
    byte[] previousContent = new byte[BLOCK_BYTES];
    for (int index = 0; index < packedCopies.size(); index++) {
      CopyRange copy = packedCopies.get(index);
      try (var file =
          FileChannel.open(
              getCopyFile(dataDirectory, copy),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE)) {
        var content = ByteBuffer.allocate(copy.sizeBytes());
        file.read(content, copy.offset());
        int damageKind = flipsOnlyBits ? 0 : index % 5;
        file.write(
            ByteBuffer.wrap(damageContent(content.array(), damageKind, previousContent, random)),
            copy.offset());
        previousContent = content.array();
      } catch (NoSuchFileException _) {
        // The node has deleted the segment since the inspection.
      }
    }
    corruptFiles(listStorageFiles(dataDirectory), random);
  }

  /**
   * The kinds of {@link #corruptFiles} inside a segment, where the bytes that are gone are zeros.
   */
  private static byte[] damageContent(
      byte[] content, int damageKind, byte[] previousContent, SplittableRandom random) {
    byte[] damaged = content.clone();
    int offset = random.nextInt(content.length);
    int blockOffset = offset - offset % BLOCK_BYTES;
    switch (damageKind) {
      case 1 -> Arrays.fill(damaged, offset, damaged.length, (byte) 0);
      case 2 ->
          Arrays.fill(
              damaged, blockOffset, Math.min(damaged.length, blockOffset + BLOCK_BYTES), (byte) 0);
      case 3 ->
          System.arraycopy(
              previousContent, 0, damaged, 0, Math.min(previousContent.length, damaged.length));
      case 4 -> Arrays.fill(damaged, (byte) 0);
      default -> {}
    }
    if (Arrays.equals(damaged, content)) {
      damaged[offset] ^= 16;
    }
    return damaged;
  }

  /** Gives each file, in turn, one of five kinds of damage. Files can disappear meanwhile. */
  static void corruptFiles(List<Path> files, SplittableRandom random) throws IOException {
    assertThat(files).isNotEmpty();
    byte[] previousContent = new byte[BLOCK_BYTES];
    for (int index = 0; index < files.size(); index++) {
      try (FileChannel file = FileChannel.open(files.get(index), StandardOpenOption.WRITE)) {
        byte[] content = Files.readAllBytes(files.get(index));
        if (content.length == 0) {
          continue;
        }
        int offset = random.nextInt(content.length);
        switch (index % 5) {
          case 0 -> file.write(ByteBuffer.wrap(new byte[] {(byte) (content[offset] ^ 1)}), offset);
          case 1 -> file.truncate(offset);
          case 2 -> file.write(ByteBuffer.allocate(BLOCK_BYTES), offset - offset % BLOCK_BYTES);
          case 3 -> file.write(ByteBuffer.wrap(previousContent), 0);
          default -> Files.delete(files.get(index));
        }
        previousContent = content;
      } catch (NoSuchFileException _) {
        // Expiry has deleted it.
      }
    }
  }

  /** Returns the names of the objects of a node, which can be running. */
  static Set<String> listObjects(Path dataDirectory) throws IOException {
    return listObjects(List.of(dataDirectory));
  }

  static Set<String> listObjects(List<Path> dataDirectories) throws IOException {
    return locateCopies(dataDirectories).keySet();
  }

  /** Returns whether {@code dataDirectory}, one of a node's {@code dataDirectories}, has a copy. */
  static boolean containsCopy(Path dataDirectory, List<Path> dataDirectories) throws IOException {
    return locateCopies(dataDirectories).values().stream()
        .anyMatch(copy -> Files.exists(getCopyFile(dataDirectory, copy)));
  }

  private static Path getCopyFile(Path dataDirectory, CopyRange copy) {
    return dataDirectory.resolve("storage", copy.path());
  }

  private static Map<String, CopyRange> locateCopies(List<Path> dataDirectories)
      throws IOException {
    Disk disk =
        SpannedDisk.spanRoots(
            dataDirectories.stream()
                .map(directory -> directory.resolve("storage"))
                .filter(Files::isDirectory)
                .<Disk>map(LocalDisk::new)
                .toList());
    while (true) {
      try {
        return StoredCopies.locateCopies(disk);
      } catch (NoSuchFileException _) {
        // The node has deleted a file during the inspection.
      }
    }
  }

  /** Returns the object files, segments and index files of a node, which can be running. */
  private static List<Path> listStorageFiles(Path dataDirectory) throws IOException {
    var disk = new LocalDisk(dataDirectory.resolve("storage"));
    List<String> directories = new ArrayList<>(List.of("segments"));
    disk.list("objects").forEach(namespace -> directories.add("objects/" + namespace));
    List<Path> files = new ArrayList<>();
    for (String directory : directories) {
      disk.list(directory).stream()
          .filter(entry -> !entry.startsWith("tmp-"))
          .forEach(entry -> files.add(dataDirectory.resolve("storage", directory, entry)));
    }
    return files;
  }

  /** Returns a directory and everything below it, parents first. */
  static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }

  static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  static void deleteTree(Path directory) throws IOException {
    for (Path path : listTree(directory).reversed()) {
      Files.delete(path);
    }
  }
}
