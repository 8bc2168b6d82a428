package io.foldlake.transfer.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FloatTextTest {
  @Test
  void agreesWithPrintingTheValueForNumbersNearRandomDoubles() {
    Random random = new Random(1);
    for (int count = 0; count < 100_000; count++) {
      double source = Math.scalb(count % 8 == 0 ? 1 : random.nextDouble(), random.nextInt(-8, 60));
      BigDecimal shortest = BigDecimal.valueOf(random.nextBoolean() ? source : -source);
      BigDecimal step = shortest.ulp().movePointLeft(random.nextInt(2));
      BigDecimal number = shortest.add(step.multiply(BigDecimal.valueOf(random.nextInt(-2, 3))));
      String text = number.toPlainString();
      double value = Double.parseDouble(text);

      assertThat(FloatText.isShortestText(text))
          .as(text)
          .isEqualTo(BigDecimal.valueOf(value).compareTo(number) == 0);
      assertThat(FloatText.isDoubleText(shortest.toPlainString(), shortest.doubleValue()))
          .as(text)
          .isTrue();
    }
  }
}
