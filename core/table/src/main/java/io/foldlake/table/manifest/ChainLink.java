package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.WriterCommit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a snapshot keeps in memory of each manifest after its checkpoint. Thread-safe. */
final class ChainLink {
  private static final int LINK_BYTES = 256;
  private static final int OBJECT_BYTES = 64;
  private static final int COMMIT_BYTES = 320;

  final IndexEntry entry;
  final long heapBytes;
  final List<WriterCommit> writerCommits;
  final boolean removesRuns;

  /** Built at the first lookup, which only a committer makes. */
  private volatile @Nullable Map<String, List<WriterCommit>> commitsByWriter;

  ChainLink(ObjectRef file, Manifest manifest) {
    entry = new IndexEntry(file, manifest.summary());
    writerCommits = manifest.writerCommits();
    removesRuns = manifest.buckets().stream().anyMatch(delta -> !delta.removedRunIds().isEmpty());
    heapBytes =
        LINK_BYTES
            + (long) OBJECT_BYTES * manifest.summary().addedObjects().size()
            + manifest.summary().changelogFiles().stream()
                .mapToLong(changelog -> 2L * OBJECT_BYTES + changelog.buckets().size() / Byte.SIZE)
                .sum()
            + writerCommits.stream()
                .mapToLong(
                    commit -> COMMIT_BYTES + Objects.toString(commit.sourcePosition(), "").length())
                .sum();
  }

  long getTimestampMillis() {
    return entry.summary().timestampMillis();
  }

  /** Returns the writer's commits in this snapshot, oldest first. */
  List<WriterCommit> getCommits(String writerId) {
    Map<String, List<WriterCommit>> commits = commitsByWriter;
    if (commits == null) {
      commits = writerCommits.stream().collect(Collectors.groupingBy(WriterCommit::writerId));
      commitsByWriter = commits;
    }
    return commits.getOrDefault(writerId, List.of());
  }
}
