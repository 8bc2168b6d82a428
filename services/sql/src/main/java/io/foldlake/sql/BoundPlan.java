package io.foldlake.sql;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads the typed, unoptimized plan that DuckDB's {@code json_serialize_plan} returns. */
final class BoundPlan {
  /** DuckDB's memory limit bounds the text. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
          .build();

  private static final String DIGEST_FIELD = "digest";
  private static final long DIGEST_FACTOR = 0x9E3779B97F4A7C15L;

  /** DuckDB writes a NaN constant in a spelling of its own. */
  private static final String NAN_FIELD = "\"value\":NAN";

  private BoundPlan() {}

  /**
   * Visits each object of the plan of {@code query}, which has no parameters, after its children.
   * To bound the heap, a visited expression loses its field {@code children} unless it is a cast.
   * Throws INVALID_ARGUMENT or LIMIT_EXCEEDED unless the whole plan was visited.
   */
  static void visitObjects(Session session, String query, Consumer<JsonNode> visitor) {
    String text =
        session.callWithExtraMemory(() ->
            session
                .readTextRows(
                    "SELECT json_serialize_plan(?::VARCHAR, skip_null := true, skip_empty := true, skip_default := true)",
                    List.of(new QueryParameter("VARCHAR", query)))
                .getFirst()
                .getFirst());
    Execution.getCurrentExecution().checkNotFailed();
    try (JsonParser parser = JSON.createParser(text.replace(NAN_FIELD, "\"value\":NaN"))) {
      JsonNode root = parseObjects(parser, visitor);
      StatementGuard.checkAllocationError(root);
      if (!root.has("plans")) {
        throw createPlanError(
            root.path("error_message")
                .asText("a constant has no JSON form; cast it from a string"));
      }
    } catch (IOException e) {
      throw createPlanError(e.toString());
    }
  }

  private static FoldlakeException createPlanError(String cause) {
    return FoldlakeException.invalidArgument("the statement's plan cannot be checked: %s", cause);
  }

  /** Returns the root, in which each scalar is text. */
  private static JsonNode parseObjects(JsonParser parser, Consumer<JsonNode> visitor)
      throws IOException {
    ArrayNode roots = JsonNodeFactory.instance.arrayNode();
    Deque<JsonNode> ancestors = new ArrayDeque<>(List.of(roots));
    for (JsonToken token; (token = parser.nextValue()) != null; ) {
      if (token.isStructEnd()) {
        if (ancestors.pop() instanceof ObjectNode object) {
          visitor.accept(object);
          if (object.has("expression_class")) {
            object.put(DIGEST_FIELD, computeDigest(object));
          }
          if (object.has("expression_class") && !isCast(object)) {
            object.remove("children");
          }
        }
        continue;
      }
      JsonNode node =
          switch (token) {
            case START_OBJECT -> roots.objectNode();
            case START_ARRAY -> roots.arrayNode();
            default -> roots.textNode(parser.getText());
          };
      if (ancestors.element() instanceof ObjectNode parent) {
        parent.set(parser.currentName(), node);
      } else {
        ((ArrayNode) ancestors.element()).add(node);
      }
      if (token.isStructStart()) {
        ancestors.push(node);
      }
    }
    return roots.path(0);
  }

  private static long computeDigest(JsonNode node) {
    if (node.has(DIGEST_FIELD)) {
      return getDigest(node);
    }
    long digest = node.asText().hashCode();
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      if (!field.getKey().equals("alias") && !field.getKey().startsWith("query_location")) {
        digest = Long.rotateLeft(digest * DIGEST_FACTOR, 29) + computeDigest(field.getValue());
      }
    }
    for (int index = 0; node.isArray() && index < node.size(); index++) {
      digest = Long.rotateLeft(digest * DIGEST_FACTOR, 29) + computeDigest(node.get(index));
    }
    return digest;
  }

  /** Returns a hash of a visited expression, with its children but without names and locations. */
  static long getDigest(JsonNode expression) {
    return expression.path(DIGEST_FIELD).asLong();
  }

  static boolean isCast(JsonNode expression) {
    return SyntaxTrees.hasType(expression, "OPERATOR_CAST");
  }

  static boolean isConstant(JsonNode expression) {
    return SyntaxTrees.hasType(expression, "VALUE_CONSTANT");
  }

  static JsonNode getType(JsonNode expression) {
    return isConstant(expression) ? expression.at("/value/type") : expression.path("return_type");
  }

  /** Returns the empty string for a node that is no function call. */
  static String getFunctionName(JsonNode node) {
    JsonNode path = node.path("qname").path("path");
    return path.path(path.size() - 1).asText();
  }
}
