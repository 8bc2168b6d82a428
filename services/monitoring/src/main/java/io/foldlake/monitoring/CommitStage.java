package io.foldlake.monitoring;

import io.foldlake.rpc.RpcMethod;
import io.foldlake.runtime.WorkClass;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A step of a commit in which it can wait for one node. */
enum CommitStage {
  RECEIVE("gateway"),
  SEQUENCE("committer"),
  PREPARE("owner", "owner.prepare"),
  FETCH("gateway", "staging.fetch"),
  READ("storage replica", "storage.read"),
  STORE("storage replica", "storage.write"),
  HEAD_UPDATE("coordinator leader", "coordinator.write");

  private static final List<CommitStage> ALL = List.of(values());

  private final String role;
  private final @Nullable String methodPrefix;

  CommitStage(String role) {
    this(role, null);
  }

  CommitStage(String role, @Nullable String methodPrefix) {
    this.role = role;
    this.methodPrefix = methodPrefix;
  }

  /** Returns the stage that waits for calls of {@code method}, or null if commits do not. */
  static @Nullable CommitStage findStage(RpcMethod<?, ?> method) {
    if (method.workClass() == WorkClass.COMMIT) {
      for (CommitStage stage : ALL) {
        if (stage.methodPrefix != null && method.name().startsWith(stage.methodPrefix)) {
          return stage;
        }
      }
    }
    return null;
  }

  /** Returns the role of the node that this stage waits for. */
  String getRole() {
    return role;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
