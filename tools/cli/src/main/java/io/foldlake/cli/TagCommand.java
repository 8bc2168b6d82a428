package io.foldlake.cli;

import io.foldlake.client.Table;
import io.foldlake.client.TagDescription;
import java.io.IOException;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code foldlake tag}. */
@Command(
    name = "tag",
    description = "Manage the names that keep snapshots past their retention.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {TagCommand.Create.class, TagCommand.ListTags.class, TagCommand.Delete.class})
final class TagCommand {
  @Command(name = "create", description = "Tag a snapshot.")
  static final class Create extends SingleTableCommand {
    @Parameters(index = "1", paramLabel = "TAG", description = "The name of the tag.")
    String tag = "";

    @Parameters(
        index = "2",
        arity = "0..1",
        paramLabel = "[TABLE_ID:]SNAPSHOT_ID",
        description = "Default: the latest.")
    @Nullable String position;

    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      Long snapshotId = SnapshotSelection.parseSnapshotId(table, position);
      long taggedId = snapshotId != null ? snapshotId : table.describeTable().snapshotId();
      table.createTag(tag, table.createPosition(taggedId));
      printer.printResult(
          new TagDescription(tag, taggedId), "Tag %s keeps snapshot %d".formatted(tag, taggedId));
      return 0;
    }
  }

  @Command(name = "list", description = "List the tags of a table.")
  static final class ListTags extends SingleTableCommand {
    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      printer.printRecords(table.listTags(), "tag", "snapshot_id");
      return 0;
    }
  }

  @Command(name = "delete", description = "Delete a tag, so that its snapshot can expire.")
  static final class Delete extends SingleTableCommand {
    @Parameters(index = "1", paramLabel = "TAG", description = "The name of the tag.")
    String tag = "";

    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      TagDescription deleted = new TagDescription(tag, table.getTaggedSnapshotId(tag));
      table.deleteTag(tag);
      printer.printResult(
          deleted, "Deleted tag %s of snapshot %d".formatted(tag, deleted.snapshotId()));
      return 0;
    }
  }
}
