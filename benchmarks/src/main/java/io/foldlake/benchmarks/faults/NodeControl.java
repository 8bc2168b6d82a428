package io.foldlake.benchmarks.faults;

import java.io.IOException;
import java.time.Duration;

/** Stops, slows and starts the processes of a cluster. */
public interface NodeControl {
  /** Sends a signal, such as {@code KILL}, {@code STOP} or {@code CONT}, to a node's process. */
  void signalNode(String nodeId, String signal) throws IOException, InterruptedException;

  /** Lets a node's process run for only a quarter of {@code duration}. Blocks for that duration. */
  void throttleNode(String nodeId, Duration duration) throws IOException, InterruptedException;

  /** Starts the nodes that are not running. */
  void restartNodes() throws IOException, InterruptedException;
}
