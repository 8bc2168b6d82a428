package io.foldlake.flink.sink;

/**
 * The source position of one commit of the sink: which batch of which checkpoint it has.
 *
 * @param runId identifies one submission of the job, within which checkpoint ids only rise
 */
record CommitPosition(String runId, long checkpointId, int batchIndex) {
  static CommitPosition parsePosition(String text) {
    String[] parts = text.split("/");
    return new CommitPosition(parts[0], Long.parseLong(parts[1]), Integer.parseInt(parts[2]));
  }

  String formatPosition() {
    return runId + "/" + checkpointId + "/" + batchIndex;
  }
}
