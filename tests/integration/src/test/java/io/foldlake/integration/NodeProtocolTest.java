package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.NodeVersion;
import io.foldlake.rpc.PositionalRecords;
import io.foldlake.rpc.RpcMethod;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the messages with those that releases have recorded. A version without a record is
 * unreleased, and can change. {@code -DrecordProtocol=true} records the current one.
 */
class NodeProtocolTest {
  private static final Path RECORD_DIRECTORY = Path.of("src/test/resources/node-protocol");

  record Reply(long count) {}

  enum Mode {
    FAST
  }

  record Request(List<Reply> replies, Mode mode) {}

  @Test
  void describesNestedFieldsAndEnumConstants() {
    assertThat(describeMethods(List.of(new RpcMethod<>("call", Request.class, Empty.class))))
        .containsExactly(
            "call request.mode: enum",
            "call request.mode=FAST",
            "call request.replies: List",
            "call request.replies<0>.count: long",
            "call request.replies<0>: record",
            "call request.replies<0>=[count]",
            "call request: record",
            "call request=[replies, mode]",
            "call response: record");
  }

  @Test
  void changesReleasedMessagesOnlyInALaterVersion() throws IOException, IllegalAccessException {
    Set<String> lines = describeMethods(findMethods());
    if (Boolean.getBoolean("recordProtocol")) {
      Files.write(
          RECORD_DIRECTORY.resolve("version-" + NodeVersion.PROTOCOL_VERSION + ".txt"),
          lines,
          StandardOpenOption.CREATE_NEW);
    }
    var release = readReleasedMessages().lastEntry();
    assertThat(NodeVersion.PROTOCOL_VERSION).isBetween(release.getKey(), release.getKey() + 1);
    if (NodeVersion.PROTOCOL_VERSION == release.getKey()) {
      assertThat(lines)
          .as("the messages of a released version; increase NodeVersion.PROTOCOL_VERSION")
          .containsExactlyInAnyOrderElementsOf(release.getValue());
    }
  }

  /** A node names the version of any other release when it refuses to run with it. */
  @Test
  void keepsTheVersionMessagesOfEveryRelease() throws IOException, IllegalAccessException {
    List<String> lines = selectVersionMessages(describeMethods(findMethods()));
    assertThat(lines)
        .contains("coordinator.getVersions response.versionsByNodeId<1>.protocolVersion: int");
    assertThat(readReleasedMessages().values())
        .isNotEmpty()
        .allSatisfy(released -> assertThat(lines).isEqualTo(selectVersionMessages(released)));
  }

  private static List<String> selectVersionMessages(Collection<String> lines) {
    return lines.stream()
        .filter(line -> line.startsWith(NodeVersion.GET_VERSIONS_METHOD_NAME + " "))
        .toList();
  }

  private static NavigableMap<Integer, List<String>> readReleasedMessages() throws IOException {
    NavigableMap<Integer, List<String>> linesByVersion = new TreeMap<>();
    try (Stream<Path> files = Files.list(RECORD_DIRECTORY)) {
      for (Path file : files.toList()) {
        linesByVersion.put(
            Integer.parseInt(file.getFileName().toString().replaceAll("\\D", "")),
            Files.readAllLines(file));
      }
    }
    return linesByVersion;
  }

  private static List<RpcMethod<?, ?>> findMethods() throws IllegalAccessException {
    List<Field> fields =
        new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.foldlake")
                .stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getRawType().isEquivalentTo(RpcMethod.class))
                .map(field -> field.reflect())
                .filter(field -> Modifier.isStatic(field.getModifiers()))
                .toList();
    List<RpcMethod<?, ?>> methods = new ArrayList<>();
    for (Field field : fields) {
      field.setAccessible(true);
      methods.add((RpcMethod<?, ?>) field.get(null));
    }
    return methods;
  }

  /**
   * Returns a line for each value, by its path from a method. Java's class names are not encoded.
   */
  private static Set<String> describeMethods(List<RpcMethod<?, ?>> methods) {
    Set<String> lines = new TreeSet<>();
    for (RpcMethod<?, ?> method : methods) {
      describeType(method.name() + " request", method.requestType(), List.of(), lines);
      describeType(method.name() + " response", method.responseType(), List.of(), lines);
    }
    return lines;
  }

  private static void describeType(
      String path, Type type, List<Type> ancestors, Set<String> lines) {
    if (ancestors.contains(type)) {
      lines.add(path + ": recursive");
      return;
    }
    List<Type> parents = Stream.concat(ancestors.stream(), Stream.of(type)).toList();
    if (type instanceof ParameterizedType generic) {
      describeType(path, generic.getRawType(), List.of(), lines);
      Type[] arguments = generic.getActualTypeArguments();
      for (int index = 0; index < arguments.length; index++) {
        describeType(path + "<" + index + ">", arguments[index], parents, lines);
      }
    } else if (type instanceof Class<?> raw) {
      lines.add(
          path + ": " + (raw.isRecord() ? "record" : raw.isEnum() ? "enum" : raw.getSimpleName()));
      if (PositionalRecords.isPositional(raw)) {
        lines.add(
            path
                + "="
                + Stream.of(raw.getRecordComponents()).map(RecordComponent::getName).toList());
      }
      if (raw.isRecord()) {
        for (RecordComponent field : raw.getRecordComponents()) {
          describeType(path + "." + field.getName(), field.getGenericType(), parents, lines);
        }
      } else if (raw.isEnum()) {
        Stream.of(raw.getEnumConstants())
            .forEach(constant -> lines.add(path + "=" + ((Enum<?>) constant).name()));
      } else if (raw.isAnnotationPresent(JsonSubTypes.class)) {
        for (JsonSubTypes.Type subtype : raw.getAnnotation(JsonSubTypes.class).value()) {
          describeType(
              path + "/" + subtype.value().getSimpleName(), subtype.value(), parents, lines);
        }
      }
    }
  }
}
