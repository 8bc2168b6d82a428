package io.foldlake.transfer.text;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Joins the tasks that parse blocks of text. */
public final class Tasks {
  private Tasks() {}

  /** Returns the result of a task, or throws its own exception. */
  public static <T> T joinTask(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
