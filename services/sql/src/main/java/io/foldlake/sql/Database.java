package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.createHandle;

import io.foldlake.sql.DuckDb.Handle;
import java.lang.foreign.Arena;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;

/** The DuckDB instance that the queries of a node share. It stores nothing and opens no files. */
final class Database {
  /** In order, since each of the last two prevents some of the others. */
  private static final List<String> SETTINGS =
      List.of(
          "TimeZone = 'UTC'",
          "autoinstall_known_extensions = false",
          "autoload_known_extensions = false",
          "temp_directory = ''",
          // Otherwise the memory of a failed query stays resident until later queries reuse it.
          "allocator_background_threads = true",
          // It would merge two scans of a table although they were given different filters.
          "disabled_optimizers = 'common_subplan'",
          "enable_external_access = false",
          "lock_configuration = true");

  private final Handle environment = createHandle("environment", "environment_create");
  private final Handle instance;
  private final BufferAllocator allocator = new RootAllocator();

  Database(long memoryBytes, int threadCount) {
    try (Arena arena = Arena.ofConfined()) {
      // By default, four threads for each core wait to read files.
      String[] names = {
        "threads", "async_threads", "memory_limit", "pin_threads", "disable_database_invalidation"
      };
      String[] values = {Integer.toString(threadCount), "0", memoryBytes + "B", "off", "true"};
      instance =
          createHandle(
              "instance",
              "instance_create_with_options",
              environment.address(),
              DuckDb.allocateViews(arena, names),
              DuckDb.allocateViews(arena, values),
              names.length);
      DuckDb.callFunction(
          "instance_attach", instance.address(), 0, DuckDb.allocateViews(arena, ":memory:"), 0, 1);
    }
    try (Session session = openSession()) {
      TableCallbacks.registerCallbacks(instance.address(), session.getConnection());
      SETTINGS.forEach(setting -> session.executeCommand("SET GLOBAL " + setting));
    }
  }

  Session openSession() {
    return new Session(
        createHandle("connection", "connection_create", instance.address()), allocator);
  }
}
