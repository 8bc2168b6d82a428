package io.foldlake.format.parquet;

import io.foldlake.format.ColumnType;

/** The Parquet physical types in use. */
enum PhysicalType {
  BOOLEAN(0, 1),
  INT32(1, 4),
  INT64(2, 8),
  FLOAT(4, 4),
  DOUBLE(5, 8),
  BYTE_ARRAY(6, 0),
  FIXED_LEN_BYTE_ARRAY(7, 0);

  final int parquetId;

  /** The length of one plain value in statistics, or 0 for byte arrays. */
  final int sizeBytes;

  PhysicalType(int parquetId, int sizeBytes) {
    this.parquetId = parquetId;
    this.sizeBytes = sizeBytes;
  }

  static PhysicalType findType(int parquetId) {
    for (PhysicalType type : values()) {
      if (type.parquetId == parquetId) {
        return type;
      }
    }
    throw new IllegalArgumentException("unknown physical_type=" + parquetId);
  }

  boolean isStoredAsLong() {
    return sizeBytes > 0;
  }

  boolean isFloatingPoint() {
    return this == FLOAT || this == DOUBLE;
  }

  /** Returns a type that holds every value of this one in its decoded representation. */
  ColumnType getWidestType() {
    return switch (this) {
      case BYTE_ARRAY -> ColumnType.of(ColumnType.Kind.BINARY);
      case FIXED_LEN_BYTE_ARRAY -> new ColumnType(ColumnType.Kind.DECIMAL, 38, 0, null);
      default -> ColumnType.of(ColumnType.Kind.INT64);
    };
  }
}
