package io.foldlake.faulttests.simulation;

import io.foldlake.runtime.WorkClass;

/**
 * The processor, network link and disk bandwidth of one machine. The costs are those of a two-core
 * virtual machine; see docs/internals/testing.md. No completion may block.
 */
final class SimulatedHardware {
  private static final long MAX_STEP_NANOS = 50_000;
  private static final long MESSAGE_CPU_NANOS = 10_000;
  private static final long SEND_CPU_NANOS_PER_BYTE = 2;
  private static final long RECEIVE_CPU_NANOS_PER_BYTE = 3;

  /** Includes the encoding or decoding of the rows, which the simulation cannot measure. */
  private static final long DISK_CPU_NANOS_PER_BYTE = 4;

  private static final long LINK_NANOS_PER_BYTE = 10;
  private static final long DISK_NANOS_PER_BYTE = 5;
  private static final long DISK_OPERATION_NANOS = 20_000;

  /** Linux's weight of nice 0 relative to nice 10. Links and disks have no priorities. */
  private static final int NORMAL_CPU_WEIGHT = 9;

  private final EventLoop loop;
  private final SharedResource processor;
  private final SharedResource outboundLink;
  private final SharedResource inboundLink;
  private final SharedResource disk;
  private long sentBytes;
  private long writtenBytes;

  SimulatedHardware(EventLoop loop) {
    this.loop = loop;
    processor = new SharedResource(loop);
    outboundLink = new SharedResource(loop);
    inboundLink = new SharedResource(loop);
    disk = new SharedResource(loop);
  }

  void setProcessorSlowdown(double factor) {
    processor.setSlowdown(factor);
  }

  void setLinkSlowdown(double factor) {
    outboundLink.setSlowdown(factor);
    inboundLink.setSlowdown(factor);
  }

  void setDiskSlowdown(double factor) {
    disk.setSlowdown(factor);
  }

  long getSentBytes() {
    return sentBytes;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Charges the work of a task between two blocking points. */
  void runStep(WorkClass workClass, Runnable step) {
    useProcessor(workClass, loop.getRandom().nextLong(MAX_STEP_NANOS), step);
  }

  void sendMessage(WorkClass workClass, int sizeBytes, Runnable completion) {
    sentBytes += sizeBytes;
    useProcessor(
        workClass,
        MESSAGE_CPU_NANOS + SEND_CPU_NANOS_PER_BYTE * sizeBytes,
        () -> outboundLink.addJob(LINK_NANOS_PER_BYTE * sizeBytes, 1, completion));
  }

  void receiveMessage(WorkClass workClass, int sizeBytes, Runnable completion) {
    inboundLink.addJob(
        LINK_NANOS_PER_BYTE * sizeBytes,
        1,
        () ->
            useProcessor(
                workClass, MESSAGE_CPU_NANOS + RECEIVE_CPU_NANOS_PER_BYTE * sizeBytes, completion));
  }

  void recordWrite(int sizeBytes) {
    writtenBytes += sizeBytes;
  }

  /** Charges a read, a sync or the write-back of a file that is closed without one. */
  void accessDisk(WorkClass workClass, int sizeBytes, Runnable completion) {
    useProcessor(
        workClass,
        DISK_CPU_NANOS_PER_BYTE * sizeBytes,
        () -> disk.addJob(DISK_OPERATION_NANOS + DISK_NANOS_PER_BYTE * sizeBytes, 1, completion));
  }

  private void useProcessor(WorkClass workClass, long costNanos, Runnable completion) {
    processor.addJob(costNanos, workClass.isElastic() ? 1 : NORMAL_CPU_WEIGHT, completion);
  }
}
