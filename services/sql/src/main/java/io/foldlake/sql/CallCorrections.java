package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.hasClass;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.format.ColumnType;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Replaces the calls and casts that DuckDB evaluates wrongly for some types of their arguments. */
final class CallCorrections {
  /** The first and the second of two middle values, for fewer than 10^15 values. */
  private static final String MIDDLE_FRACTIONS = "[0.5, 0.500000000000001]";

  /** The significant digits of a double. */
  private static final int MAX_SCALED_DIGITS = 15;

  private static final Pattern CALENDAR_PART =
      Pattern.compile(
          "(?i)d|days?|dayofmonth|w|weeks?|mons?|months?|quarters?|y|yrs?|years?|decades?|centur(y|ies)");

  private static final Pattern HOUR_PART = Pattern.compile("(?i)h|hrs?|hours?");

  private static final String HOUR_START = ZonedHours.FUNCTION_NAME + "($1, $2)";

  private final TypedTree tree;
  private final SyntaxTrees trees;

  CallCorrections(TypedTree tree) {
    this.tree = tree;
    trees = tree.getTrees();
  }

  /** Corrects one node, after its children. */
  void correctNode(JsonNode node) {
    if (hasClass(node, "CAST")) {
      correctCast(node);
    } else if (SyntaxTrees.hasType(node, "ARRAY_EXTRACT")) {
      correctJsonSubscript(node);
    } else if (SyntaxTrees.hasType(node, "ARRAY_SLICE")) {
      node.path("children").valueStream().skip(1).forEach(this::castSliceBound);
    }
    List<JsonNode> arguments = SyntaxTrees.listArguments(node);
    if (arguments.isEmpty() || SyntaxTrees.isQualifiedCall(node)) {
      return;
    }
    switch (SyntaxTrees.getFunctionName(node)) {
      case "median" -> correctMedian(node, arguments.getFirst());
      case "mad", "list_mad", "list_median" -> castDecimalsToDouble(arguments.getFirst());
      case "quantile_cont" -> correctQuantile(node, arguments);
      case "approx_quantile" -> limitApproximation(node, arguments);
      case "date_diff", "datediff" -> correctDateDifference(node, arguments);
      case "date_trunc", "datetrunc" -> correctTruncation(node, arguments);
      case "floor", "ceil", "ceiling", "trunc" -> scaleQuotient(arguments.getFirst());
      case "fill" -> widenInterpolation(node, arguments.getFirst());
      case "histogram", "histogram_exact" -> checkBins(arguments);
      case "strptime", "try_strptime" -> separateFormats(node, arguments);
      case "range", "generate_series" -> checkSeriesStep(arguments);
      default -> {}
    }
  }

  /** DuckDB interpolates decimals as doubles, and truncates the result to their scale. */
  private void correctMedian(JsonNode call, JsonNode argument) {
    Operand operand = tree.getOperand(argument);
    if (!CommonTypes.isDecimal(operand.getTypeName())) {
      return;
    }
    ColumnType type = SqlTypes.parseTypeName(operand.getTypeName());
    if (type.scale() == CommonTypes.MAX_PRECISION) {
      operand.castOperand("DOUBLE");
      return;
    }
    JsonNode middleValues =
        SyntaxTrees.createCall(
            call, "quantile_disc", List.of(argument, trees.createExpression(MIDDLE_FRACTIONS)));
    if (middleValues.has("order_bys")) {
      middleValues.withObjectProperty("order_bys").putArray("orders");
    }
    String resultType =
        CommonTypes.formatDecimalType(
            Math.min(CommonTypes.MAX_PRECISION, type.precision() + 1), type.scale() + 1);
    SyntaxTrees.replaceExpression(
        call,
        trees.createExpression("CAST(list_sum($1) * 0.5 AS " + resultType + ")", middleValues));
  }

  /** As in PostgreSQL, a continuous percentile of decimals is a double. */
  private void correctQuantile(JsonNode call, List<JsonNode> arguments) {
    // With WITHIN GROUP, the fraction is the only argument.
    if (arguments.size() > 1) {
      castDecimalsToDouble(arguments.getFirst());
    }
    call.at("/order_bys/orders").forEach(order -> castDecimalsToDouble(order.path("expression")));
  }

  private void castDecimalsToDouble(JsonNode expression) {
    Operand operand = tree.getOperand(expression);
    String elementType = operand.getTypeName().replaceFirst("\\[\\d*]$", "");
    if (CommonTypes.isDecimal(elementType)) {
      operand.castOperand(elementType.equals(operand.getTypeName()) ? "DOUBLE" : "DOUBLE[]");
    }
  }

  /** DuckDB's t-digest takes a number near 0 for the maximum of negative values. */
  private void limitApproximation(JsonNode call, List<JsonNode> arguments) {
    JsonNode fraction = arguments.getLast();
    // The maximum affects only the upper half of the last of at least two centroids.
    if (fraction.at("/literal/text").asText().matches("0?\\.([0-6]\\d*|7|75)")) {
      return;
    }
    String fractionType = tree.getOperand(fraction).getTypeName();
    String valueType = tree.getOperand(arguments.getFirst()).getTypeName();
    if (!fractionType.isEmpty()
        && !valueType.isEmpty()
        && !CommonTypes.hasUnorderedParts(valueType)) {
      SyntaxTrees.replaceExpression(
          call,
          trees.createExpression(
              fractionType.endsWith("]")
                  ? "list_transform($1, lambda __value: least(__value, cast_to_type($2, __value)))"
                  : "least($1, cast_to_type($2, $1))",
              call,
              SyntaxTrees.createCall(call, "max", List.of(arguments.getFirst()))));
    }
  }

  /** Throws INVALID_ARGUMENT for a call on a date part that a {@link BoundPlan} still has. */
  static void checkZonedCall(JsonNode node) {
    String name = BoundPlan.getFunctionName(node).replace("_", "");
    if (!name.equals("datetrunc") && !name.equals("datediff")) {
      return;
    }
    String part = node.at("/children/0/value/value").asText();
    if (CommonTypes.isZoned(BoundPlan.getType(node.at("/children/1")).path("id").asText())
        && !Execution.getCurrentExecution().isUtc()
        && (HOUR_PART.matcher(part).matches()
            || (name.equals("datediff") && CALENDAR_PART.matcher(part).matches()))) {
      throw DefectGuard.createError(
          "date_diff, or date_trunc to hours, of a TIMESTAMPTZ outside UTC in this statement",
          "cast to DATE, or use time_bucket");
    }
  }

  /** Returns whether a call on a date part can depend on a change of the zone's offset. */
  private boolean hasZonedPart(List<JsonNode> arguments, Pattern partPattern) {
    String part = Objects.requireNonNullElse(tree.findUntypedText(arguments.getFirst()), "");
    return partPattern.matcher(part).matches()
        && !Execution.getCurrentExecution().isUtc()
        && hasZonedOperand(arguments.subList(1, arguments.size()));
  }

  private boolean hasZonedOperand(List<JsonNode> expressions) {
    // A probe must ask for each type.
    List<Operand> operands = expressions.stream().map(tree::getOperand).toList();
    return operands.stream().map(Operand::getTypeName).anyMatch(CommonTypes::isZoned);
  }

  private void correctTruncation(JsonNode call, List<JsonNode> arguments) {
    if (arguments.size() == 2 && hasZonedPart(arguments, HOUR_PART)) {
      SyntaxTrees.replaceExpression(
          call, trees.createExpression(HOUR_START, arguments.getLast(), arguments.getFirst()));
    }
  }

  /** DuckDB also counts a boundary too few from a day that starts at 01:00. */
  private void correctDateDifference(JsonNode call, List<JsonNode> arguments) {
    boolean isHours = hasZonedPart(arguments, HOUR_PART);
    if (arguments.size() != 3 || !(isHours || hasZonedPart(arguments, CALENDAR_PART))) {
      return;
    }
    for (JsonNode operand : arguments.subList(1, 3)) {
      if (tree.findUntypedText(operand) != null) {
        wrapExpression(operand, "CAST($1 AS TIMESTAMPTZ)");
      }
      SyntaxTrees.replaceExpression(
          operand,
          trees.createExpression(
              isHours ? HOUR_START : "CAST($1 AS DATE)", operand, arguments.getFirst()));
    }
    if (isHours) {
      SyntaxTrees.replaceExpression(
          call,
          trees.createExpression(
              "date_diff('minute', $2, $3) // 60", arguments.toArray(JsonNode[]::new)));
    }
  }

  private void wrapExpression(JsonNode expression, String template) {
    SyntaxTrees.replaceExpression(expression, trees.createExpression(template, expression));
  }

  /** As doubles, 0.3 / 0.1 is below 3. A quotient of whole numbers is rounded only once. */
  private void scaleQuotient(JsonNode quotient) {
    if (!SyntaxTrees.getFunctionName(quotient).equals("/")) {
      return;
    }
    List<Operand> operands =
        SyntaxTrees.listArguments(quotient).stream().map(tree::getOperand).toList();
    List<String> typeNames = operands.stream().map(Operand::getTypeName).toList();
    int scale = typeNames.stream().mapToInt(CommonTypes::getScale).max().orElse(0);
    if (typeNames.stream().allMatch(CommonTypes::isExactNumber)
        && scale > 0
        && scale <= MAX_SCALED_DIGITS) {
      // The product of the double is within a rounding error of the whole number.
      operands.forEach(
          operand -> operand.wrapOperand("round(CAST($1 AS DOUBLE) * 1e%d)".formatted(scale)));
    }
  }

  /** DuckDB extrapolates in the type of the values, in which a difference can overflow. */
  private void widenInterpolation(JsonNode call, JsonNode argument) {
    Operand operand = tree.getOperand(argument);
    if (operand.getTypeName().matches("U?(TINYINT|SMALLINT|INTEGER)")) {
      operand.castOperand("BIGINT");
      wrapExpression(call, "TRY_CAST($1 AS " + operand.getTypeName() + ")");
    }
  }

  private void checkBins(List<JsonNode> arguments) {
    if (arguments.size() == 2) {
      Operand bins = tree.getOperand(arguments.getLast());
      if (bins.getTypeName().matches("(DOUBLE|FLOAT)\\[]")) {
        bins.wrapOperand(
            "CASE WHEN isnan(list_max($1)) THEN error('%s') ELSE $1 END"
                .formatted(DefectGuard.formatRefusal("a NaN bin", "count NaN with isnan")));
      }
    }
  }

  /** With a list of zoned formats, DuckDB accepts a day that its month lacks. */
  private void separateFormats(JsonNode call, List<JsonNode> arguments) {
    List<JsonNode> formats = SyntaxTrees.listArguments(arguments.getLast());
    if (arguments.size() != 2
        || !SyntaxTrees.getFunctionName(arguments.getLast()).equals("list_value")
        || formats.stream()
            .noneMatch(format ->
                Objects.requireNonNullElse(tree.findUntypedText(format), "")
                    .matches("(?s).*%[zZ].*"))) {
      return;
    }
    JsonNode attempts = trees.createExpression("coalesce(a, b)");
    ArrayNode children = ((ObjectNode) attempts).putArray("children");
    for (JsonNode format : formats) {
      String name =
          children.size() == formats.size() - 1
              ? SyntaxTrees.getFunctionName(call)
              : "try_strptime";
      children.add(SyntaxTrees.createCall(call, name, List.of(arguments.getFirst(), format)));
    }
    SyntaxTrees.replaceExpression(call, formats.size() == 1 ? children.path(0) : attempts);
  }

  /** A position is rounded, as in PostgreSQL, so its cast must not count as an implicit one. */
  private void castSliceBound(JsonNode bound) {
    // An omitted bound is an empty list.
    if (!SyntaxTrees.getFunctionName(bound).equals("list_value")) {
      Operand operand = tree.getOperand(bound);
      if (operand.getTypeName().matches("DOUBLE|FLOAT|DECIMAL.*")) {
        operand.castOperand("BIGINT");
      }
    }
  }

  /** DuckDB takes digits for an array index only. In a JSON pointer they are also a key. */
  private void correctJsonSubscript(JsonNode subscript) {
    JsonNode document = subscript.at("/children/0");
    JsonNode key = subscript.at("/children/1");
    String text = Objects.requireNonNullElse(tree.findUntypedText(key), "");
    if (text.matches("0|[1-9]\\d*") && tree.getOperand(document).getTypeName().equals("JSON")) {
      SyntaxTrees.replaceExpression(
          subscript, trees.createExpression("json_extract($1, '/' || $2)", document, key));
    }
  }

  private void checkSeriesStep(List<JsonNode> arguments) {
    if (arguments.size() == 3 && hasZonedOperand(arguments.subList(0, 2))) {
      wrapExpression(arguments.getLast(), ZonedSeriesGuard.FUNCTION_NAME + "($1)");
    }
  }

  private void correctCast(JsonNode cast) {
    JsonNode target = cast.path("type_expr");
    boolean isDecimal = target.path("type_name").asText().matches("(?i)dec|decimal|numeric");
    boolean isTry = cast.path("try_cast").asBoolean();
    if (!isDecimal && !isTry) {
      return;
    }
    Operand source = tree.getOperand(cast.path("child"));
    String text = source.findUntypedText();
    if (isDecimal && source.getTypeName().equals("DOUBLE")) {
      // The cast itself rounds the binary value. DECIMAL alone has a scale of 3.
      JsonNode modifiers = target.path("children");
      int scale =
          modifiers.isEmpty() ? 3 : Math.max(0, SyntaxTrees.findSmallInteger(modifiers.path(1)));
      SyntaxTrees.replaceExpression(
          cast.path("child"),
          trees.createExpression("round($1, $2)", cast.path("child"), trees.createInteger(scale)));
    } else if (text != null || source.getTypeName().equals("VARCHAR")) {
      if (isDecimal && (text == null || DecimalText.hasExponent(text))) {
        source.wrapOperand(DecimalText.FUNCTION_NAME + "($1)");
      }
    } else if (isTry
        && !source.isConstant()
        && !source.getTypeName().matches("|JSON|DOUBLE|FLOAT")) {
      // The optimizer would move the cast to the other side of a comparison, and lose its nulls.
      wrapExpression(cast, "[$1][1]");
    }
  }
}
