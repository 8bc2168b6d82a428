package io.foldlake.jdbc;

import java.sql.Connection;
import java.sql.Struct;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A struct. Its dates and times are {@code java.time} objects.
 *
 * @param fieldNames empty for a struct of {@link Connection#createStruct}
 */
record StructValue(String typeName, List<?> fieldNames, List<?> attributes) implements Struct {
  @Override
  public String getSQLTypeName() {
    return typeName;
  }

  @Override
  public Object[] getAttributes() {
    return attributes.toArray();
  }

  @Override
  public Object[] getAttributes(Map<String, Class<?>> typeMap) {
    return getAttributes();
  }

  @Override
  public String toString() {
    Map<Object, @Nullable Object> fields = new LinkedHashMap<>();
    fieldNames.forEach(name -> fields.put(name, attributes.get(fields.size())));
    return ValueText.formatValue(fields.isEmpty() ? attributes : fields);
  }
}
