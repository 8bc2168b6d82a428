package io.foldlake.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedReadTest {
  private static final int PAGE_BYTES = 4096;
  private static final int PAGE_COUNT = 300;

  @Test
  void fillsTargetsWithTheirRangesOrLeavesThem(@TempDir Path directory) throws IOException {
    byte[] content = new byte[PAGE_COUNT * PAGE_BYTES];
    new SplittableRandom(1).nextBytes(content);
    Files.write(directory.resolve("file"), content);
    Disk disk = new LocalDisk(directory);
    Disk.InputFile closedFile = disk.openRandomAccessFile("file");
    closedFile.close();
    try (Disk.InputFile file = disk.openRandomAccessFile("file")) {
      List<Disk.RangeRead> validReads = new ArrayList<>();
      for (int page = PAGE_COUNT - 3; page >= 0; page--) {
        validReads.add(createRead(file, page, 1 + page % 3));
      }
      List<Disk.RangeRead> invalidReads =
          List.of(createRead(closedFile, 0, 1), createRead(file, PAGE_COUNT - 1, 2));
      disk.readUncached(Stream.concat(invalidReads.stream(), validReads.stream()).toList());

      assertThat(invalidReads).allMatch(read -> read.target().position() == 0);
      assumeTrue(validReads.getFirst().target().position() > 0, "the system has no direct reads");
      for (Disk.RangeRead read : validReads) {
        assertThat(read.target().flip())
            .isEqualTo(ByteBuffer.wrap(content, (int) read.offset(), read.target().capacity()));
      }
    }
  }

  @Test
  void readsUnalignedRangesOfAnUncachedFile(@TempDir Path directory) throws IOException {
    byte[] content = new byte[3 * PAGE_BYTES + 7];
    new SplittableRandom(1).nextBytes(content);
    Files.write(directory.resolve("file"), content);
    try (Disk.InputFile file = new LocalDisk(directory).openUncachedFile("file")) {
      for (int offset : List.of(0, 1, PAGE_BYTES, content.length - 1, content.length, 99_999)) {
        for (int length : List.of(0, 1, PAGE_BYTES, content.length, 99_999)) {
          ByteBuffer target = ByteBuffer.allocate(length);
          int start = Math.min(offset, content.length);
          int expectedBytes = Math.min(length, content.length - start);
          assertThat(file.read(target, offset)).isEqualTo(expectedBytes);
          assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(content, start, expectedBytes));
        }
      }
    }
  }

  @Test
  void readsAWholeCachedRangeOrNothing(@TempDir Path directory) throws IOException {
    byte[] content = new byte[3 * PAGE_BYTES];
    new SplittableRandom(1).nextBytes(content);
    Files.write(directory.resolve("file"), content);
    try (Disk.InputFile file = new LocalDisk(directory).openRandomAccessFile("file")) {
      ByteBuffer target = ByteBuffer.allocateDirect(PAGE_BYTES + 5).position(5);
      assertThat(file.readCached(target, content.length - 1)).isFalse();
      assertThat(target.position()).isEqualTo(5);
      assumeTrue(file.readCached(target, 7), "the system has no RWF_NOWAIT");
      assertThat(target.flip().position(5)).isEqualTo(ByteBuffer.wrap(content, 7, PAGE_BYTES));
    }
  }

  private static Disk.RangeRead createRead(Disk.InputFile file, int page, int pageCount) {
    return new Disk.RangeRead(
        file, (long) page * PAGE_BYTES, ByteBuffer.allocate(pageCount * PAGE_BYTES));
  }
}
