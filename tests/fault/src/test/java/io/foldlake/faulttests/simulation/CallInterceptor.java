package io.foldlake.faulttests.simulation;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/**
 * Stands between a table server and its coordinator client and object store. It runs in the
 * caller's task, so it can delay, fail or observe one exact step.
 */
@FunctionalInterface
interface CallInterceptor {
  Object interceptCall(Call call);

  /** A call that has not been made yet. */
  final class Call {
    final SimulatedNode node;
    final Object[] arguments;
    private final Object target;
    private final Method method;

    Call(SimulatedNode node, Object target, Method method, Object[] arguments) {
      this.node = node;
      this.target = target;
      this.method = method;
      this.arguments = arguments;
    }

    String getMethodName() {
      return method.getName();
    }

    Object invokeMethod() {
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
  }
}
