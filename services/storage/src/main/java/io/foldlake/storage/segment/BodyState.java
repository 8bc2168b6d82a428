package io.foldlake.storage.segment;

/** The result of checking the body of a record. */
public enum BodyState {
  INTACT,

  /** Invalid only where an interrupted write can have left bytes unwritten. */
  TORN,

  /** Invalid in bytes that were written, so its put can have been acknowledged. */
  DAMAGED
}
