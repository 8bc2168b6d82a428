package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.WriterCommit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a snapshot keeps in memory of each manifest after its checkpoint. Thread-safe. */
final class ChainLink {
  final IndexEntry entry;
  final List<WriterCommit> writerCommits;

  /** Built at the first lookup, which only a committer makes. */
  private volatile @Nullable Map<String, List<WriterCommit>> commitsByWriter;

  ChainLink(ObjectRef file, Manifest manifest) {
    entry = new IndexEntry(file, manifest.summary());
    writerCommits = manifest.writerCommits();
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
