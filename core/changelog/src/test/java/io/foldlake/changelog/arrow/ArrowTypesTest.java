package io.foldlake.changelog.arrow;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.TypeName;
import io.foldlake.format.ColumnType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrowTypesTest {
  private static String formatStruct(String fieldName) {
    ColumnType number = ColumnType.of(ColumnType.Kind.INT64);
    return ArrowTypes.formatType(
        ColumnType.createStruct(
            List.of(new ColumnType.Child(fieldName, number), new ColumnType.Child("b", number))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "amount, net",
        "x:y",
        " a",
        "a\t",
        "<",
        "a)",
        "\"a\"",
        "timestamp[s]",
        "a b",
        "a\nb"
      })
  void printsAFieldNameThatParsesBack(String fieldName) {
    assertThat(TypeName.parseType(formatStruct(fieldName)).fields())
        .extracting(TypeName.Field::name)
        .containsExactly(fieldName, "b");
  }

  @Test
  void quotesNoUnambiguousFieldName() {
    assertThat(formatStruct("net amount")).isEqualTo("struct<net amount: int64, b: int64>");
  }
}
