package io.foldlake.benchmarks.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A fault of the node that has one role. */
public record Fault(Kind kind, Role role) {
  /** What happens to the node's process. */
  public enum Kind {
    KILL,
    STOP,
    PAUSE,
    SLOW
  }

  /** Selects the node. */
  public enum Role {
    OWNER,
    COMMITTER,
    LEADER,
    GATEWAY
  }

  public String getName() {
    return (kind + "_" + role).toLowerCase(Locale.ROOT);
  }

  /** Keeps {@code nodeId} faulty for {@code duration}, and returns when it runs normally again. */
  public void injectFault(NodeControl control, String nodeId, Duration duration)
      throws IOException, InterruptedException {
    if (kind == Kind.SLOW) {
      control.throttleNode(nodeId, duration);
      return;
    }
    control.signalNode(nodeId, kind == Kind.PAUSE ? "STOP" : kind == Kind.STOP ? "TERM" : "KILL");
    try {
      Thread.sleep(duration);
    } finally {
      if (kind == Kind.PAUSE) {
        control.signalNode(nodeId, "CONT");
      } else {
        control.restartNodes();
      }
    }
  }

  /** Parses the result of {@link Fault#getName}. */
  public static final class Converter implements ITypeConverter<Fault> {
    @Override
    public Fault convert(String text) {
      for (Kind kind : Kind.values()) {
        for (Role role : Role.values()) {
          Fault fault = new Fault(kind, role);
          if (fault.getName().equalsIgnoreCase(text)) {
            return fault;
          }
        }
      }
      throw new TypeConversionException(
          "'%s' is not kill_, stop_, pause_ or slow_ followed by owner, committer, leader or gateway"
              .formatted(text));
    }
  }
}
