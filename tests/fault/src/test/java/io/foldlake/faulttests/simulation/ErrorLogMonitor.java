package io.foldlake.faulttests.simulation;

import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/**
 * Standard error during a simulation. Server code logs at level ERROR only for defects that it
 * survives, so each such line is a failure.
 */
final class ErrorLogMonitor extends PrintStream {
  private final Consumer<Throwable> failureListener;

  ErrorLogMonitor(PrintStream target, Consumer<Throwable> failureListener) {
    super(target, true, StandardCharsets.UTF_8);
    this.failureListener = failureListener;
  }

  @Override
  public void println(String line) {
    if (Thread.currentThread().isVirtual() && line.contains("ERROR io.foldlake.")) {
      failureListener.accept(new AssertionError("a node logged " + line));
    }
    super.println(line);
  }
}
