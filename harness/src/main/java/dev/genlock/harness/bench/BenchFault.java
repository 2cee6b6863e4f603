package dev.genlock.harness.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What goes wrong in a run of the benchmark. All but the overload begin after a third of it. */
public enum BenchFault {
  /** A run to compare the others with. */
  NONE,
  /** A store node gets SIGKILL. */
  KILL,
  /** A store node gets SIGSTOP. */
  PAUSE,
  /** All packets to and from a store node are dropped. */
  CUT_OFF,
  /** As {@link #CUT_OFF}, but the clients still reach the node. */
  ISOLATE,
  KILL_REGISTRY_LEADER,
  /** A store node is killed and started again at once. */
  RESTART,
  /** A store node is killed, and stays down until its replicas are rebuilt on the others. */
  LOSE,
  /** See {@link OverloadRun}. */
  OVERLOAD;

  /** The share of the capacity at which faults are measured. */
  static final double CAPACITY_FRACTION = 0.6;

  public boolean needsNamespaces() {
    return this == CUT_OFF || this == ISOLATE;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
