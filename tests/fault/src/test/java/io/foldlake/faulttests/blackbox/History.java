package io.foldlake.faulttests.blackbox;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Appends events to a file, one JSON object a line. Thread-safe. */
final class History implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  static {
    registerEventTypes(Event.class);
  }

  private final long originMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
  private final Writer output;

  History(Path file) throws IOException {
    output = Files.newBufferedWriter(file);
  }

  private static void registerEventTypes(Class<?> type) {
    if (type.isSealed()) {
      List.of(type.getPermittedSubclasses()).forEach(History::registerEventTypes);
    } else {
      MAPPER.registerSubtypes(type);
    }
  }

  static List<Event> readEvents(Path file) throws IOException {
    try (MappingIterator<Event> events = MAPPER.readerFor(Event.class).readValues(file.toFile())) {
      return events.readAll();
    }
  }

  static <T extends Event> List<T> selectEvents(List<Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  long getTimeMicros() {
    return originMicros + System.nanoTime() / 1000;
  }

  synchronized void recordEvent(Event event) {
    try {
      output.write(MAPPER.writeValueAsString(event) + "\n");
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
