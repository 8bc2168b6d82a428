package io.foldlake.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.store.ObjectName;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ObjectNameTest {
  private static final String PART = "[\\w-]([\\w.-]{0,98}[\\w-])?";
  private static final Pattern GRAMMAR = Pattern.compile(PART + "/(0|[1-9][0-9]{0,9})/" + PART);

  @Test
  void acceptsExactlyTheGrammarOfTheStoredFormat() {
    List<String> parts =
        List.of(
            "",
            "0",
            "00",
            "01",
            "19",
            "-1",
            "+1",
            "2147483647",
            "2147483648",
            "4294967297",
            "9".repeat(25),
            ".",
            "..",
            ".a",
            "a.",
            "a..b",
            "azAZ_-",
            "/",
            "a/b",
            "1/2",
            "a b",
            "a\n",
            ":",
            "@",
            "[",
            "`",
            "{",
            "é",
            "٣",
            "a".repeat(100),
            "a".repeat(101));
    for (String namespace : parts) {
      assertThat(ObjectName.isValidName(namespace)).as(namespace).isFalse();
      for (String key : parts) {
        for (String suffix : parts) {
          String name = namespace + "/" + key + "/" + suffix;
          boolean isValid =
              GRAMMAR.matcher(name).matches() && Long.parseLong(key) <= Integer.MAX_VALUE;
          assertThat(ObjectName.isValidName(name)).as(name).isEqualTo(isValid);
          if (isValid) {
            assertThat(ObjectName.parseName(name))
                .isEqualTo(new ObjectName(namespace, Integer.parseInt(key), suffix));
          }
        }
      }
    }
  }
}
