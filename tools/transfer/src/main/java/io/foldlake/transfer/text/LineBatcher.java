package io.foldlake.transfer.text;

import io.foldlake.common.FoldlakeException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines of a file or pipe on its own thread, so that a batch can end after a delay while
 * the pipe is silent.
 */
public final class LineBatcher implements Closeable {
  /** An event holds two rows of up to 32 MiB, in base64. */
  private static final int MAX_LINE_CHARACTERS = 96 << 20;

  private static final int MAX_BATCH_CHARACTERS = 8 << 20;
  private static final int LINE_OVERHEAD_CHARACTERS = 64;
  private static final Duration MAX_BATCH_DELAY = Duration.ofMillis(100);

  private final TextFile file;
  private final Thread thread;

  // Guarded by this.
  private List<Line> lines = new ArrayList<>();
  private long characterCount;
  private boolean isEnded;
  private @Nullable Throwable failure;

  public record Line(long number, String text) {}

  public LineBatcher(TextFile file) {
    this.file = file;
    thread = Thread.ofPlatform().name("import-reader").daemon().start(this::runReader);
  }

  private void runReader() {
    Throwable cause = null;
    try {
      readLines();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      cause = e;
    }
    synchronized (this) {
      failure = cause;
      isEnded = true;
      notifyAll();
    }
  }

  private void readLines() throws IOException, InterruptedException {
    char[] buffer = new char[1 << 16];
    StringBuilder partialLine = new StringBuilder();
    long lineNumber = 1;
    try (var reader = file.getReader()) {
      for (int count = reader.read(buffer); count >= 0; count = reader.read(buffer)) {
        String text = new String(buffer, 0, count);
        int start = 0;
        for (int end = text.indexOf('\n'); end >= 0; end = text.indexOf('\n', start)) {
          String line = text.substring(start, end);
          addLine(new Line(lineNumber++, partialLine.isEmpty() ? line : partialLine + line));
          partialLine.setLength(0);
          start = end + 1;
        }
        if (partialLine.append(text, start, count).length() > MAX_LINE_CHARACTERS) {
          throw FoldlakeException.limitExceeded(
              "line=%d exceeds max_line_characters=%d", lineNumber, MAX_LINE_CHARACTERS);
        }
      }
    } catch (CharacterCodingException e) {
      throw file.createEncodingError(lineNumber);
    }
    if (!partialLine.isEmpty()) {
      addLine(new Line(lineNumber, partialLine.toString()));
    }
  }

  private synchronized void addLine(Line line) throws InterruptedException {
    while (isFull()) {
      wait();
    }
    lines.add(line);
    characterCount += line.text().length() + LINE_OVERHEAD_CHARACTERS;
    if (isFull()) {
      notifyAll();
    }
  }

  private boolean isFull() {
    return characterCount >= MAX_BATCH_CHARACTERS;
  }

  /**
   * Returns the next few megabytes of lines, or those that arrive within a short delay, which can
   * be none. Returns null at the end.
   */
  public synchronized @Nullable List<Line> takeLines() throws IOException {
    long deadlineNanos = System.nanoTime() + MAX_BATCH_DELAY.toNanos();
    try {
      while (!isFull() && !isEnded && System.nanoTime() - deadlineNanos < 0) {
        wait(Math.max(1, (deadlineNanos - System.nanoTime()) / 1_000_000));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    if (lines.isEmpty() && isEnded) {
      return switch (failure) {
        case null -> null;
        case FoldlakeException error -> throw error;
        default -> throw new IOException(failure);
      };
    }
    List<Line> taken = lines;
    lines = new ArrayList<>();
    characterCount = 0;
    notifyAll();
    return taken;
  }

  public double getFraction() {
    return file.getFraction();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
