package io.foldlake.runtime;

import java.io.FileDescriptor;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Links functions of Linux whose first parameter is a file descriptor. */
final class DescriptorFunctions {
  private DescriptorFunctions() {}

  /**
   * Returns a handle that takes a {@link FileDescriptor}, or null on another system or without
   * {@code --add-opens=java.base/java.io=ALL-UNNAMED}.
   */
  @SuppressWarnings("restricted")
  static @Nullable MethodHandle findFunction(String name, FunctionDescriptor signature) {
    if (!System.getProperty("os.name", "").equals("Linux")) {
      return null;
    }
    try {
      Linker linker = Linker.nativeLinker();
      return MethodHandles.filterArguments(
          linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature),
          0,
          MethodHandles.privateLookupIn(FileDescriptor.class, MethodHandles.lookup())
              .findGetter(FileDescriptor.class, "fd", int.class));
    } catch (ReflectiveOperationException | RuntimeException e) {
      LoggerFactory.getLogger(DescriptorFunctions.class).debug("{} is not available", name, e);
      return null;
    }
  }
}
