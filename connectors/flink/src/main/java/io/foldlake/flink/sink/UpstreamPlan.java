package io.foldlake.flink.sink;

/** The operators whose changes reach a sink. */
record UpstreamPlan(PlanNode input) {
  /** Returns whether Flink reduces several rows of a key to one, as for {@code ON CONFLICT}. */
  boolean hasMaterializer() {
    return input.containsNode(node -> node.hasKind("SinkMaterializer"));
  }

  /** Returns whether Flink keeps an upsert stream in state, and drops deletes of unknown keys. */
  boolean hasNormalizer() {
    return input.containsNode(node -> node.hasKind("ChangelogNormalize"));
  }

  /** Returns whether a normalizer can be there only because the sink requests before-images. */
  boolean hasAvoidableNormalizer() {
    if (input.hasKind("ChangelogNormalize")) {
      return !input.getDescription().contains("condition=[");
    }
    return !input.computesUpdates()
        && !input.hasKind("SinkMaterializer")
        && (!input.isCalc() || input.isProjection())
        && input.getInputs().stream()
            .map(UpstreamPlan::new)
            .anyMatch(UpstreamPlan::hasAvoidableNormalizer);
  }

  /** Returns whether the rows of a key can come from several inputs, without a materializer. */
  boolean endsWithUnion() {
    return input.hasKind("Union")
        || ((input.isForwarding() || input.isCalc() || input.hasKind("ConstraintEnforcer"))
            && new UpstreamPlan(input.getInputs().get(0)).endsWithUnion());
  }

  /** Returns whether the plan has an aggregate without {@code GROUP BY} and without a window. */
  boolean hasGlobalAggregate() {
    return input.containsNode(node ->
        node.isGroupAggregate()
            && !node.getDescription().startsWith(node.getKind() + "(groupBy=["));
  }

  /** Returns whether an event-time window ignores the late changes of a Foldlake table. */
  boolean hasEventTimeWindow() {
    return input.containsNode(node ->
        node.getKind().contains("Window")
            && node.containsNode(PlanNode::isFoldlakeScan)
            && node.hasFieldValue("isEventTime", "true"));
  }

  /** Returns whether a stateful operator gets a watermark that cannot wait for a Foldlake scan. */
  boolean hasWatermarkAfterScan() {
    return input.containsNode(node ->
        !OperatorIdentity.isStateless(node)
            && !node.hasKind("SinkMaterializer", "ChangelogNormalize", "Join", "LookupJoin")
            && !node.isGroupAggregate()
            && node.containsNode(assigner ->
                assigner.isWatermarkAssigner() && assigner.containsNode(PlanNode::isFoldlakeScan)));
  }

  /** Returns true if the operators alone show that the result is updating. */
  boolean hasKnownUpdates() {
    if (input.isFoldlakeScan()
        || input.isGroupAggregate()
        || input.hasKind("ChangelogNormalize", "DropUpdateBefore")) {
      return true;
    }
    boolean forwardsUpdates =
        input.isForwarding()
            || input.isCalc()
            || input.hasKind(
                "ConstraintEnforcer", "SinkMaterializer", "Union", "Join", "LookupJoin");
    return forwardsUpdates
        && input.getInputs().stream()
            .map(UpstreamPlan::new)
            .anyMatch(UpstreamPlan::hasKnownUpdates);
  }

  /** Returns whether the plan computes updates, or reads a stream that has before-images. */
  boolean hasDerivedUpdates() {
    return input.containsNode(node ->
        node.computesUpdates()
            || node.hasKind("SinkMaterializer", "Join", "MultiJoin", "DropUpdateBefore"));
  }
}
