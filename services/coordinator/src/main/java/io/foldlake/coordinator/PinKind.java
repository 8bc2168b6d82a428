package io.foldlake.coordinator;

/** The purpose of a pin. Each kind has its own limit. The names are part of the stored format. */
public enum PinKind {
  /** Set by {@code pin_snapshot}. */
  CLIENT,
  /** Keeps the earliest snapshot of a gateway's running reads, and all later ones. */
  READ,
  /** Keeps only one snapshot, whose tag or consumer can be deleted while a gateway reads it. */
  SINGLE_SNAPSHOT
}
