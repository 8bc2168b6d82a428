package io.foldlake.gateway.sql;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.sql.QueryParameter;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** Reads the parameters of the JSON ticket {@code query}. */
final class JsonParameters {
  private JsonParameters() {}

  static QueryParameter parseParameter(JsonRequest parameter) {
    parameter.allowFields("type", "value", "local_value");
    String text = parameter.findString("value");
    if (text == null && parameter.findName("type") == null) {
      return QueryParameter.UNTYPED_NULL;
    }
    String typeName = parameter.getName("type");
    if (text != null) {
      boolean isBinary = typeName.equals("BLOB");
      byte[] bytes = isBinary ? decodeBase64(text) : text.getBytes(StandardCharsets.UTF_8);
      if (bytes.length > SqlParameterReceiver.MAX_PARAMETER_BYTES) {
        throw FoldlakeException.limitExceeded(
            "a parameter of type=%s exceeds max_parameter_bytes=%d",
            typeName, SqlParameterReceiver.MAX_PARAMETER_BYTES);
      }
      if (isBinary) {
        return QueryParameter.createParameter(ColumnType.of(ColumnType.Kind.BINARY), bytes);
      }
    }
    return new QueryParameter(typeName, text, parameter.findString("local_value"));
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw FoldlakeException.invalidArgument(
          "a parameter of type=BLOB is not Base64: %s", e.getMessage());
    }
  }
}
