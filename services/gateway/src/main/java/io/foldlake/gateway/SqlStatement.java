package io.foldlake.gateway;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.foldlake.common.FoldlakeException;
import io.foldlake.sql.QueryParameter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a statement handle or ticket. The client holds all of it, so gateways keep no
 * state between calls and any of them can continue a statement.
 *
 * @param parameters null until they are bound
 */
record SqlStatement(String sql, @Nullable List<QueryParameter> parameters) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setDefaultSetterInfo(
              com.fasterxml.jackson.annotation.JsonSetter.Value.forContentNulls(
                  com.fasterxml.jackson.annotation.Nulls.FAIL));

  SqlStatement {
    requireNonNull(sql, "sql");
  }

  static SqlStatement decodeHandle(ByteString handle) {
    try {
      return MAPPER.readValue(handle.toByteArray(), SqlStatement.class);
    } catch (IOException e) {
      throw FoldlakeException.invalidArgument("malformed statement handle: %s", e.getMessage());
    }
  }

  ByteString encodeHandle() {
    try {
      return ByteString.copyFrom(MAPPER.writeValueAsBytes(this));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<QueryParameter> getBoundParameters() {
    return Objects.requireNonNullElse(parameters, List.of());
  }
}
