package io.foldlake.transfer.debezium;

/** How an event relates to those that the table has applied. */
enum Delivery {
  /** It follows all of them. */
  NEW,
  /** It follows the streamed ones, but a snapshot's rows can include its effect. */
  BEFORE_SNAPSHOT,
  /** The position includes it: it is delivered again, or late from another partition. */
  REPEATED,
  /** It has no log position to compare. */
  UNORDERED;

  boolean isTableAhead() {
    return this == BEFORE_SNAPSHOT || this == REPEATED;
  }

  boolean isFirstDelivery() {
    return this == NEW || this == BEFORE_SNAPSHOT;
  }
}
