package io.foldlake.format;

/** A column of a table. Field ids start at 1 and are never reused; files are read by field id. */
public record ColumnDefinition(int fieldId, String name, ColumnType type, boolean isNullable) {}
