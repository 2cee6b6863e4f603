package dev.genlock.registry.catalog.rollout;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.registry.catalog.rollout.ComparisonPlanner.Pairing;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.ComparisonEvidence;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps the verdict of rule 4 when source generations are retired. Their rows are its evidence, so
 * a remaining generation that misses any of them gets a loss, which rule 1 judges from then on.
 */
public final class Retirement {
  private final CatalogEditor editor;

  private final ComparisonPlanner comparisons;

  /** The pairings of each remaining generation with the retired ones, by the former's id. */
  private final Map<Integer, List<Pairing>> pairingsByTargetId = new LinkedHashMap<>();

  public Retirement(CatalogEditor editor, Set<Integer> retiredIds) {
    this.editor = editor;
    comparisons = new ComparisonPlanner(editor);
    retiredIds.stream()
        .map(editor.image.sources::find)
        .filter(Objects::nonNull)
        .map(source -> Names.removeGroupingSuffix(source.definition().name()))
        .distinct()
        .flatMap(name -> editor.listGroupingIds(name).stream())
        .filter(id -> !retiredIds.contains(id))
        .map(editor::getSource)
        .forEach(
            target ->
                pairingsByTargetId.put(
                    target.id(),
                    comparisons.listPairings(
                        target,
                        other -> retiredIds.contains(other.id()) && isEvidence(target, other))));
  }

  /**
   * Returns true if the rows of {@code other} can show that {@code target} missed a write. An older
   * {@code other} counts only once {@code target} has a baseline, because {@code target} needs no
   * row that precedes its baseline.
   */
  private boolean isEvidence(SourceGeneration target, SourceGeneration other) {
    return other.id() > target.id() || editor.getProgress(target.id()).getBaselineMicros() != NONE;
  }

  /** Returns the comparisons that it needs. They also cover views that are defined later. */
  public ComparisonEvidence planComparisons() {
    Set<GenerationComparison> requests = new LinkedHashSet<>();
    pairingsByTargetId.values().stream()
        .flatMap(List::stream)
        .map(pairing -> comparisons.listRequests(pairing, ComparisonPlanner::getRetentionMicros))
        .forEach(requests::addAll);
    return new ComparisonEvidence(pairingsByTargetId.keySet(), requests, null);
  }

  /** Returns the refusals by rule 4, by the id of each remaining generation. */
  public Map<Integer, List<Refusal>> compareKeys(Evidence evidence) {
    KeyGate gate = new KeyGate(editor, evidence);
    Map<Integer, List<Refusal>> refusals = new LinkedHashMap<>();
    pairingsByTargetId.forEach(
        (id, pairings) ->
            refusals.put(id, gate.compareKeys(pairings, ComparisonPlanner::getRetentionMicros)));
    return refusals;
  }

  /** Returns whether {@code refusal} only says that the comparison has no result yet. */
  public static boolean isUndecided(Refusal refusal) {
    return refusal.code().isRetryable() || refusal.reason() == RefusalReason.COMPARISON_PENDING;
  }

  /** Records the losses. A comparison without a result counts as failed. */
  public void recordLosses(Evidence evidence) {
    KeyGate gate = new KeyGate(editor, evidence);
    compareKeys(evidence).forEach((id, refusals) -> recordLoss(gate, id, !refusals.isEmpty()));
  }

  private void recordLoss(KeyGate gate, int targetId, boolean hasMissedRows) {
    long statedMicros = gate.getStatedMicros(editor.getSource(targetId));
    long lostMicros = hasMissedRows ? statedMicros + 1 : NONE;
    Set<Integer> retiredNumbers = new TreeSet<>();
    for (Pairing pairing : pairingsByTargetId.getOrDefault(targetId, List.of())) {
      for (SourceGeneration other : pairing.others()) {
        long changeMicros = comparisons.getLastChangeMicros(pairing.target(), other);
        // The comparison ends at the snapshot or declaration, which a data rollback can take back.
        lostMicros =
            Math.max(
                lostMicros, hasMissedRows ? changeMicros : Math.min(changeMicros, statedMicros));
        lostMicros = Math.max(lostMicros, gate.findExpiredMicros(pairing.target(), other));
        retiredNumbers.add(other.number());
      }
    }
    if (lostMicros != NONE) {
      long untilMicros = lostMicros;
      String cause =
          "it may have missed rows of generation %s, which is retired"
              .formatted(Messages.formatList(retiredNumbers));
      editor.editProgress(targetId, progress -> progress.recordLoss(untilMicros, cause));
    }
  }
}
