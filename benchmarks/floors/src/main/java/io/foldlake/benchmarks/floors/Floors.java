package io.foldlake.benchmarks.floors;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Prints the CPU time of each case as a row of a Markdown table. All peers are in this process. */
public final class Floors {
  private Floors() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 1 || arguments.length > 2 || !Files.isDirectory(Path.of(arguments[0]))) {
      System.err.println("Usage: run.sh EXISTING_DIRECTORY [PATTERN]");
      System.exit(2);
    }
    Meter meter = new Meter(Pattern.compile(arguments.length == 2 ? arguments[1] : ""));
    System.out.println(
        "| Case | CPU µs | Range | Of that, server threads | Elapsed µs |\n|---|---|---|---|---|");
    HandOffCases.measureCases(meter);
    CallCases.measureCases(meter);
    StreamCases.measureCases(meter);
    PutCases.measureCases(meter, Path.of(arguments[0]));
  }
}
