package io.foldlake.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.StructVector;
import org.jspecify.annotations.Nullable;

/** The lists, structs and maps of {@link ArrowValues}. Rows are written in ascending order. */
final class NestedValues {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          // The text is already in memory, and the server limits the size of a row.
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  /** A JSON number or boolean, as it is spelled. */
  private record JsonLiteral(String text) {
    @Override
    public String toString() {
      return text;
    }
  }

  private NestedValues() {}

  static Object readValue(FieldVector vector, int rowIndex) {
    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
    if (!(vector instanceof ListVector lists)) {
      for (FieldVector field : vector.getChildrenFromFields()) {
        entries.put(field.getName(), ArrowValues.readValue(field, rowIndex));
      }
      return entries;
    }
    List<@Nullable Object> elements = new ArrayList<>();
    FieldVector child = lists.getDataVector();
    for (int index = lists.getElementStartIndex(rowIndex);
        index < lists.getElementEndIndex(rowIndex);
        index++) {
      if (lists instanceof MapVector) {
        List<FieldVector> pair = child.getChildrenFromFields();
        entries.put(
            ArrowValues.readValue(pair.get(0), index), ArrowValues.readValue(pair.get(1), index));
      } else {
        elements.add(ArrowValues.readValue(child, index));
      }
    }
    return lists instanceof MapVector ? entries : elements;
  }

  /** Throws IllegalArgumentException if the value has another shape than the vector. */
  static void writeValue(
      FieldVector vector, int rowIndex, @Nullable Object value, ArrowValues.ScalarWriter scalars) {
    if (value == null) {
      vector.setNull(rowIndex);
    } else if (vector instanceof MapVector maps && value instanceof Map<?, ?> entries) {
      StructVector pairs = (StructVector) maps.getDataVector();
      int index = maps.startNewValue(rowIndex);
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        pairs.setIndexDefined(index);
        writeValue(pairs.getChildrenFromFields().get(0), index, entry.getKey(), scalars);
        writeValue(pairs.getChildrenFromFields().get(1), index++, entry.getValue(), scalars);
      }
      maps.endValue(rowIndex, entries.size());
    } else if (vector instanceof ListVector lists && value instanceof List<?> elements) {
      int index = lists.startNewValue(rowIndex);
      for (Object element : elements) {
        writeValue(lists.getDataVector(), index++, element, scalars);
      }
      lists.endValue(rowIndex, elements.size());
    } else if (vector instanceof StructVector structs && value instanceof Map<?, ?> fields) {
      structs.setIndexDefined(rowIndex);
      if (!structs.getChildFieldNames().containsAll(fields.keySet())) {
        throw new IllegalArgumentException(
            "fields=" + fields.keySet() + " are not all among " + structs.getChildFieldNames());
      }
      for (FieldVector field : structs.getChildrenFromFields()) {
        writeValue(field, rowIndex, fields.get(field.getName()), scalars);
      }
    } else if (ArrowValues.isNested(vector) || value instanceof List || value instanceof Map) {
      throw new IllegalArgumentException(
          "field=" + vector.getName() + " needs a value of type=" + vector.getField().getType());
    } else {
      scalars.writeValue(vector, rowIndex, value);
    }
  }

  /** Arrow's own copy passes through its writers, which lack some types. */
  static void copyValue(FieldVector source, int sourceIndex, FieldVector target, int targetIndex) {
    if (source.isNull(sourceIndex)) {
      target.setNull(targetIndex);
    } else if (source instanceof ListVector lists) {
      int start = lists.getElementStartIndex(sourceIndex);
      int count = lists.getElementEndIndex(sourceIndex) - start;
      ListVector copies = (ListVector) target;
      int targetStart = copies.startNewValue(targetIndex);
      for (int index = 0; index < count; index++) {
        ArrowValues.copyValue(
            lists.getDataVector(), start + index, copies.getDataVector(), targetStart + index);
      }
      copies.endValue(targetIndex, count);
    } else {
      ((StructVector) target).setIndexDefined(targetIndex);
      List<FieldVector> fields = source.getChildrenFromFields();
      List<FieldVector> copies = target.getChildrenFromFields();
      for (int index = 0; index < fields.size(); index++) {
        ArrowValues.copyValue(fields.get(index), sourceIndex, copies.get(index), targetIndex);
      }
    }
  }

  /** Returns lists, maps, and the text of each other value, so that no number is rounded. */
  static @Nullable Object parseJson(String text) {
    try (JsonParser parser = JSON.createParser(text)) {
      Object value = readJson(parser, parser.nextToken());
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("it has more than one JSON value");
      }
      return value;
    } catch (IOException e) {
      throw new IllegalArgumentException("it is not valid JSON", e);
    }
  }

  private static @Nullable Object readJson(JsonParser parser, @Nullable JsonToken token)
      throws IOException {
    if (token == JsonToken.START_ARRAY) {
      List<@Nullable Object> elements = new ArrayList<>();
      for (JsonToken next; (next = parser.nextToken()) != JsonToken.END_ARRAY; ) {
        elements.add(readJson(parser, next));
      }
      return elements;
    }
    if (token == JsonToken.START_OBJECT) {
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      for (String name; (name = parser.nextFieldName()) != null; ) {
        fields.put(name, readJson(parser, parser.nextToken()));
      }
      return fields;
    }
    if (token == null || token == JsonToken.VALUE_NULL) {
      return null;
    }
    return token == JsonToken.VALUE_STRING ? parser.getText() : new JsonLiteral(parser.getText());
  }
}
