package io.foldlake.benchmarks.shapes;

import java.io.IOException;

/** Stops and starts the processes of a cluster. */
public interface NodeControl {
  /** Sends a signal, such as {@code KILL}, {@code STOP} or {@code CONT}, to a node's process. */
  void signalNode(String nodeId, String signal) throws IOException, InterruptedException;

  /** Starts the nodes that are not running. */
  void restartNodes() throws IOException, InterruptedException;
}
