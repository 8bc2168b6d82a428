package io.foldlake.faulttests.simulation;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Stands between a table server and its coordinator client and object store. It runs in the
 * caller's task, so it can delay, fail or observe one exact step.
 */
@FunctionalInterface
interface CallInterceptor {
  Object interceptCall(Call call);

  /**
   * Intercepts a call of {@code method}. A {@code putBatch} appears as nested calls of {@code put},
   * one for each object, of which the innermost stores the batch.
   */
  default Object dispatchCall(
      SimulatedNode node, Object target, Method method, Object[] arguments) {
    Supplier<Object> invocation = () -> invokeTarget(target, method, arguments);
    if (!method.getName().equals("putBatch")) {
      return interceptCall(new Call(node, method.getName(), arguments, invocation));
    }
    for (Map.Entry<?, ?> object : ((Map<?, ?>) arguments[0]).entrySet()) {
      var put =
          new Call(node, "put", new Object[] {object.getKey(), object.getValue()}, invocation);
      invocation = () -> interceptCall(put);
    }
    return invocation.get();
  }

  private static Object invokeTarget(Object target, Method method, Object[] arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call method=" + method, e);
    }
  }

  /** A call that has not been made yet. */
  final class Call {
    final SimulatedNode node;
    final Object[] arguments;
    private final String methodName;
    private final Supplier<Object> invocation;

    Call(SimulatedNode node, String methodName, Object[] arguments, Supplier<Object> invocation) {
      this.node = node;
      this.methodName = methodName;
      this.arguments = arguments;
      this.invocation = invocation;
    }

    String getMethodName() {
      return methodName;
    }

    Object invokeMethod() {
      return invocation.get();
    }
  }
}
