package io.foldlake.table.metadata;

import java.util.HexFormat;

/**
 * An object of a table.
 *
 * @param epoch the table's collection epoch when the writing of the object began
 * @param id random and unique
 */
public record ObjectRef(Kind kind, int placementKey, long epoch, long id, int sizeBytes) {
  /** The format of an object. */
  public enum Kind {
    DATA("parquet"),
    POSITIONS("positions"),
    CHANGELOG("changelog"),
    MANIFEST("manifest"),
    CHECKPOINT("checkpoint"),
    INDEX("index");

    private final String extension;

    Kind(String extension) {
      this.extension = extension;
    }
  }

  /** Returns the name in the object store. */
  public String getName(String tableId) {
    return tableId
        + "/"
        + placementKey
        + "/"
        + epoch
        + "-"
        + HexFormat.of().toHexDigits(id)
        + "."
        + kind.extension;
  }
}
