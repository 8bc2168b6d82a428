package io.foldlake.transfer.options;

import io.foldlake.common.FoldlakeException;
import java.nio.file.Path;
import java.util.Locale;

/** A format of imported and exported files. */
public enum FileFormat {
  CSV,
  JSONL,
  PARQUET;

  /** Returns the format that the file's extension names. */
  public static FileFormat findFormat(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv", "tsv", "txt" -> CSV;
      case "jsonl", "ndjson", "json" -> JSONL;
      case "parquet" -> PARQUET;
      default ->
          throw FoldlakeException.invalidArgument(
              "the extension of file=%s is not csv, tsv, jsonl or parquet; give --file-format",
              file);
    };
  }
}
