package dev.genlock.harness.bench;

import dev.genlock.harness.breakdown.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The promotion of all deployments and its revoking rollback, and what the clients made of them.
 * Times are in seconds from the start of the measurement.
 *
 * @param promotionSeconds when the promotion was requested
 * @param rollbackSeconds when the rollback was requested
 * @param revokedSeconds when the rollback was acknowledged
 */
record MassRollout(
    Set<String> manifestIds,
    double promotionSeconds,
    double rollbackSeconds,
    double revokedSeconds) {
  /** The bound of P5. */
  static final double FENCE_SECONDS = 5;

  /**
   * One reader that a client opened during the run.
   *
   * @param replacedSeconds when its successor was open, or null if it has none
   * @param lastAnswerSeconds null if it answered no read
   */
  record ManifestUse(
      int clientIndex,
      String manifestId,
      double openedSeconds,
      @Nullable Double replacedSeconds,
      @Nullable Double lastAnswerSeconds) {}

  /** A client has finished a phase when it has swapped the last of its readers. */
  List<Phase> computePhases(List<ManifestUse> uses, int clientCount) {
    Map<String, Double> promoted = new HashMap<>();
    Map<String, Double> rolledBack = new HashMap<>();
    Set<String> unfinished = new HashSet<>();
    for (ManifestUse use : selectUses(uses)) {
      String client = "client " + use.clientIndex;
      promoted.merge(client, use.openedSeconds - promotionSeconds, Math::max);
      if (use.replacedSeconds == null) {
        unfinished.add(client);
      } else {
        rolledBack.merge(client, use.replacedSeconds - rollbackSeconds, Math::max);
      }
    }
    rolledBack.keySet().removeAll(unfinished);
    List<Phase> phases = new ArrayList<>();
    if (!promoted.isEmpty()) {
      phases.add(Phase.summarize("mass promotion", "clients", clientCount, promoted));
    }
    if (!rolledBack.isEmpty()) {
      phases.add(Phase.summarize("mass rollback", "clients", promoted.size(), rolledBack));
    }
    return phases;
  }

  /** Returns the time from the acknowledged revocation to each revoked reader's last answer. */
  List<Double> computeLastAnswerDelays(List<ManifestUse> uses) {
    List<Double> delays = new ArrayList<>();
    for (ManifestUse use : selectUses(uses)) {
      if (use.lastAnswerSeconds != null) {
        delays.add(use.lastAnswerSeconds - revokedSeconds);
      }
    }
    return delays;
  }

  private List<ManifestUse> selectUses(List<ManifestUse> uses) {
    return uses.stream().filter(use -> manifestIds.contains(use.manifestId)).toList();
  }
}
