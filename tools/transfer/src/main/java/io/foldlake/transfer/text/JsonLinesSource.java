package io.foldlake.transfer.text;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.options.ImportOptions;
import io.foldlake.transfer.value.NumberText;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sequence or an array of JSON objects. A missing field is null, and a nested value is its
 * JSON text.
 */
public final class JsonLinesSource implements TextSource {
  private static final int MAX_COLUMN_COUNT = 1025;
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  static {
    MAPPER
        .getFactory()
        .setStreamReadConstraints(
            StreamReadConstraints.builder()
                .maxStringLength(48 << 20)
                .maxNameLength(48 << 20)
                .build());
  }

  private final TextFile file;
  private final JsonParser parser;
  private final List<String> columnNames = new ArrayList<>();
  private final Map<String, Integer> indexesByField = new HashMap<>();
  private final boolean isCommaDecimal;
  private final TextRecord.Builder builder = new TextRecord.Builder();
  private final BitSet stringColumns = new BitSet();

  public JsonLinesSource(ImportOptions options) throws IOException {
    isCommaDecimal = options.decimalMark() == ImportOptions.DecimalMark.COMMA;
    file = new TextFile(options);
    parser = MAPPER.createParser(file.getReader());
  }

  @Override
  public @Nullable Block readBlock() throws IOException {
    List<TextRecord> records = new ArrayList<>();
    long characterCount = 0;
    while (records.size() < MAX_BATCH_ROW_COUNT && characterCount < MAX_BATCH_CHARACTERS) {
      TextRecord record = readRecord();
      if (record == null) {
        break;
      }
      records.add(record);
      characterCount +=
          record.getText().length() + (long) FIELD_OVERHEAD_CHARACTERS * record.getValueCount();
    }
    return records.isEmpty() ? null : () -> records;
  }

  private @Nullable TextRecord readRecord() throws IOException {
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && parser.getParsingContext().getParent().inRoot())) {
        token = parser.nextToken();
      }
      if (token != null && token != JsonToken.START_OBJECT) {
        throw FoldlakeException.invalidArgument(
            "line=%d is not a JSON object", parser.currentTokenLocation().getLineNr());
      }
      return token == null ? null : readObject();
    } catch (JsonProcessingException e) {
      throw FoldlakeException.invalidArgument(
          "line=%d is not valid JSON: %s",
          parser.currentLocation().getLineNr(), e.getOriginalMessage());
    } catch (CharacterCodingException e) {
      throw file.createEncodingError(parser.currentLocation().getLineNr());
    }
  }

  private TextRecord readObject() throws IOException {
    long lineNumber = parser.currentTokenLocation().getLineNr();
    @Nullable String[] values = new String[columnNames.size()];
    BitSet namedColumns = new BitSet();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      int index = indexesByField.computeIfAbsent(name, this::addColumn);
      if (index >= MAX_COLUMN_COUNT) {
        throw FoldlakeException.limitExceeded(
            "line=%d brings the file to more than %d columns", lineNumber, MAX_COLUMN_COUNT);
      }
      values = index < values.length ? values : Arrays.copyOf(values, index + 1);
      namedColumns.set(index);
      JsonToken token = parser.nextToken();
      values[index] =
          token.isStructStart()
              ? readNestedText()
              : token == JsonToken.VALUE_NULL ? null : parser.getText();
      if (token == JsonToken.VALUE_STRING) {
        stringColumns.set(index);
      } else if (isCommaDecimal
          && token == JsonToken.VALUE_NUMBER_FLOAT
          && NumberText.hasAmbiguousDot(parser.getText())) {
        throw FoldlakeException.invalidArgument(
            "line=%d column=%s is the JSON number %s, whose dot contradicts --decimal-mark comma",
            lineNumber, name, parser.getText());
      }
    }
    for (String value : values) {
      builder.addValue(value);
    }
    return builder.buildRecord(lineNumber, namedColumns);
  }

  /** Returns the array or object at the current token, with each number as the file spells it. */
  private String readNestedText() throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = MAPPER.createGenerator(text)) {
      do {
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
    }
    return text.toString();
  }

  private int addColumn(String name) {
    columnNames.add(name);
    return columnNames.size() - 1;
  }

  @Override
  public List<String> getColumnNames() {
    return List.copyOf(columnNames);
  }

  @Override
  public double getFraction() {
    return file.getFraction();
  }

  @Override
  public boolean hasStringValues(int columnIndex) {
    return stringColumns.get(columnIndex);
  }

  @Override
  public boolean canGroupDigitsByDot() {
    return false;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }
}
