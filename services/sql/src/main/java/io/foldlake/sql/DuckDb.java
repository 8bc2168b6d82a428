package io.foldlake.sql;

import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.common.FoldlakeException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Calls version 2 of DuckDB's C API in the library of its JDBC driver, whose Java API has no filter
 * pushdown. Initializing this class loads the library. A function is named without its prefix
 * {@code duckdb_v2_}, and handles, pointers and integers are all passed as {@code long}.
 */
final class DuckDb {
  /** The size of a string view: a pointer and a length. */
  private static final int VIEW_BYTES = 16;

  private static final int MAX_ARGUMENT_COUNT = 8;
  private static final int INVALID_INPUT_ERROR = 2001;
  private static final int OUT_OF_MEMORY_ERROR = 3002;
  private static final SymbolLookup LIBRARY = loadLibrary();
  private static final Map<String, MemorySegment> FUNCTIONS = new ConcurrentHashMap<>();

  /** Creating a type runs the SQL parser. The names are those of the column types. */
  private static final Map<String, Long> TYPES = new ConcurrentHashMap<>();

  /** By argument count; each takes the function's address and an array of the arguments. */
  private static final List<MethodHandle> INVOKERS =
      IntStream.rangeClosed(0, MAX_ARGUMENT_COUNT)
          .mapToObj(count ->
              Linker.nativeLinker()
                  .downcallHandle(FunctionDescriptor.of(JAVA_INT, createLayouts(count)))
                  .asSpreader(long[].class, count))
          .toList();

  /** A function that DuckDB calls. It must not throw. */
  interface Callback {
    void handleCall(long[] arguments);
  }

  /** An owned object of the given kind, such as {@code value} or {@code connection}. */
  record Handle(String kind, long address) implements AutoCloseable {
    @Override
    public void close() {
      try (Arena arena = Arena.ofConfined()) {
        invokeFunction(kind + "_destroy", arena.allocateFrom(JAVA_LONG, address).address());
      }
    }
  }

  private DuckDb() {}

  private static SymbolLookup loadLibrary() {
    try {
      Class.forName("org.duckdb.DuckDBNative");
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("duckdb_jdbc is not on the class path", e);
    }
    return SymbolLookup.loaderLookup();
  }

  private static MemoryLayout[] createLayouts(int count) {
    return Collections.nCopies(count, JAVA_LONG).toArray(MemoryLayout[]::new);
  }

  private static int invokeFunction(String name, long... arguments) {
    MemorySegment function =
        FUNCTIONS.computeIfAbsent(name, key -> LIBRARY.findOrThrow("duckdb_v2_" + key));
    try {
      return (int) INVOKERS.get(arguments.length).invokeExact(function, arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call DuckDB function=" + name, e);
    }
  }

  /** Calls a function whose last parameter is an error slot. Throws FoldlakeException. */
  static void callFunction(String name, long... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errorSlot = arena.allocate(JAVA_LONG);
      int code = invokeFunction(name, appendArgument(arguments, errorSlot));
      if (code != 0) {
        try (Handle error = new Handle("error_info", errorSlot.get(JAVA_LONG, 0))) {
          MemorySegment text = arena.allocate(VIEW_BYTES, Long.BYTES);
          invokeFunction("error_info_get_text", error.address(), text.address());
          String message = new String(copyView(text), UTF_8);
          throw createError(code, message);
        }
      }
    }
  }

  private static FoldlakeException createError(int code, String message) {
    // DuckDB reports an internal error when it lacks the memory to format a message.
    if (code == OUT_OF_MEMORY_ERROR
        || (message.startsWith("INTERNAL") && message.contains("std::bad_alloc"))) {
      // The later lines suggest settings that queries cannot change.
      return SqlLimits.createMemoryError(message.lines().findFirst().orElse(""));
    }
    return FoldlakeException.invalidArgument("%s", message);
  }

  /** Calls a function with one output of at most 8 bytes, and returns that zero-extended. */
  static long getLong(String name, long... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment output = arena.allocate(JAVA_LONG);
      callFunction(name, appendArgument(arguments, output));
      return output.get(JAVA_LONG, 0);
    }
  }

  /** Calls a function whose output is an owned object of {@code kind}. */
  static Handle createHandle(String kind, String name, long... arguments) {
    return new Handle(kind, getLong(name, arguments));
  }

  /** Calls a function whose output is a string view, and returns a copy of its bytes. */
  static byte[] getBytes(String name, long... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment view = arena.allocate(VIEW_BYTES, Long.BYTES);
      callFunction(name, appendArgument(arguments, view));
      return copyView(view);
    }
  }

  static String getString(String name, long... arguments) {
    return new String(getBytes(name, arguments), UTF_8);
  }

  static byte[] copyView(MemorySegment view) {
    return MEMORY
        .asSlice(view.get(JAVA_LONG, 0), view.get(JAVA_LONG, Long.BYTES))
        .toArray(JAVA_BYTE);
  }

  /** Returns the address of an array of string views, which is valid as long as {@code arena}. */
  static long allocateViews(Arena arena, String... texts) {
    MemorySegment views = arena.allocate((long) VIEW_BYTES * texts.length, Long.BYTES);
    for (int index = 0; index < texts.length; index++) {
      MemorySegment bytes = arena.allocateFrom(JAVA_BYTE, texts[index].getBytes(UTF_8));
      views.setAtIndex(JAVA_LONG, 2L * index, bytes.address());
      views.setAtIndex(JAVA_LONG, 2L * index + 1, bytes.byteSize());
    }
    return views.address();
  }

  /** Returns a built-in logical type, which is kept until the process ends. */
  static long getType(long factory, String typeName) {
    return TYPES.computeIfAbsent(
        typeName,
        _ -> {
          try (Arena arena = Arena.ofConfined()) {
            return getLong(
                "factory_create_type_from_text", factory, allocateViews(arena, typeName));
          }
        });
  }

  /** Returns an empty data chunk with a vector for each of {@code typeNames}. */
  static Handle createChunk(long factory, String... typeNames) {
    long[] types = Arrays.stream(typeNames).mapToLong(name -> getType(factory, name)).toArray();
    try (Arena arena = Arena.ofConfined()) {
      return createHandle(
          "data_chunk",
          "data_chunk_create",
          factory,
          arena.allocateFrom(JAVA_LONG, types).address(),
          types.length);
    }
  }

  /** Returns the SQL name of a logical type. */
  static String formatType(long type) {
    long capacity = getLong("logical_type_to_text", type, 0, 0) + 1;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocate(capacity + 1);
      getLong("logical_type_to_text", type, text.address(), capacity);
      return text.getString(0);
    }
  }

  /** Returns the value of a type that has the text form {@code text}. */
  static Handle createValue(long factory, String typeName, @Nullable String text) {
    long type = getType(factory, typeName);
    try (Arena arena = Arena.ofConfined()) {
      if (text == null) {
        return createHandle("value", "value_create_null", factory, type);
      }
      try (Handle string =
          createHandle("value", "value_create_varchar", factory, allocateViews(arena, text))) {
        return createHandle("value", "value_cast", factory, string.address(), type);
      }
    }
  }

  /** Returns a function pointer that is valid until the process ends. */
  static long createCallback(int argumentCount, Callback callback) {
    try {
      MethodHandle target =
          MethodHandles.lookup()
              .findVirtual(
                  Callback.class, "handleCall", MethodType.methodType(void.class, long[].class))
              .bindTo(callback)
              .asCollector(long[].class, argumentCount);
      return Linker.nativeLinker()
          .upcallStub(
              target, FunctionDescriptor.ofVoid(createLayouts(argumentCount)), Arena.global())
          .address();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "cannot create a callback with argument_count=" + argumentCount, e);
    }
  }

  /** Returns a callback that reports an exception through its last argument, the error slot. */
  static long createGuardedCallback(int argumentCount, Callback callback) {
    return createCallback(
        argumentCount,
        arguments -> {
          try {
            callback.handleCall(arguments);
          } catch (Throwable e) {
            reportError(arguments[argumentCount - 1], e.toString());
          }
        });
  }

  /** Makes the callback that was given {@code errorSlot} fail. */
  private static void reportError(long errorSlot, String message) {
    try (Arena arena = Arena.ofConfined()) {
      long error = MEMORY.get(JAVA_LONG, errorSlot);
      invokeFunction("error_info_set_code", error, INVALID_INPUT_ERROR);
      invokeFunction("error_info_set_text", error, allocateViews(arena, message));
    }
  }

  private static long[] appendArgument(long[] arguments, MemorySegment pointer) {
    long[] extended = Arrays.copyOf(arguments, arguments.length + 1);
    extended[arguments.length] = pointer.address();
    return extended;
  }
}
