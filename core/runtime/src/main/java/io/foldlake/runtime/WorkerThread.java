package io.foldlake.runtime;

/** A thread that runs the tasks of one class. That of an elastic class has a lower CPU priority. */
final class WorkerThread extends Thread {
  final WorkClass workClass;

  WorkerThread(WorkClass workClass, Runnable task) {
    super(() -> {
      if (workClass.isElastic()) {
        ThreadPriority.lowerCurrentThread();
      }
      task.run();
    });
    this.workClass = workClass;
  }

  /** Returns the class of the calling thread; one outside the scheduler has {@code COMMIT}. */
  static WorkClass getCurrentClass() {
    return currentThread() instanceof WorkerThread worker ? worker.workClass : WorkClass.COMMIT;
  }
}
