package io.foldlake.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.Field;
import org.junit.jupiter.api.Test;

class ArrowValuesTest {
  private static Object storeValue(MinorType type, Object value) {
    try (var allocator = new RootAllocator();
        var vector = Field.nullable("value", type.getType()).createVector(allocator)) {
      ArrowValues.writeValue(vector, 0, value);
      return ArrowValues.readValue(vector, 0);
    }
  }

  @Test
  void refusesValuesThatItWouldChange() {
    Map.<MinorType, List<Object>>of(
            MinorType.FLOAT4, List.of(1e300, 1e-300, 0.123456789, (1 << 24) + 1, "16777217"),
            MinorType.FLOAT8, List.of((1L << 53) + 1, new BigDecimal("1e-999999999"), "1e999"),
            MinorType.VARBINARY, List.of(1234),
            MinorType.VARCHAR, List.of("\ud800", List.of("a"), new int[0]))
        .forEach((type, values) ->
            values.forEach(value ->
                assertThatThrownBy(() -> storeValue(type, value), "value=%s", value)
                    .hasMessageStartingWith("INVALID_ARGUMENT")));
  }

  @Test
  void storesNumbersThatPrintTheSame() {
    assertThat(storeValue(MinorType.FLOAT4, 0.1)).isEqualTo(0.1f);
    assertThat(storeValue(MinorType.FLOAT4, (double) 0.1f)).isEqualTo(0.1f);
    assertThat(storeValue(MinorType.FLOAT4, 1 << 24)).isEqualTo(0x1p24f);
    assertThat(storeValue(MinorType.FLOAT4, Double.NaN)).isEqualTo(Float.NaN);
    assertThat(storeValue(MinorType.FLOAT8, new BigDecimal("12.30"))).isEqualTo(12.3);
    assertThat(storeValue(MinorType.FLOAT8, "-Infinity")).isEqualTo(Double.NEGATIVE_INFINITY);
    assertThat(storeValue(MinorType.FLOAT8, "-0.0")).isEqualTo(-0.0);
  }
}
