package io.foldlake.table.manifest;

import io.foldlake.common.KeyHash;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * The blocks of a segment that tell which writers it can hold, in about two bytes for each. A
 * writer id selects one page, a set of fingerprints, so a miss of the cache reads at most about 32
 * KiB.
 */
record WriterFilter(List<Page> pages) {
  static final WriterFilter NONE = new WriterFilter(List.of());

  private static final int WRITERS_PER_PAGE = 1 << 14;

  /** With {@link #WRITERS_PER_PAGE}, one in 256 absent writers passes. */
  private static final int FINGERPRINT_MASK = (1 << 22) - 1;

  record Page(int offset, int length) {}

  static long hashWriterId(String writerId) {
    byte[] bytes = writerId.getBytes(StandardCharsets.UTF_8);
    return KeyHash.hashBytes(bytes, 0, bytes.length);
  }

  /** {@code pageWriter} appends the content of a page to the segment. */
  static WriterFilter writeFilter(long[] hashes, Function<byte[], Page> pageWriter) {
    List<RoaringBitmap> sets =
        Stream.generate(RoaringBitmap::new)
            .limit(Math.ceilDiv(hashes.length, WRITERS_PER_PAGE))
            .toList();
    for (long hash : hashes) {
      sets.get(getPageIndex(hash, sets.size())).add((int) hash & FINGERPRINT_MASK);
    }
    List<Page> pages = new ArrayList<>();
    for (RoaringBitmap fingerprints : sets) {
      ByteBuffer bytes = ByteBuffer.allocate(fingerprints.serializedSizeInBytes());
      fingerprints.serialize(bytes);
      pages.add(pageWriter.apply(bytes.array()));
    }
    return new WriterFilter(List.copyOf(pages));
  }

  boolean canContain(long hash, Function<Page, ImmutableRoaringBitmap> pageReader) {
    return pages.isEmpty()
        || pageReader
            .apply(pages.get(getPageIndex(hash, pages.size())))
            .contains((int) hash & FINGERPRINT_MASK);
  }

  private static int getPageIndex(long hash, int pageCount) {
    return (int) ((hash >>> Integer.SIZE) % pageCount);
  }

  void writeTo(MetadataOutput output) {
    output.writeList(
        pages,
        page -> {
          output.writeVarint(page.offset());
          output.writeVarint(page.length());
        });
  }

  static WriterFilter readFrom(MetadataInput input) {
    return input.getVersion() < 4
        ? NONE
        : new WriterFilter(input.readList(_ -> new Page(input.readInt(), input.readInt())));
  }
}
