package io.foldlake.gateway.call;

import io.foldlake.changelog.arrow.ByteRange;

/**
 * Receives the events of one call, one at a time, on threads that may block unless it calls {@link
 * FlightCall#allowInlineEvents}. An exception from a method ends the call with that error.
 */
public interface CallListener {
  CallListener NONE = new CallListener() {};

  /**
   * Handles a message, the first one included. Its bytes are valid only until the method returns.
   */
  default void onMessage(ByteRange message) {}

  /** Returns whether {@code message} can be handled on the event loop. Must not throw. */
  default boolean canHandleInline(ByteRange message) {
    return true;
  }

  /** Handles the end of the client's messages. */
  default void onHalfClose() {}

  /** Handles the transport's readiness for more output. */
  default void onReady() {}

  /** Releases resources; the last event of every call. */
  default void onClose() {}

  /** Returns whether the call should receive more messages now. Called from any thread. */
  default boolean isAcceptingInput() {
    return true;
  }

  /** Returns whether rows were received that are not yet submitted. Called from any thread. */
  default boolean hasUncommittedRows() {
    return false;
  }

  /** Returns whether received requests have no reply yet. Called from any thread. */
  default boolean hasUnansweredRequests() {
    return false;
  }

  /**
   * Stops processing because the call must end at once, and returns the error to report for {@code
   * cause}. Called from any thread, and must not block.
   */
  default Throwable abortCall(Throwable cause) {
    return cause;
  }
}
