package io.foldlake.transfer.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.foldlake.common.FoldlakeException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Recognizes Debezium's placeholder of an unavailable value, in each of its encodings. */
final class Placeholders {
  private static final String HEX_PREFIX = "hex:";

  private final Set<String> texts = new HashSet<>();
  private final int maxLength;

  /** {@code setting} is the connector's {@code unavailable.value.placeholder}. */
  Placeholders(String setting) {
    if (setting.isEmpty()
        || (setting.startsWith(HEX_PREFIX) && !setting.matches("hex:(\\p{XDigit}{2})+"))) {
      throw FoldlakeException.invalidArgument(
          "placeholder='%s' must be text, or hex: and pairs of hexadecimal digits", setting);
    }
    byte[] bytes =
        setting.startsWith(HEX_PREFIX)
            ? HexFormat.of().parseHex(setting.substring(HEX_PREFIX.length()))
            : setting.getBytes(UTF_8);
    String text = new String(bytes, UTF_8);
    JsonNodeFactory json = JsonNodeFactory.instance;
    for (String scalar :
        List.of(
            text,
            Base64.getEncoder().encodeToString(bytes),
            Base64.getUrlEncoder().encodeToString(bytes),
            HexFormat.of().formatHex(bytes))) {
      texts.add(scalar);
      texts.add(json.arrayNode().add(scalar).toString());
    }
    // An hstore, an array of UUIDs, and an array of integers or dates.
    texts.add(json.objectNode().put(text, text).toString());
    texts.add(json.arrayNode().add(UUID.nameUUIDFromBytes(bytes).toString()).toString());
    texts.add(Arrays.toString(bytes).replace(" ", ""));
    maxLength = texts.stream().mapToInt(String::length).max().orElseThrow();
  }

  boolean isPlaceholder(JsonNode value) {
    if (value.isTextual()) {
      return value.textValue().length() <= maxLength && texts.contains(value.textValue());
    }
    return value.isContainerNode() && value.size() <= maxLength && texts.contains(value.toString());
  }
}
