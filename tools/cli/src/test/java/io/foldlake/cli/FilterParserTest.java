package io.foldlake.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.Filter;
import java.util.List;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;

class FilterParserTest {
  private static Filter parseFilter(String text) {
    try (var allocator = new RootAllocator()) {
      return FilterParser.parseFilter(
          text, new Schema(List.of(Field.nullable("city", ArrowType.Utf8.INSTANCE))), allocator);
    }
  }

  @Test
  void keepsCommasInsideQuotes() {
    assertThat(parseFilter("city in 'Paris, TX' , L'Aquila,,' Rome'"))
        .isEqualTo(new Filter("city", "in", List.of("Paris, TX", "L'Aquila", "", " Rome")));
  }

  @Test
  void refusesUnknownOperators() {
    for (String operator : List.of("==", "<>", "=>", "!==")) {
      assertThatThrownBy(() -> parseFilter("city " + operator + " Rome"))
          .hasMessageContaining("an operator is");
    }
    assertThat(parseFilter("city = <none>")).isEqualTo(new Filter("city", "=", "<none>"));
  }
}
