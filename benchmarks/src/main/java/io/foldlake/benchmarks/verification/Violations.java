package io.foldlake.benchmarks.verification;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects failed checks, keeping the first few messages. Thread-safe. */
public final class Violations {
  private static final int MAX_MESSAGE_COUNT = 20;

  private final List<String> messages = new ArrayList<>();

  public synchronized void addViolation(String message) {
    if (messages.size() < MAX_MESSAGE_COUNT) {
      messages.add(message);
    }
  }

  /** Adds a violation unless the values are equal. */
  public void checkEqual(String subject, @Nullable Object expected, @Nullable Object actual) {
    if (!Objects.equals(expected, actual)) {
      addViolation("%s: expected=%s actual=%s".formatted(subject, expected, actual));
    }
  }

  public synchronized List<String> getMessages() {
    return List.copyOf(messages);
  }
}
