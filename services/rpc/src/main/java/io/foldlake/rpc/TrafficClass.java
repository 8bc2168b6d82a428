package io.foldlake.rpc;

/** Calls of different classes share no connection, and at neither end an I/O thread. */
public enum TrafficClass {
  /** Calls of any size. */
  BULK,
  /** Small, frequent calls that a client's read waits for. */
  INTERACTIVE,
  /** Failure detection, which no load may delay. */
  URGENT
}
