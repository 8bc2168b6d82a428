package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Checks a statement's {@link BoundPlan} before it runs, and selects its join algorithms and
 * macros. A statement whose plan cannot be read is refused.
 */
final class PlanGuard {
  private static final Pattern UNNEST_TOKEN = Pattern.compile("(?i)\"?un(?:nest|list)\"?\\s*");

  private final CorrectionMacros macros = new CorrectionMacros();
  private final ZonedSeriesGuard series = new ZonedSeriesGuard();
  private final boolean hasUnnest;
  private boolean hasStructUnnest;
  private boolean hasRoundingCast;
  private boolean allowsRangeJoins = true;

  private PlanGuard(List<String> tokens) {
    hasUnnest = tokens.stream().anyMatch(UNNEST_TOKEN.asMatchPredicate());
    macros.recordTokens(tokens);
  }

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED. */
  static void admitPlan(Session session, String statement, List<QueryParameter> parameters) {
    List<String> probe =
        PlanProbes.createProbe(session, StatementGuard.removeExplain(statement), parameters);
    var guard = new PlanGuard(probe);
    try {
      BoundPlan.visitObjects(session, String.join("", probe), guard::inspectNode);
    } catch (FoldlakeException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        // If the statement itself is invalid, this throws an error that quotes the user's text.
        session.executeQuery(statement, parameters).close();
      }
      throw e;
    }
    if (guard.hasStructUnnest) {
      UnnestDefects.checkSortKeys(StatementGuard.parseQueries(session, String.join("", probe)));
    }
    if (guard.hasRoundingCast) {
      // A plan does not tell which casts are explicit.
      BoundPlan.visitObjects(
          session,
          PlanProbes.hideExplicitCasts(probe),
          node -> {
            ImplicitCasts.refuseStringCast(node);
            ImplicitCasts.refuseDecimalRounding(node);
            ImplicitCasts.refuseMixedSetOperation(node);
          });
    }
    if (!guard.allowsRangeJoins) {
      OptimizerSettings.disableRangeJoins(session);
    }
    guard.macros.createMacros(session);
    guard.series.createMacros(session);
  }

  private void inspectNode(JsonNode node) {
    ImplicitCasts.refuseRoundedConstants(node);
    DefectGuard.checkZonedCast(node);
    DefectGuard.checkCollatedCall(node);
    DefectGuard.checkIntervalCall(node);
    series.recordCall(node);
    macros.recordCall(node);
    if (hasUnnest) {
      UnnestDefects.checkOperator(node);
      hasStructUnnest |= UnnestDefects.isExpandedField(node);
    }
    hasRoundingCast |=
        ImplicitCasts.isStringCast(node)
            || ImplicitCasts.isDecimalRounding(node)
            || ImplicitCasts.isMixedSetOperation(node);
    allowsRangeJoins &= OptimizerSettings.allowsRangeJoin(node);
  }
}
