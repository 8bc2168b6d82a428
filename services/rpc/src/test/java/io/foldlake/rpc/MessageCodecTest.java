package io.foldlake.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonSubTypes({@JsonSubTypes.Type(Start.class), @JsonSubTypes.Type(Stop.class)})
  sealed interface Action {}

  record Start(String name) implements Action {}

  record Stop() implements Action {}

  record Request(
      @JsonProperty("term_id") long term,
      long count,
      @JsonProperty("alive") boolean isAlive,
      @Nullable Start start,
      Map<Integer, List<Action>> actions) {}

  record Tree(int depth, List<Branch> branches) {}

  record Branch(String name, Tree tree) {}

  private static void assertEncoding(Object value, String expectedJson) throws IOException {
    byte[] message = NodeVersionTest.encodeMessage("", value);
    assertThat(new CBORMapper().readTree(message, 8, message.length - 8))
        .hasToString(expectedJson.replace('\'', '"'));
    assertThat(MessageCodec.decodeMessage(message, value.getClass())).isEqualTo(value);
  }

  @Test
  void encodesComponentsInDeclarationOrder() throws IOException {
    assertEncoding(
        new Request(7, 8, true, null, Map.of(1, List.of(new Start("a"), new Stop()))),
        "[7,8,true,null,{'1':[{'Start':['a']},{'Stop':{}}]}]");
  }

  @Test
  void encodesRecursiveRecords() throws IOException {
    var inner = new Tree(1, List.of(new Branch("b", new Tree(0, List.of()))));
    assertEncoding(new Tree(2, List.of(new Branch("a", inner))), "[2,[['a',[1,[['b',[0,[]]]]]]]]");
  }

  @Test
  void keepsTheMapsThatEveryReleaseReads() throws IOException {
    assertEncoding(new Empty(), "{}");
    assertEncoding(new Failure(null, "text"), "{'code':null,'detail':'text'}");
    assertEncoding(new NodeVersion("0.1.0", 4), "{'release':'0.1.0','protocolVersion':4}");
  }
}
